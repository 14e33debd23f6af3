// The page of `sowatch cluster up` and `sowatch demo --web`.
const parameters = new URLSearchParams(location.search);
const title = parameters.get("title");
const video = document.querySelector("video");

function showStatistics(statistics) {
  const { peerBytes, serverBytes, originBytes, uploadedBytes } = statistics;
  const peerShare = peerBytes / (peerBytes + serverBytes + originBytes) || 0;
  const formatBytes = (byteCount) => `${(byteCount / 1e6).toFixed(1)} MB`;
  const rows = {
    "Peer share": `${Math.round(100 * peerShare)}%`,
    "From peers": formatBytes(peerBytes),
    "From servers and origins": formatBytes(serverBytes + originBytes),
    Uploaded: formatBytes(uploadedBytes),
    "Given to the player, also from the cache": formatBytes(statistics.deliveredBytes),
    "Late pieces": `${statistics.latePieceCount} of ${statistics.pieceCount}`,
    "Rejected transfers": statistics.rejectedTransferCount,
  };
  document.querySelector("meter").value = peerShare;
  document.querySelector("table").innerHTML = Object.entries(rows)
    .map(([name, value]) => `<tr><th>${name}</th><td>${value}</td></tr>`)
    .join("");
}

function describePlayerError({ details, response, error }) {
  return details === Hls.ErrorDetails.MANIFEST_PARSING_ERROR
    ? "The player cannot read the title's playlist. This page plays only HLS."
    : `The player cannot load the title: ${response?.text || error.message}`;
}

/** A player's error stays in view until it loads a segment, or Sowatch's state changes. */
function watchStatus(sowatch, hls) {
  let stateText = "";
  const showStatus = (text) => (document.querySelector("#status").textContent = text);
  sowatch.on("state", ({ state, error }) => {
    stateText = `Sowatch is ${state}${error ? `: ${error.message}` : ""}`;
    showStatus(stateText);
  });
  video.addEventListener("waiting", () => {
    if (document.querySelector("#status").textContent === stateText && !video.seeking) {
      showStatus(`${stateText}, but playback waits for data from a peer, server or origin.`);
    }
  });
  video.addEventListener("playing", () => showStatus(stateText));
  video.addEventListener("error", () =>
    showStatus(`The browser cannot play the title: ${video.error.message}`),
  );
  hls.on(Hls.Events.FRAG_LOADED, () => showStatus(stateText));
  hls.on(Hls.Events.ERROR, (_, event) => {
    if (event.fatal || event.type === Hls.ErrorTypes.NETWORK_ERROR) {
      showStatus(describePlayerError(event));
    }
  });
}

async function playTitle() {
  const { account_url: accountUrl } = await (await fetch("settings.json")).json();
  const reporter = parameters.has("viewer") ? await import("./report.js") : undefined;
  const hls = new Hls();
  const sowatch = new Sowatch({ accountUrl, title });
  watchStatus(sowatch, hls);
  sowatch.attachHls(hls);
  reporter?.startReports(parameters, sowatch, hls, video);
  hls.loadSource(sowatch.url);
  hls.attachMedia(video);
  setInterval(() => showStatistics(sowatch.getStatistics()), 250);
}

if (title) {
  document.querySelector("input").value = title;
  await playTitle();
}
