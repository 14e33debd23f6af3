// Every name reaches the page as a text node, never as markup.

const REFRESH_MS = 2000;
const REPORT_REFRESH_MS = 60_000;
const MAX_ISP_COUNT = 30;
const HEAT_DECADE_COUNT = 4;
const OTHER_ISP = "(other)";
// The remaining reasons only redirect or postpone an exchange.
const FAILURE_REASONS = ["overloaded", "no_quorum", "no_source", "map_behind", "rate_limited", "invalid"];

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const formatCount = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
const formatShare = (part, whole, digits = 1) => (whole > 0 ? `${((100 * part) / whole).toFixed(digits)}%` : "–");
const formatByteRate = (bytes) =>
  bytes < 125e6 ? `${formatCount(bytes / 125e3)} Mbit/s` : `${formatCount(bytes / 125e6)} Gbit/s`;

function createElement(tag, children, className = "") {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...[children].flat());
  return element;
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", cells.map((cell) => createElement(tag, cell)));
  getElement(id).replaceChildren(
    ...(rows.length === 0
      ? [createRow("th", ["None"])]
      : [createRow("th", headings), ...rows.map((cells) => createRow("td", cells))]),
  );
}

function renderFigures(status, rates) {
  const getRate = (name) => rates[name] ?? 0;
  const serverBytes = getRate("server_bytes") + getRate("direct_bytes");
  const originBytes = getRate("origin_bytes");
  const allBytes = serverBytes + getRate("peer_bytes");
  const refusalRate = sumValues(FAILURE_REASONS.map((reason) => getRate(`refused_${reason}`)));
  const figures = {
    Viewers: formatCount(sumValues(status.groups.map((group) => group.viewer_count))),
    Delivered: formatByteRate(allBytes),
    "Server share": formatShare(serverBytes, allBytes),
    "Cross-ISP share": formatShare(getRate("cross_isp_bytes") + originBytes, allBytes - getRate("direct_bytes") + originBytes),
    "Late pieces": formatShare(getRate("late_pieces"), getRate("pieces"), 3),
    "Lists per second": formatCount(getRate("lists")),
    Refused: formatShare(refusalRate, getRate("exchanges"), 2),
    "Map version": Math.max(...status.nodes.map((node) => node.map_version)),
  };
  getElement("figures").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", [createElement("dt", name), createElement("dd", value)])),
  );
  renderTable("refusals", ["Reason", "Per second"],
    Object.entries(rates)
      .filter(([name, rate]) => name.startsWith("refused_") && name !== "refused_use_origin" && rate > 0)
      .map(([name, rate]) => [name.slice("refused_".length).replaceAll("_", " "), formatCount(rate)]));
}

function renderCluster(status) {
  getElement("cluster").replaceChildren(
    `cluster ${status.cluster_id} is `,
    status.is_ready ? createElement("span", "ready", "good") : createElement("span", "degraded", "bad"),
    `${status.is_balanced ? "" : " and rebalancing"}, as seen by tracker ${status.reporting_node_id}`,
  );
  renderTable("nodes", ["Node", "Zone", "Address", "State", "Replicas", "Leads", "Map", "Health"],
    status.nodes.map((node) => [
      node.id, node.zone ?? "–", node.datagram_address, node.state, node.replica_count, node.leader_count,
      node.map_version < 0 ? "–" : node.map_version,
      createElement("span", node.health, { ready: "good", unreachable: "bad" }[node.health] ?? "warning"),
    ]));
  renderTable("groups", ["Group", "Term", "Viewers", "Leases", "Replicas"],
    status.groups.map((group) => [
      group.id, group.term, formatCount(group.viewer_count), formatCount(group.lease_count),
      Object.entries(group.roles).map(([nodeId, role]) => {
        const isVoting = group.voter_ids.length === 0 || group.voter_ids.includes(Number(nodeId));
        return createElement("span", `${nodeId} ${role}${isVoting ? "" : ", non-voting"}`, `role ${role}`);
      }),
    ]));
  const clientCounts = new Map();
  for (const [name, count] of status.groups.flatMap((group) => Object.entries(group.client_counts ?? {}))) {
    clientCounts.set(name, (clientCounts.get(name) ?? 0) + count);
  }
  renderTable("reachability", ["Class", "Clients", "Share"],
    [...clientCounts].map(([name, count]) => [
      name.replaceAll("_", " "), formatCount(count), formatShare(count, sumValues([...clientCounts.values()])),
    ]));
  renderTable("titles", ["Title", "Viewers", "Joins per second", "Partitions"],
    status.hot_titles.map((title) => [
      title.name ?? `#${title.id}`, formatCount(title.viewer_count),
      formatCount(title.joins_per_second), title.partition_count,
    ]));
}

function describeCatalogue(catalogue) {
  const diverged = `The catalogue has diverged. Titles with writes that only followers have: ${catalogue.diverged_title_count}, `
    + `such as ${catalogue.diverged_title_names.join(", ")}. Run "sowatch catalogue diff".`;
  const followerIds = catalogue.unconfirmed_followers.map((follower) => follower.follower_id);
  const unconfirmed = `Followers that have not confirmed a withdrawal: ${followerIds.length}, such as ${followerIds.slice(0, 10).join(", ")}`;
  return [...(catalogue.diverged_title_count > 0 ? [diverged] : []), ...(followerIds.length > 0 ? [unconfirmed] : [])];
}

function renderFleet({ fleet, catalogue, warnings }) {
  const unserved = `Titles without a live server: ${fleet.unserved_title_count}, such as ${fleet.unserved_title_names.join(", ")}`;
  getElement("warnings").replaceChildren(
    ...[...describeCatalogue(catalogue), ...(fleet.unserved_title_count > 0 ? [unserved] : []), ...warnings]
      .map((text) => createElement("li", text)));
  getElement("fleet").textContent =
    fleet.is_unknown ? "unknown while no shard has a leader" :
    `${fleet.live_count} live, ${fleet.down_count} down, ${fleet.drained_count} drained; `
    + `${formatShare(fleet.lease_count, fleet.slot_count)} of ${formatCount(fleet.slot_count)} slots are leased`;
  renderTable("servers", ["Server", "Address", "Group", "Slots", "Leases", "Titles", "State"],
    fleet.servers.map((server) => [
      server.id, server.address, server.group, ...[server.slot_count, server.lease_count, server.title_count].map(formatCount),
      createElement("span", server.state, { live: "good", down: "bad" }[server.state] ?? "warning"),
    ]));
}

function renderHeatMap(ispRates) {
  const flows = Object.entries(ispRates).flatMap(([source, row]) =>
    Object.entries(row).map(([viewer, rate]) => ({ source, viewer, rate })));
  const totals = new Map();
  for (const { source, viewer, rate } of flows) {
    [source, viewer].forEach((isp) => totals.set(isp, (totals.get(isp) ?? 0) + rate));
  }
  // The busiest ISPs are shown in name order, so that rows do not move between refreshes.
  const isps = [...totals.keys()]
    .filter((isp) => isp !== OTHER_ISP)
    .sort((a, b) => totals.get(b) - totals.get(a))
    .slice(0, MAX_ISP_COUNT)
    .sort(new Intl.Collator("en", { numeric: true }).compare);
  if (totals.size > isps.length) isps.push(OTHER_ISP);
  const matrix = isps.map(() => isps.map(() => 0));
  for (const { source, viewer, rate } of flows) {
    const [row, column] = [source, viewer].map((isp) => isps.indexOf(isps.includes(isp) ? isp : OTHER_ISP));
    matrix[row][column] += rate;
  }
  const maxRate = Math.max(0, ...matrix.flat());
  const createCell = (rate, source, viewer) => {
    const cell = createElement("td", []);
    const level = rate > 0 ? Math.max(0.06, 1 + Math.log10(rate / maxRate) / HEAT_DECADE_COUNT) : 0;
    cell.style.setProperty("--level", `${100 * level}%`);
    cell.title = `${source} → ${viewer}: ${formatByteRate(rate)}`;
    return cell;
  };
  getElement("legend").textContent = maxRate > 0
    ? `Rows send and columns receive. Logarithmic shading, up to ${formatByteRate(maxRate)}.`
    : "No deliveries were reported in the last seconds.";
  getElement("heat-map").replaceChildren(
    createElement("tr", ["", ...isps].map((isp) => createElement("th", isp))),
    ...isps.map((source, row) => createElement("tr", [
      createElement("th", source),
      ...isps.map((viewer, column) => createCell(matrix[row][column], source, viewer)),
    ])),
  );
}

const formatBytes = (bytes) => (bytes < 1e10 ? `${formatCount(bytes / 1e6)} MB` : `${formatCount(bytes / 1e9)} GB`);
const formatRatio = (digits) => (value) => (value == null ? "–" : formatShare(value, 1, digits));
const formatTime = (text) => new Date(text).toLocaleString();
// The heading, the member of a row, its format, and whether it has a plot.
const REPORT_COLUMNS = [
  ["Peers", "peer_bytes", formatBytes, true],
  ["Servers", "server_bytes", formatBytes, true],
  ["Origins", "origin_bytes", formatBytes, true],
  ["Offload", "offload", formatRatio(1), true],
  ["Cross-ISP share", "cross_isp_share", formatRatio(1), true],
  ["Hours", "viewing_seconds", (seconds) => formatCount(seconds / 3600), false],
  ["Starts", "startup_count", formatCount, false],
  ["Startup", "mean_startup_seconds", (seconds) => (seconds == null ? "–" : `${seconds.toFixed(2)} s`), true],
  ["Stalls", "stall_count", formatCount, false],
  ["Rebuffering", "rebuffering_share", formatRatio(3), true],
];

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

// A line for each of the timeline's rows, with the gaps shaded.
function createPlot({ start, end, gaps, timeline }, [heading, member, format]) {
  const maxValue = Math.max(0, ...timeline.flatMap((step) => step.rows.map((row) => row[member] ?? 0)));
  const getX = (time) => (100 * (Date.parse(time) - Date.parse(start))) / (Date.parse(end) - Date.parse(start));
  const createLine = (_, index) => createSvgElement("path", {
    class: `series-${index}`,
    d: timeline.map((step, stepIndex) => {
      const value = step.rows[index][member];
      const point = `${getX(step.end)},${100 - (maxValue > 0 ? (100 * value) / maxValue : 0)}`;
      if (value == null) return "";
      return timeline[stepIndex - 1]?.rows[index][member] == null ? `M${point}h0` : `L${point}`;
    }).join(""),
  });
  const plot = createSvgElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": heading });
  plot.append(
    ...gaps.map((gap) => createSvgElement("rect", { x: getX(gap.start), width: getX(gap.end) - getX(gap.start), height: 100 })),
    ...timeline[0].rows.map(createLine),
  );
  return createElement("figure", [createElement("figcaption", `${heading}, 0 to ${format(maxValue)}${member.endsWith("_bytes") ? " a step" : ""}`), plot]);
}

function buildReportQuery() {
  const query = new URLSearchParams({ by: getElement("report-by").value, period_seconds: getElement("report-period").value });
  if (getElement("report-end").validity.badInput) throw new Error("the end is incomplete; enter a date and a time, or clear it");
  if (getElement("report-end").value) query.set("end", new Date(getElement("report-end").value).toISOString());
  return query.toString();
}

function listReportWarnings({ gaps, possible_duplicates: duplicates }) {
  return [
    ...gaps.map((gap) => `The data has a gap between ${formatTime(gap.start)} and ${formatTime(gap.end)}: ${gap.cause}`),
    ...(duplicates ? [`Up to ${formatBytes(duplicates.byte_count)}, in ${formatCount(duplicates.report_count)} of the viewers' reports, may be counted twice: a tracker could not say whether it had counted them`] : []),
  ];
}

function renderReportWarnings(texts) {
  getElement("report-warnings").replaceChildren(...texts.map((text) => createElement("li", text)));
}

let reportDueMs = 0;
let reportRequestCount = 0;
// The options to which the report's section refers.
let shownOptions;

const describeReportOptions = () =>
  ["report-by", "report-period", "report-end"].map((id) => `${getElement(id).value} ${getElement(id).validity.badInput}`).join();

const fetchReport = async () => (await fetchResponse(`v1/reports/savings?${buildReportQuery()}&timeline=true`, 100_000)).json();

async function refreshReport() {
  // A periodic refresh would supersede a slow request, and no report would ever appear.
  reportDueMs = Infinity;
  const requestNumber = ++reportRequestCount;
  if (describeReportOptions() !== shownOptions) {
    shownOptions = describeReportOptions();
    renderReportWarnings(["Loading the report…"]);
    ["report-plots", "report"].forEach((id) => getElement(id).replaceChildren());
  }
  const { report, error } = await fetchReport().then((result) => ({ report: result }), (failure) => ({ error: failure }));
  if (requestNumber !== reportRequestCount) return;
  reportDueMs = Date.now() + REPORT_REFRESH_MS;
  renderReportWarnings(error ? [`No report: ${error.message}`] : listReportWarnings(report));
  getElement("report-plots").replaceChildren(
    ...(error ? [] : REPORT_COLUMNS.filter((column) => column[3]).map((column) => createPlot(report, column))));
  renderTable("report", ["", ...REPORT_COLUMNS.map(([heading]) => heading)],
    (error ? [] : [...report.rows, report.total]).map((row, index) => [
      createElement("b", row.name, row === report.total ? "" : `series-${index}`),
      ...REPORT_COLUMNS.map(([, member, format]) => format(row[member])),
    ]));
}

async function downloadReport() {
  try {
    const response = await fetchResponse(`v1/reports/savings.csv?${buildReportQuery()}`, 100_000);
    const link = Object.assign(createElement("a", []), { href: URL.createObjectURL(await response.blob()), download: "savings.csv" });
    link.click();
    URL.revokeObjectURL(link.href);
  } catch (error) {
    renderReportWarnings([`No report: ${error.message}`]);
  }
}

async function fetchResponse(path, timeoutMs) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("credential")}` },
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((error) => {
    const problem = error.name === "TimeoutError" ? `did not answer within ${timeoutMs / 1000} s` : "cannot be reached";
    throw new Error(`this page's tracker, at ${location.host}, ${problem}`);
  });
  if (response.status === 401 || response.status === 403) {
    sessionStorage.removeItem("credential");
    throw new Error(`the tracker refused the credential: ${(await response.json()).error}`);
  }
  if (!response.ok) throw new Error((await response.json()).error);
  return response;
}

const fetchJson = async (path) => (await fetchResponse(path, 10_000)).json();

let updateTime;

async function refreshPage() {
  if (sessionStorage.getItem("credential")) {
    try {
      const [status, traffic] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/traffic")]);
      renderCluster(status);
      renderFleet(status);
      renderFigures(status, traffic.rates);
      renderHeatMap(traffic.isp_rates);
      if (Date.now() >= reportDueMs) refreshReport();
      getElement("content").hidden = false;
      getElement("error").textContent = "";
      updateTime = new Date();
      document.body.classList.remove("stale");
    } catch (error) {
      getElement("error").textContent =
        `No status: ${error.message}${updateTime ? `. The figures below are from ${updateTime.toLocaleTimeString()}` : ""}`;
      getElement("cluster").textContent = "";
      document.body.classList.add("stale");
    }
  }
  getElement("login").hidden = Boolean(sessionStorage.getItem("credential"));
}

function storeCredential(text) {
  sessionStorage.setItem("credential", text.replace(/[^!-~]/g, ""));
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  storeCredential(getElement("credential").value);
  refreshPage();
});
getElement("report-options").addEventListener("change", refreshReport);
// An incomplete date has the empty value, so it causes no change event.
getElement("report-end").addEventListener("keyup", () => describeReportOptions() !== shownOptions && refreshReport());
getElement("report-csv").addEventListener("click", downloadReport);
// A wall display passes the credential in the fragment, which browsers do not send.
if (location.hash) {
  storeCredential(location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}
(async function repeatRefresh() {
  await refreshPage();
  setTimeout(repeatRefresh, REFRESH_MS);
})();
