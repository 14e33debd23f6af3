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

/** @param {string} url */
function startShaka(url) {
  const player = new shaka.Player();
  player.addEventListener("error", (event) => errors.push(`Shaka error ${event.detail.code}`));
  player
    .attach(video)
    .then(() => player.load(url))
    .catch((error) => errors.push(`Shaka error ${error.code}`));
}

/** @param {string} description @param {() => boolean} isMet */
async function waitUntil(description, isMet) {
  const deadlineMs = performance.now() + 60_000;
  while (!isMet()) {
    if (errors.length > 0 || video.error || performance.now() > deadlineMs) {
      throw new Error(`no ${description} at ${video.currentTime} s: ${video.error?.message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, 10));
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

/**
 * Adds to `secondsByHeight` what is played in the next `seconds`.
 * @param {number} seconds @param {Record<number, number>} secondsByHeight
 * @returns {Promise<number>} the seconds for which playback stood still
 */
async function playAdaptively(seconds, secondsByHeight) {
  const startMs = performance.now();
  const startTime = video.currentTime;
  for (let time = startTime; performance.now() < startMs + seconds * 1000; ) {
    await new Promise((resolve) => setTimeout(resolve, 100));
    secondsByHeight[video.videoHeight] ??= 0;
    secondsByHeight[video.videoHeight] += video.currentTime - time;
    time = video.currentTime;
  }
  return Math.max(0, (performance.now() - startMs) / 1000 - (video.currentTime - startTime));
}

async function waitForPlayback() {
  await waitUntil("metadata", () => video.readyState > 0);
  video.play().catch((error) => errors.push(String(error)));
  await waitUntil("playback", () => video.currentTime > 0.1);
}

/** @param {string} url @param {number} seconds */
async function measurePlayback(url, seconds) {
  const startPlayer = { "hls.js": startHls, shaka: startShaka, dashjs: startDash };
  // The browser's own start must not compete with the player's.
  await new Promise((resolve) => setTimeout(resolve, 2000));
  const startMs = performance.now();
  startPlayer[parameters.get("player")](url);
  await waitForPlayback();
  const startSeconds = (performance.now() - startMs) / 1000;
  const secondsByHeight = {};
  const firstStallSeconds = await playAdaptively(seconds, secondsByHeight);
  const seekSeconds = await seekAndPlay(Math.round(0.6 * video.duration));
  return {
    start_s: startSeconds,
    seek_s: seekSeconds,
    stall_s: firstStallSeconds + (await playAdaptively(seconds, secondsByHeight)),
    seconds_by_height: secondsByHeight,
  };
}

async function runCheck() {
  const url = parameters.get("url") ?? "";
  if (parameters.has("seconds")) {
    return measurePlayback(url, Number(parameters.get("seconds")));
  }
  const player = url.endsWith(".mpd") ? startDash(url) : startHls(url);
  await waitForPlayback();
  return playEachRendition(player);
}

const result = await runCheck().catch((error) => void errors.push(String(error)));
await fetch("/result", { method: "POST", body: JSON.stringify({ ...result, errors }) });
