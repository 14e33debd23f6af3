// Runs in the page. It plays a title, and records Sowatch's events and what the player was given.
const video = document.querySelector("video");
const events = [];
const errors = [];
const loadErrors = [];
const loads = [];
let clockOffsetMs = 0;

addEventListener("error", ({ message, error }) => errors.push(error?.stack ?? message));
addEventListener("unhandledrejection", ({ reason }) =>
  errors.push(String(reason?.stack ?? reason)),
);

async function recordLoad(url, start, bytes) {
  const { byteLength } = bytes;
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  loads.push({ url, start, byteLength, digest: btoa(String.fromCharCode(...digest)) });
}

window.createSowatch = (options) => {
  window.sowatch = new Sowatch(options);
  for (const type of ["state", "join", "gateway", "list", "transfer", "piece", "upload"]) {
    window.sowatch.on(type, (event) => {
      const timeMs = Math.round(performance.now());
      events.push({ type, timeMs, ...event, error: event.error?.message });
    });
  }
};

window.advanceClocks = (seconds) => {
  for (let step = 0; step < seconds / 10; step++) {
    if (clockOffsetMs === 0) {
      for (const clock of [Date, performance]) {
        const readClock = clock.now.bind(clock);
        clock.now = () => readClock() + clockOffsetMs;
      }
    }
    clockOffsetMs += 10_000;
    // This makes the grant read the clocks.
    window.sowatch.getDiagnostics();
  }
};

window.createShaka = async () => {
  const player = new window.shaka.Player();
  window.player = player;
  player.addEventListener("error", ({ detail }) => errors.push(`Shaka error ${detail.code}`));
  player
    .getNetworkingEngine()
    .registerResponseFilter((_, { uri, data, originalRequest: { method, headers } }) => {
      const start = Number(/\d+/.exec(headers.Range ?? "0"));
      return method === "GET" ? recordLoad(uri, start, data) : undefined;
    });
  await player.attach(video);
};

/** Uses the earlier player, if there is one. */
window.playWithShaka = async (configuration) => {
  await (window.player ?? window.createShaka());
  const { sowatch, shaka, player } = window;
  player.configure(configuration);
  sowatch.attachShaka(player, shaka);
  await player.load(sowatch.url).catch(({ code }) => errors.push(`Shaka error ${code}`));
};

window.playWithHls = (hlsOptions) => {
  window.hls = new Hls(hlsOptions);
  window.sowatch.attachHls(window.hls);
  window.recordHlsLoads();
  window.loadWithHls();
};

window.recordHlsLoads = () => {
  const { hls } = window;
  hls.config.fLoader = class extends hls.config.loader {
    load(context, policy, callbacks) {
      const onSuccess = (response, ...rest) => {
        recordLoad(context.url, context.rangeStart, response.data);
        callbacks.onSuccess(response, ...rest);
      };
      super.load(context, policy, { ...callbacks, onSuccess });
    }
  };
};

window.loadWithHls = () => {
  const { sowatch, hls } = window;
  hls.on(Hls.Events.ERROR, (_, { fatal, details, response }) => {
    if (response) {
      loadErrors.push(`${response.code} ${response.text}`);
    }
    if (fatal) {
      errors.push(`${details} ${response?.code}`);
    }
  });
  hls.loadSource(sowatch.url);
  hls.attachMedia(video);
};

window.clearLoads = () => (loads.length = 0);

window.readRecord = () => ({
  seconds: video.currentTime,
  state: window.sowatch.state,
  ...window.sowatch.getStatistics(),
  events,
  errors,
  loadErrors,
  loads,
});

/** Resolves to the number of values in the object store of the first profile. */
window.updateStore = async (storeName, change) => {
  const awaitRequest = (request) =>
    new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const { name } = (await indexedDB.databases()).find((each) => each.name.endsWith(" 0"));
  const database = await awaitRequest(indexedDB.open(name));
  const store = database.transaction(storeName, "readwrite").objectStore(storeName);
  const keys = await awaitRequest(store.getAllKeys());
  for (const key of keys) {
    await awaitRequest(store.put(change(await awaitRequest(store.get(key))), key));
  }
  database.close();
  return keys.length;
};
