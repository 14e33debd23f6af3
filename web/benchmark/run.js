// Compares Sowatch with p2p-media-loader in real browsers. tools/benchmark-browsers runs it.
import { mkdtemp, readdir, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import TrackerServer from "bittorrent-tracker/server";
import { findProgram, launchChromium } from "../test/support/browsers.js";
import { encodeTitle, ROOT, startCluster } from "../test/support/cluster.js";
import { startSite } from "../test/support/site.js";
import { createHome, createIsps, formatPrefix, takeByteCounts } from "./network.js";

const ISP_COUNT = 3;
const TITLE_SHARES = [0.6, 0.27, 0.13];
const DEPARTURE_SHARE = 0.3;
const DEPENDENT_MAPPING_SHARE = 0.1;
const UPLINK_MEGABITS = [20, 20, 40];
const DOWNLINK_MEGABITS = 100;
const TRACKER_PORT = 8_000;

const { values: options } = parseArgs({
  options: {
    browsers: { type: "string", default: "42" },
    seconds: { type: "string", default: "120" },
    kilobits: { type: "string", default: "4000" },
    seeds: { type: "string", default: "1,2,3" },
    systems: { type: "string", default: "sowatch,p2pml,p2pml-by-isp" },
    records: { type: "string" },
  },
});
const browserCount = Number(options.browsers);
const runSeconds = Number(options.seconds);

/** Returns a Lehmer generator of numbers from 0 to 1. */
function createRandom(seed) {
  let state = 123_456_789 + 987_654 * seed;
  return () => (state = (state * 48_271) % 2_147_483_647) / 2_147_483_647;
}

/** Viewers arrive during the first two thirds of a run, and some leave early. */
function planVisits(seed) {
  const random = createRandom(seed);
  return Array.from({ length: browserCount }, () => {
    const arrivalSeconds = (random() * runSeconds * 2) / 3;
    const stayShare = random() < DEPARTURE_SHARE ? 0.2 + 0.6 * random() : 1;
    let draw = random();
    const title = `title-${TITLE_SHARES.findIndex((share) => (draw -= share) < 0)}`;
    return { title, arrivalSeconds, staySeconds: stayShare * (runSeconds - arrivalSeconds) };
  });
}

async function pushMap(cluster, directory) {
  const pids = Array.from({ length: ISP_COUNT }, (_, index) => `isp-${index}:metro`);
  const vtag = { "resource-id": "benchmark", tag: "1" };
  const mapPids = (toValue) => Object.fromEntries(pids.map((pid, index) => [pid, toValue(index)]));
  const networkMap = {
    meta: { vtag },
    "network-map": {
      ...mapPids((index) => ({ ipv4: [formatPrefix(index)] })),
      other: { ipv4: ["0.0.0.0/0"], ipv6: ["::/0"] },
    },
  };
  const costType = { "cost-mode": "numerical", "cost-metric": "routingcost" };
  const costMap = {
    meta: { "dependent-vtags": [vtag], "cost-type": costType },
    "cost-map": mapPids((from) => ({ ...mapPids((to) => (from === to ? 1 : 40)), other: 40 })),
  };
  const paths = [join(directory, "network-map.json"), join(directory, "cost-map.json")];
  await writeFile(paths[0], JSON.stringify(networkMap));
  await writeFile(paths[1], JSON.stringify(costMap));
  await cluster.runCommand("map", "push", "--yes", ...paths);
}

async function launchInHome(index, directory) {
  const ispIndex = index % ISP_COUNT;
  const host = await createHome(index, {
    ispIndex,
    hasDependentMapping: index >= browserCount * (1 - DEPENDENT_MAPPING_SHARE),
    uplink: UPLINK_MEGABITS[Math.floor(index / ISP_COUNT) % UPLINK_MEGABITS.length],
    downlink: DOWNLINK_MEGABITS,
  });
  const executablePath = join(directory, `chromium-${index}`);
  const script = `#!/bin/sh\nexec nsenter -t ${host} -n ${findProgram("chromium")} "$@"\n`;
  await writeFile(executablePath, script, { mode: 0o755 });
  return { ispIndex, browser: await launchChromium({ executablePath }) };
}

/** Every page is loaded first, in a new context, so that no run has another's cache. */
async function runSystem(system, visits, { homes, siteUrl, originUrl, ...addresses }) {
  const pages = await Promise.all(
    homes.map(async ({ browser }) => {
      const page = await (await browser.createBrowserContext()).newPage();
      await page.goto(`${siteUrl}/benchmark/page.html`, { timeout: 0 });
      return page;
    }),
  );
  console.error(`${Math.round(process.uptime())} s: ${pages.length} browsers start ${system}`);
  takeByteCounts();
  const records = await Promise.all(
    visits.map(async ({ title, arrivalSeconds, staySeconds }, index) => {
      const page = pages[index];
      const url = `${originUrl}/${title}/index.m3u8`;
      const swarmId = system === "p2pml-by-isp" && `${title}-${homes[index].ispIndex}`;
      await sleep(arrivalSeconds * 1_000);
      const playerOptions = { system, title, url, swarmId, ...addresses };
      await page.evaluate((each) => window.startPlayer(each), playerOptions);
      await sleep(staySeconds * 1_000);
      const record = await page.evaluate(() => window.readRecord());
      await page.goto("about:blank", { timeout: 0 });
      await page.browserContext().close();
      return { ...visits[index], ispIndex: homes[index].ispIndex, ...record };
    }),
  );
  return { records, byteCounts: takeByteCounts() };
}

/** The origin is outside every ISP, so its bytes count in both shares. */
function summarizeRun({ records, byteCounts }, bytesPerSecond) {
  const sumRecords = (select) => records.reduce((sum, record) => sum + (select(record) ?? 0), 0);
  const playedSeconds = sumRecords((record) => record.playedSeconds);
  const toShare = (byteCount) => byteCount / (playedSeconds * bytesPerSecond);
  const costBytes = 2 * byteCounts.origin + byteCounts.cross_isp;
  const startsMs = records.map((record) => record.startMs ?? Infinity).sort((a, b) => a - b);
  return {
    delivery_cost: toShare(costBytes),
    // Prefetched bytes that were never played do not raise this one.
    cost_per_received_byte:
      costBytes / (byteCounts.origin + byteCounts.cross_isp + byteCounts.same_isp),
    server_share: toShare(byteCounts.origin),
    cross_isp_peer_share: toShare(byteCounts.cross_isp),
    same_isp_peer_share: toShare(byteCounts.same_isp),
    stall_share: sumRecords((record) => record.stallMs) / 1_000 / playedSeconds,
    median_start_ms: Math.round(startsMs[startsMs.length >> 1]),
    error_count: sumRecords((record) => record.errors.length),
    bypassed_request_count: sumRecords((record) => record.statistics?.bypassedRequestCount),
  };
}

// Each child process has an exit listener.
process.setMaxListeners(0);
const directory = await mkdtemp(join(tmpdir(), "sowatch-browser-benchmark-"));
const titles = TITLE_SHARES.map((_, index) => `title-${index}`);
const titleSeconds = 4 * runSeconds;
const kilobitsPerSecond = Number(options.kilobits);
const [cluster] = await Promise.all([
  startCluster(join(directory, "cluster"), "--tracker-count 1 --server-count 0 --shard-count 1"),
  ...titles.map((title, seed) =>
    encodeTitle(join(directory, title), { seconds: titleSeconds, kilobitsPerSecond, seed }),
  ),
]);
let titleBytes = 0;
for (const name of await readdir(join(directory, titles[0]))) {
  titleBytes += (await stat(join(directory, titles[0], name))).size;
}
const origin = await startSite(
  Object.fromEntries(titles.map((each) => [each, join(directory, each)])),
);
const site = await startSite({
  benchmark: join(ROOT, "web/benchmark"),
  dist: join(ROOT, "web/dist"),
  modules: join(ROOT, "web/node_modules"),
});
await Promise.all([
  pushMap(cluster, directory),
  ...titles.map((title) =>
    cluster.runCommand("publish", `${origin.url}/${title}/index.m3u8`, "--name", title),
  ),
]);
new TrackerServer({ udp: false, http: false, ws: true, stats: false }).listen(
  TRACKER_PORT,
  "127.0.0.1",
);
createIsps(ISP_COUNT, new URL(origin.url).port);
const gatewayConfig = await readFile(join(cluster.directory, "web-gateway-1.yaml"), "utf8");
const setup = {
  homes: await Promise.all(
    Array.from({ length: browserCount }, (_, i) => launchInHome(i, directory)),
  ),
  siteUrl: site.url,
  originUrl: origin.url,
  accountUrl: cluster.accountUrl,
  trackerUrl: `ws://127.0.0.1:${TRACKER_PORT}`,
  stunUrl: `stun:127.0.0.1:${/stun_ports:\D+(\d+)/.exec(gatewayConfig)[1]}`,
};

for (const seed of options.seeds.split(",").map(Number)) {
  for (const system of options.systems.split(",")) {
    const run = await runSystem(system, planVisits(seed), setup);
    const summary = summarizeRun(run, titleBytes / titleSeconds);
    const roundNumber = (_, value) =>
      typeof value === "number" ? Number(value.toFixed(4)) : value;
    console.log(JSON.stringify({ seed, system, ...summary }, roundNumber));
    if (options.records) {
      await writeFile(join(options.records, `${system}-${seed}.json`), JSON.stringify(run));
    }
  }
}
await Promise.all([cluster.stop(), ...setup.homes.map(({ browser }) => browser.close())]);
await rm(directory, { recursive: true });
process.exit(0);
