import { after, before, describe, it } from "node:test";
import { encodeTitle } from "./support/cluster.js";
import { TEST_CONCURRENCY, Testbed } from "./support/testbed.js";

const testbed = new Testbed();
const { locateTitle, publish, startSowatch, playTitle } = testbed;
const OPTIONS = { title: "film", slotCount: 0 };

before(async () => {
  const settings = { seconds: 60, kilobitsPerSecond: 500, seed: 0 };
  await testbed.start(() => [encodeTitle(locateTitle("film"), settings)]);
  await publish("--each", locateTitle(""));
});

after(testbed.stop);

/** Runs in the page. Keeps a write transaction open, and sets `isReadQueued` at a read behind it. */
async function blockStore(storeName) {
  const [{ name }] = await indexedDB.databases();
  const request = indexedDB.open(name);
  await new Promise((resolve) => (request.onsuccess = resolve));
  const store = request.result.transaction(storeName, "readwrite").objectStore(storeName);
  const repeatRequest = () => (store.count().onsuccess = repeatRequest);
  repeatRequest();
  const { get } = IDBObjectStore.prototype;
  IDBObjectStore.prototype.get = function (key) {
    window.isReadQueued ||= this.name === storeName;
    return get.call(this, key);
  };
}

describe("the storage", { concurrency: TEST_CONCURRENCY }, () => {
  for (const storeName of ["identity", "pieces"]) {
    it(`raises no uncaught error if it is evicted during a read of ${storeName}`, async (test) => {
      const tab = await playTitle(test, OPTIONS);
      await tab.waitFor("cached pieces", ({ pieceCount }) => pieceCount >= 3);
      await startSowatch(tab, OPTIONS);
      await tab.waitFor("the start", ({ state }) => state === "active");
      await tab.page.evaluate(blockStore, storeName);
      if (storeName === "identity") {
        await tab.simulateSleep();
      }
      await tab.playWithHls();
      await tab.page.waitForFunction(() => window.isReadQueued, { timeout: 120_000 });

      await tab.evictStorage();

      await tab.waitFor("a join", ({ listEvents }) => listEvents("join").length > 1);
      await tab.checkPlayback(locateTitle("film"));
    });
  }
});
