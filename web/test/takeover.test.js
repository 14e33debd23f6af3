import assert from "node:assert/strict";
import { copyFile, cp, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { AccountProxy } from "./support/account-proxy.js";
import { waitUntil } from "./support/browsers.js";
import { encodeTitle } from "./support/cluster.js";
import { TEST_CONCURRENCY, Testbed } from "./support/testbed.js";

const testbed = new Testbed();
const { locateTitle, locateOrigin, formatOriginUrl, publish, openTab, startSowatch } = testbed;

const MASTER_PLAYLIST =
  '#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=250000,CODECS="avc1.42c00b"\nvideo/index.m3u8\n';

let cdnCount = 0;

before(async () => {
  const settings = { seconds: 180, kilobitsPerSecond: 200 };
  await testbed.start(() => [
    encodeTitle(locateTitle("film/video"), { ...settings, seed: 0 }),
    encodeTitle(locateOrigin("other"), { ...settings, seconds: 4, seed: 90 }),
  ]);
  await writeFile(join(locateTitle("film"), "index.m3u8"), MASTER_PLAYLIST);
  await cp(locateTitle("film"), locateOrigin("edition"), { recursive: true });
  await copyFile(locateOrigin("other/index0.ts"), locateOrigin("edition/video/index0.ts"));
  await publish(locateTitle("film"));
});

after(testbed.stop);

/** Serves `directory` under a new name of the site, until `failRequests` is called. */
function createCdn(directory) {
  const name = `cdn-${++cdnCount}`;
  const { directoriesByName, handlersByName } = testbed.site;
  const setHandler = (handler) => (handlersByName[name] = handler);
  directoriesByName[name] = directory;
  return {
    formatUrl: (file) => formatOriginUrl(name, file),
    setHandler,
    failRequests: () => setHandler((_, response) => response.writeHead(503).end()),
  };
}

/** Returns the function that ends the outage. */
function startOutage(account) {
  let endOutage;
  const outage = new Promise((resolve) => (endOutage = resolve));
  account.findAnswer = () => outage;
  return endOutage;
}

const waitForJoins = (tab, count) =>
  tab.waitFor(`${count} joins`, ({ listEvents }) => listEvents("join").length >= count);

const waitForSegment = (tab) =>
  tab.waitFor("a segment", ({ loads }) => loads.some(({ url }) => url.endsWith(".ts")));

/** The player gets the master playlist from Sowatch, and the rendition's from `cdn`. */
async function bypassRendition(test, cdn) {
  const account = new AccountProxy(testbed);
  const tab = await openTab(test);
  const options = { title: "film", url: cdn.formatUrl(), accountUrl: account.url, sharing: "off" };
  await startSowatch(tab, options);
  await waitForJoins(tab, 1);
  await tab.playWithHls({ autoStartLoad: false, maxMaxBufferLength: 8 });
  await waitUntil("the entry", () => tab.page.evaluate(() => window.hls.levels.length > 0));
  const endOutage = startOutage(account);
  await tab.simulateSleep();
  await tab.page.evaluate(() => window.hls.startLoad());
  await waitForSegment(tab);
  await tab.page.evaluate(() => window.hls.stopLoad());
  endOutage();
  await waitForJoins(tab, 2);
  return tab;
}

async function resumeHls(tab, seconds) {
  await tab.seek(seconds);
  await tab.page.evaluate((each) => window.hls.startLoad(each), seconds);
}

describe("a bypassed player", { concurrency: TEST_CONCURRENCY }, () => {
  it("returns after it has loaded a rendition's playlist from a url that then fails", async (test) => {
    const cdn = createCdn(locateTitle("film"));
    const tab = await bypassRendition(test, cdn);

    cdn.failRequests();
    await resumeHls(tab, 100);

    await tab.checkPlayback(locateTitle("film/video"));
    assert.equal((await tab.readRecord()).state, "active");
  });

  it("stays bypassed after a redirect of a playlist that is not repeated", async (test) => {
    const [cdn, edge] = [createCdn(locateTitle("film")), createCdn(locateTitle("film"))];
    const location = edge.formatUrl("video/index.m3u8");
    cdn.setHandler((_, response) => response.writeHead(302, { Location: location }).end());
    const tab = await bypassRendition(test, cdn);

    cdn.setHandler(undefined);
    // This stands for a segment of another rendition, whose playlist came from Sowatch.
    await tab.page.evaluate((url) => {
      const { config } = window.hls;
      const policy = { loadPolicy: config.fragLoadPolicy.default };
      const context = { url, responseType: "arraybuffer" };
      return new Promise((resolve, onError) =>
        new config.loader(config).load(context, policy, { onSuccess: () => resolve(), onError }),
      );
    }, cdn.formatUrl("video/index30.ts"));

    assert.equal((await tab.readRecord()).state, "bypassed");
  });

  const playByName = {
    "hls.js": (tab) => tab.playWithHls({ maxMaxBufferLength: 8 }),
    "progressive hls.js": (tab) => tab.playWithHls({ maxMaxBufferLength: 8, progressive: true }),
    "Shaka Player": (tab) => tab.playWithShaka({ streaming: { bufferingGoal: 8 } }),
  };
  for (const [name, play] of Object.entries(playByName)) {
    async function bypassStart(test, cdn) {
      const account = new AccountProxy(testbed);
      const endOutage = startOutage(account);
      const tab = await openTab(test);
      const url = cdn.formatUrl();
      await startSowatch(tab, { title: "film", url, accountUrl: account.url, sharing: "off" });
      await play(tab);
      await waitForSegment(tab);
      endOutage();
      await waitForJoins(tab, 1);
      return tab;
    }

    it(`returns after a start of ${name} from a url that then fails`, async (test) => {
      const cdn = createCdn(locateTitle("film"));
      const tab = await bypassStart(test, cdn);

      cdn.failRequests();
      await tab.seek(170);

      const { state, errors } = await tab.playFor(0.5);
      assert.deepEqual([state, errors], ["active", []]);
    });

    it(`stays bypassed after a start of ${name} with another edition`, async (test) => {
      const tab = await bypassStart(test, createCdn(locateOrigin("edition")));

      await tab.seek(170);

      const { state, errors } = await tab.playFor(0.5);
      assert.deepEqual([state, errors], ["bypassed", []]);
    });
  }
});

describe("a later session", () => {
  it("keeps the entry that the first one chose by reading url", async (test) => {
    const cdn = createCdn(locateTitle("film"));
    const tab = await openTab(test);
    const url = cdn.formatUrl("video/index.m3u8");
    await startSowatch(tab, { title: "film", url, sharing: "off" });
    await tab.waitForState("active");
    await tab.playWithHls({ maxMaxBufferLength: 8 });
    await waitForSegment(tab);

    cdn.failRequests();
    await tab.simulateSleep();
    await waitForJoins(tab, 2);
    await tab.seek(100);

    await tab.checkPlayback(locateTitle("film/video"));
  });

  it("opens without a player's request after a first token that took 30 s", async (test) => {
    const account = new AccountProxy(testbed);
    const tab = await openTab(test);
    await startSowatch(tab, { title: "film" });

    await tab.page.evaluate((accountUrl) => {
      window.sowatch.close();
      let isFirst = true;
      const getToken = () => {
        window.advanceClocks(isFirst ? 30 : 0);
        isFirst = false;
        return "token";
      };
      window.createSowatch({ accountUrl, title: "film", getToken });
    }, account.url);

    await tab.waitForState("active");
  });
});

describe("a pass of one hour", () => {
  it("is given up for url before a server can refuse it", async (test) => {
    const account = new AccountProxy(testbed);
    const tab = await openTab(test);
    await startSowatch(tab, { title: "film" });
    const options = { title: "film", url: formatOriginUrl("absent"), accountUrl: account.url };
    await tab.page.evaluate((each) => {
      window.sowatch.close();
      const getToken = () => {
        window.requestMs ??= performance.now();
        return "token";
      };
      window.createSowatch({ ...each, getToken });
    }, options);
    await tab.waitForState("active");

    // No renewal can end during this one task.
    const states = await tab.page.evaluate(() => {
      let nowMs = performance.now();
      const dateOffsetMs = Date.now() - nowMs;
      performance.now = () => nowMs;
      Date.now = () => nowMs + dateOffsetMs;
      return [3_590_000, 3_598_000].map((ageMs) => {
        while (nowMs < window.requestMs + ageMs) {
          nowMs = Math.min(nowMs + 10_000, window.requestMs + ageMs);
          window.sowatch.getDiagnostics();
        }
        return window.sowatch.state;
      });
    });

    assert.deepEqual(states, ["active", "bypassed"]);
  });
});
