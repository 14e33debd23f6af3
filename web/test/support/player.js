// Runs in the page. It plays a title, and records Sowatch's events and what the player was given.
const video = document.querySelector("video");
const events = [];
const errors = [];
const loads = [];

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

window.playWithShaka = async () => {
  const { sowatch, shaka } = window;
  const player = new shaka.Player();
  player.addEventListener("error", ({ detail }) => errors.push(`Shaka error ${detail.code}`));
  player
    .getNetworkingEngine()
    .registerResponseFilter((_, { uri, data, originalRequest: { method, headers } }) => {
      const start = Number(/\d+/.exec(headers.Range ?? "0"));
      return method === "GET" ? recordLoad(uri, start, data) : undefined;
    });
  sowatch.attachShaka(player, shaka);
  await player.attach(video);
  await player.load(sowatch.url).catch(({ code }) => errors.push(`Shaka error ${code}`));
};

window.playWithHls = (hlsOptions) => {
  const { sowatch } = window;
  const hls = new Hls(hlsOptions);
  window.hls = hls;
  sowatch.attachHls(hls);
  hls.config.fLoader = class extends hls.config.loader {
    load(context, policy, callbacks) {
      const onSuccess = (response, ...rest) => {
        recordLoad(context.url, context.rangeStart, response.data);
        callbacks.onSuccess(response, ...rest);
      };
      super.load(context, policy, { ...callbacks, onSuccess });
    }
  };
  hls.on(Hls.Events.ERROR, (_, { fatal, details, response }) => {
    if (fatal) {
      errors.push(`${details} ${response?.code}`);
    }
  });
  hls.loadSource(sowatch.url);
  hls.attachMedia(video);
};

window.readRecord = () => ({
  seconds: video.currentTime,
  state: window.sowatch.state,
  ...window.sowatch.getStatistics(),
  events,
  errors,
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
