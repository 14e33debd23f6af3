// @ts-check
/** @typedef {{listHeights: () => number[], selectHeight: (height: number) => void}} Player */

const parameters = new URLSearchParams(location.search);
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
/** @type {string[]} */
const errors = [];

/** @param {string} url @returns {Player} */
function startHls(url) {
  const hls = new Hls();
  hls.on(Hls.Events.ERROR, (_, error) => error.fatal && errors.push(error.details));
  hls.loadSource(url);
  hls.attachMedia(video);
  return {
    listHeights: () => hls.levels.map((level) => level.height),
    selectHeight: (height) => {
      hls.currentLevel = hls.levels.findIndex((level) => level.height === height);
    },
  };
}

/** @param {string} url @returns {Player} */
function startDash(url) {
  const dash = dashjs.MediaPlayer().create();
  dash.on(dashjs.MediaPlayer.events.ERROR, (event) => errors.push(event.error.message));
  dash.initialize(video, url, false);
  const listHeights = () => dash.getRepresentationsByType("video").map((each) => each.height);
  return {
    listHeights,
    selectHeight: (height) => {
      dash.updateSettings({ streaming: { abr: { autoSwitchBitrate: { video: false } } } });
      dash.setRepresentationForTypeByIndex("video", listHeights().indexOf(height), true);
    },
  };
}

/** @param {string} description @param {() => boolean} isMet */
async function waitUntil(description, isMet) {
  const deadlineMs = performance.now() + 60_000;
  while (!isMet()) {
    if (errors.length > 0 || video.error || performance.now() > deadlineMs) {
      throw new Error(`no ${description} at ${video.currentTime} s: ${video.error?.message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, 20));
  }
}

/** @param {number} seconds @returns {Promise<number>} the seconds until playback has resumed */
async function seekAndPlay(seconds) {
  const startMs = performance.now();
  const audioBytes = video.webkitAudioDecodedByteCount;
  video.currentTime = seconds;
  await waitUntil(
    "video and audio after a seek",
    () => video.currentTime > seconds + 0.1 && video.webkitAudioDecodedByteCount > audioBytes,
  );
  return (performance.now() - startMs) / 1000;
}

/** @param {Player} player */
async function playEachRendition(player) {
  const heights = [];
  for (const height of player.listHeights()) {
    player.selectHeight(height);
    await waitUntil(`frame of height ${height}`, () => video.videoHeight === height);
    heights.push(video.videoHeight);
  }
  await seekAndPlay(0.8 * video.duration);
  await seekAndPlay(1);
  return { heights };
}

/** @param {number} seconds */
async function playAdaptively(seconds) {
  const startMs = performance.now();
  const startTime = video.currentTime;
  const switches = [[0, video.videoHeight]];
  video.onresize = () => switches.push([Math.round(video.currentTime), video.videoHeight]);
  await new Promise((resolve) => setTimeout(resolve, seconds * 1000));
  const stalledSeconds = (performance.now() - startMs) / 1000 - (video.currentTime - startTime);
  return {
    switches: [...switches],
    stalled_seconds: stalledSeconds,
    seek_seconds: await seekAndPlay(0.9 * video.duration),
  };
}

async function runCheck() {
  const url = parameters.get("url") ?? "";
  const startMs = performance.now();
  const player = url.endsWith(".mpd") ? startDash(url) : startHls(url);
  await waitUntil("metadata", () => video.readyState > 0);
  video.play().catch((error) => errors.push(String(error)));
  await waitUntil("playback", () => video.currentTime > 0.1);
  const startSeconds = (performance.now() - startMs) / 1000;
  const seconds = Number(parameters.get("seconds"));
  const result = await (seconds ? playAdaptively(seconds) : playEachRendition(player));
  return { start_seconds: startSeconds, ...result };
}

const result = await runCheck().catch((error) => void errors.push(String(error)));
await fetch("/result", { method: "POST", body: JSON.stringify({ ...result, errors }) });
