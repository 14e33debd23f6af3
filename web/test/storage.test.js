import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { encodeTitle } from "./support/cluster.js";
import { TEST_CONCURRENCY, Testbed } from "./support/testbed.js";

const testbed = new Testbed();
const { locateTitle, publish, openTab, startSowatch, playTitle } = testbed;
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

async function readPeerId(tab, joinIndex = 0) {
  const record = await tab.waitFor("a join", (each) => each.listEvents("join")[joinIndex]);
  return record.listEvents("join")[joinIndex].peerId;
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

  it("is left for the network if a read of it does not end", async (test) => {
    const tab = await playTitle(test, OPTIONS);
    await tab.waitFor("cached pieces", ({ pieceCount }) => pieceCount >= 3);
    await startSowatch(tab, OPTIONS);
    await tab.waitForState("active");
    await tab.page.evaluate(blockStore, "pieces");

    await tab.playWithHls();

    await tab.checkPlayback(locateTitle("film"));
  });

  it("is not needed to keep the peer id for the next session", async (test) => {
    const prepare = () => Object.defineProperty(window, "indexedDB", { value: undefined });
    const tab = await playTitle(test, OPTIONS, { prepare });
    const peerId = await readPeerId(tab);

    await tab.simulateSleep();

    assert.equal(await readPeerId(tab, 1), peerId);
  });

  it("stays with a reloaded tab after an earlier tab has left", async (test) => {
    const first = await playTitle(test, OPTIONS);
    await readPeerId(first);
    const second = await playTitle(test, OPTIONS, { context: first.page.browserContext() });
    const peerId = await readPeerId(second);
    await first.page.evaluate(() => window.sowatch.close());

    await startSowatch(second, OPTIONS);

    assert.equal(await readPeerId(second), peerId);
  });

  it("is not locked by an instance that is closed in the task that created it", async (test) => {
    const options = { ...OPTIONS, accountUrl: testbed.cluster.accountUrl };
    const tab = await playTitle(test, options);
    const peerId = await readPeerId(tab);

    await tab.page.evaluate((each) => {
      window.hls.destroy();
      new window.Sowatch(each).close();
      window.createSowatch(each);
    }, options);

    assert.equal(await readPeerId(tab, 1), peerId);
  });

  it("is not locked again between pagehide and pageshow by a waiting read", async (test) => {
    const tab = await openTab(test);
    await startSowatch(tab, { ...OPTIONS, sharing: "off" });
    const peerId = await readPeerId(tab);

    const lockCount = await tab.page.evaluate(async () => {
      const { fetch } = window;
      await new Promise((resolve) => {
        window.fetch = (url, request) =>
          `${url}`.includes("/pieces/") ? new Promise(resolve) : fetch(url, request);
        window.playWithHls({});
      });
      window.fetch = fetch;
      const { locks } = navigator;
      const requestLock = locks.request.bind(locks);
      let count = 0;
      locks.request = (...parameters) => (count++, requestLock(...parameters));
      dispatchEvent(new Event("pagehide"));
      // The package's own timer for another join is due earlier.
      await new Promise((resolve) => setTimeout(resolve, 1_500));
      const hiddenCount = count;
      dispatchEvent(new Event("pageshow"));
      return hiddenCount;
    });

    assert.equal(lockCount, 0);
    assert.equal(await readPeerId(tab, 1), peerId);
    await tab.checkPlayback(locateTitle("film"));
  });
});
