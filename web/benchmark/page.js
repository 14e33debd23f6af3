// Runs in the page. It plays a title with one library, and measures at the video element.
const video = document.querySelector("video");
const record = { startMs: undefined, stallMs: 0, errors: [], events: [] };
let waitingSinceMs;

function createSowatchPlayer({ url, accountUrl, title }) {
  const hls = new Hls();
  window.sowatch = new Sowatch({ accountUrl, title, url });
  for (const type of ["state", "list", "transfer"]) {
    window.sowatch.on(type, (event) => record.events.push([Math.round(performance.now()), event]));
  }
  window.sowatch.attachHls(hls);
  return hls;
}

/** Only its trackers and STUN servers differ from its defaults, which are public ones. */
function createBaselinePlayer({ trackerUrl, stunUrl, swarmId }) {
  const HlsWithPeers = window.p2pml.hlsjs.HlsJsP2PEngine.injectMixin(Hls);
  const rtcConfig = { iceServers: [{ urls: stunUrl }] };
  const core = { announceTrackers: [trackerUrl], rtcConfig, ...(swarmId && { swarmId }) };
  return new HlsWithPeers({ p2p: { core } });
}

window.startPlayer = (options) => {
  const startMs = performance.now();
  record.createdMs = startMs;
  const hls =
    options.system === "sowatch" ? createSowatchPlayer(options) : createBaselinePlayer(options);
  video.onplaying = () => {
    record.startMs ??= performance.now() - startMs;
    record.stallMs += performance.now() - (waitingSinceMs ?? performance.now());
    waitingSinceMs = undefined;
  };
  video.onwaiting = () => {
    waitingSinceMs ??= record.startMs === undefined ? undefined : performance.now();
  };
  hls.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && record.errors.push(details));
  hls.loadSource(options.url);
  hls.attachMedia(video);
};

window.readRecord = () => ({
  ...record,
  stallMs: record.stallMs + performance.now() - (waitingSinceMs ?? performance.now()),
  playedSeconds: video.currentTime,
  requests: performance
    .getEntriesByType("resource")
    .map((each) => [Math.round(each.startTime), Math.round(each.responseEnd), each.name]),
  statistics: window.sowatch?.getStatistics(),
});
