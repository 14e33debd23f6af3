import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { copyFile, cp, mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { AccountProxy } from "./support/account-proxy.js";
import { waitUntil } from "./support/browsers.js";
import { encodeTitle } from "./support/cluster.js";
import { TEST_CONCURRENCY, Testbed } from "./support/testbed.js";

const testbed = new Testbed();
const { locateTitle, formatOriginUrl, publish, openTab, startSowatch } = testbed;

/** The longest time without a confirmation before a page asks about a withdrawal. */
const PROBE_SECONDS = 50;

/** The segments in which the directory "edition" differs from the title "first". */
const EDITED_SEGMENTS = ["index0.ts", "index30.ts"];

/** Its rendition's path also ends the URL of this playlist. */
const NESTED_MASTER_PLAYLIST = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=250000\nnested/index.m3u8\n";

const formatPrerollTags = (assetUrl) =>
  "#EXT-X-PROGRAM-DATE-TIME:2020-01-01T00:00:00Z\n" +
  '#EXT-X-DATERANGE:ID="a",CLASS="com.apple.hls.interstitial",START-DATE="2020-01-01T00:00:00Z",' +
  `CUE="PRE",X-ASSET-URI="${assetUrl}"\n`;

before(async () => {
  const settings = { seconds: 180, kilobitsPerSecond: 200 };
  const encode = (title, seed, options) =>
    encodeTitle(locateTitle(title), { ...settings, seed, options: options?.split(" ") });
  const encodeWithKey = async () => {
    await mkdir(locateTitle("encrypted"), { recursive: true });
    await writeFile(join(locateTitle("encrypted"), "film.key"), "0123456789abcdef");
    await writeFile(join(locateTitle("encrypted"), "key-info"), "film.key\nfilm.key\n");
    await encode("encrypted", 6, "-an -hls_key_info_file key-info index.m3u8");
  };
  const dashOptions = "-an -f dash -seg_duration 4 manifest.mpd";
  await testbed.start(() => [
    encode("first", 0),
    encode("second", 90),
    encode("preroll", 2),
    encodeTitle(locateTitle("native"), { ...settings, seed: 7 }),
    encode("dash", 3, dashOptions),
    encode("formats/hls", 4, "-an -master_pl_name master.m3u8 video.m3u8"),
    encode("formats/dash", 5, dashOptions),
    encodeWithKey(),
  ]);
  const playlistPath = join(locateTitle("preroll"), "index.m3u8");
  const tags = formatPrerollTags(formatOriginUrl("absent-preroll"));
  const playlist = await readFile(playlistPath, "utf8");
  await writeFile(playlistPath, playlist.replace("#EXTINF", `${tags}#EXTINF`));
  const editionDirectory = testbed.locateOrigin("edition");
  await cp(locateTitle("first"), editionDirectory, { recursive: true });
  for (const file of EDITED_SEGMENTS) {
    await copyFile(join(locateTitle("second"), file), join(editionDirectory, file));
  }
  testbed.site.directoriesByName.edition = editionDirectory;
  await cp(locateTitle("first"), locateTitle("nested/nested"), { recursive: true });
  await writeFile(join(locateTitle("nested"), "index.m3u8"), NESTED_MASTER_PLAYLIST);
  await cp(locateTitle("first"), testbed.locateOrigin("redirected"), { recursive: true });
  testbed.site.directoriesByName.nested = locateTitle("nested");
  testbed.site.directoriesByName.redirected = testbed.locateOrigin("redirected");
  await publish("--each", locateTitle(""));
  await publish(formatOriginUrl("redirected"), "--name", "redirected");
});

after(testbed.stop);

/** The site has no directory `absent…`, so a title plays from such a URL only through Sowatch. */
async function openTitle(test, title, url) {
  const tab = await openTab(test);
  await startSowatch(tab, { title, url, sharing: "off" });
  await tab.waitForState("active");
  return tab;
}

async function checkVerifiedPlayback(tab, directory) {
  await tab.checkPlayback(directory);
  const { state, bypassedRequestCount } = await tab.readRecord();
  assert.deepEqual([state, bypassedRequestCount], ["active", 0]);
}

function createSowatch(tab, options) {
  const allOptions = { accountUrl: testbed.cluster.accountUrl, sharing: "off", ...options };
  return tab.page.evaluate((each) => {
    window.earlierSowatch = window.sowatch;
    window.createSowatch(each);
  }, allOptions);
}

describe("a player", { concurrency: TEST_CONCURRENCY }, () => {
  const attachByCase = {
    cmcd: () => window.sowatch.attachHls((window.hls = new Hls({ cmcd: { contentId: "a" } }))),
    "pLoader and fLoader": () => {
      const { loader } = Hls.DefaultConfig;
      window.sowatch.attachHls((window.hls = new Hls({ pLoader: loader, fLoader: loader })));
    },
    "loaders that are set after attachHls": () => {
      const { loader } = Hls.DefaultConfig;
      window.sowatch.attachHls((window.hls = new Hls()));
      Object.assign(window.hls.config, { loader, pLoader: loader, fLoader: loader });
    },
  };
  for (const [name, attachPlayer] of Object.entries(attachByCase)) {
    it(`loads through Sowatch with hls.js's ${name}`, async (test) => {
      const tab = await openTitle(test, "first", formatOriginUrl("absent"));
      await tab.page.evaluate(attachPlayer);

      await tab.page.evaluate(() => window.loadWithHls());

      assert.deepEqual((await tab.playFor(0.5)).errors, []);
    });
  }

  it("loads an interstitial from the title through Sowatch", async (test) => {
    const tab = await openTitle(test, "preroll", formatOriginUrl("absent-preroll"));

    const outcome = await tab.page.evaluate(
      () =>
        new Promise((resolve) => {
          window.playWithHls({});
          window.hls.on(Hls.Events.INTERSTITIAL_ASSET_ERROR, resolve);
          window.hls.on(Hls.Events.INTERSTITIAL_ASSET_PLAYER_CREATED, (_, { player }) =>
            player.on(Hls.Events.FRAG_LOADED, resolve),
          );
        }),
    );

    assert.equal(outcome, "hlsFragLoaded");
  });

  it("needs no retry in Shaka Player, also with CMCD", async (test) => {
    const tab = await openTitle(test, "dash");
    const retries = { retryParameters: { maxAttempts: 1 } };

    await tab.playWithShaka({
      cmcd: { enabled: true, contentId: "a" },
      manifest: retries,
      streaming: retries,
    });

    await checkVerifiedPlayback(tab, locateTitle("dash"));
  });

  it("loads through Sowatch whatever Shaka's request filters do", async (test) => {
    const tab = await openTitle(test, "dash", formatOriginUrl("absent", "manifest.mpd"));

    await tab.page.evaluate(async () => {
      await window.createShaka();
      const { sowatch, player, shaka } = window;
      const engine = player.getNetworkingEngine();
      sowatch.attachShaka(player, shaka);
      engine.clearAllRequestFilters();
      window.filteredUrls = [];
      engine.registerRequestFilter((_, request) => {
        window.filteredUrls.push(...request.uris);
        request.uris = [`${location.origin}/status/404`];
      });
      await player.load(sowatch.url);
    });

    await checkVerifiedPlayback(tab, locateTitle("dash"));
    for (const url of await tab.page.evaluate(() => window.filteredUrls)) {
      assert.ok(url.startsWith(formatOriginUrl("absent", "")), url);
    }
  });

  it("gets the title's key in Shaka Player", async (test) => {
    const tab = await openTitle(test, "encrypted");

    await tab.playWithShaka();

    await checkVerifiedPlayback(tab, locateTitle("encrypted"));
  });

  for (const [file, format] of [
    ["hls/master.m3u8", "hls"],
    ["dash/manifest.mpd", "dash"],
    ["renamed.mpd", "dash"],
    ["play?id=1", "hls"],
  ]) {
    it(`gets the ${format} directory of a title with two formats for ${file}`, async (test) => {
      const tab = await openTitle(test, "formats", formatOriginUrl("absent", file));

      await tab.playWithShaka();

      const { errors, loads, bypassedRequestCount } = await tab.playFor(0.5);
      assert.deepEqual([errors, bypassedRequestCount], [[], 0]);
      assert.match(loads.at(-1).url, format === "hls" ? /\.(ts|m3u8)$/ : /\.m4s$/);
    });
  }

  it("is bypassed for a format that the title lacks", async (test) => {
    const tab = await openTitle(test, "first", formatOriginUrl("dash", "manifest.mpd"));

    await tab.playWithShaka();

    await tab.checkPlayback(locateTitle("dash"));
    assert.equal((await tab.readRecord()).state, "bypassed");
  });

  for (const isClosed of [false, true]) {
    const earlier = isClosed ? "a closed" : "an open";
    it(`plays the next title in Shaka Player after ${earlier} instance`, async (test) => {
      const tab = await openTitle(test, "first");
      await tab.playWithShaka();
      await tab.checkPlayback(locateTitle("first"));
      await tab.page.evaluate(async (each) => {
        await window.player.unload();
        window.clearLoads();
        return each && window.sowatch.close();
      }, isClosed);

      await createSowatch(tab, { title: "second" });
      await tab.playWithShaka();

      await checkVerifiedPlayback(tab, locateTitle("second"));
    });
  }

  const urlFormattersByCase = {
    "without url": () => undefined,
    "with a url in the same directory": (title) => formatOriginUrl("absent", `play?id=${title}`),
  };
  for (const [name, formatUrl] of Object.entries(urlFormattersByCase)) {
    it(`keeps its title while the next one's instance is attached ${name}`, async (test) => {
      const tab = await openTitle(test, "first", formatUrl("first"));
      await tab.playWithHls();
      await tab.playFor(0.5);

      await createSowatch(tab, { title: "second", url: formatUrl("second") });
      await tab.waitForState("active");
      await tab.page.evaluate(() => {
        window.sowatch.attachHls(window.hls);
        window.recordHlsLoads();
      });
      await tab.seek(40);

      await tab.checkPlayback(locateTitle("first"));
    });

    it(`keeps two titles apart while Shaka Player preloads one ${name}`, async (test) => {
      const tab = await openTitle(test, "first", formatUrl("first"));
      await tab.playWithShaka();
      await tab.playFor(0.5);
      await createSowatch(tab, { title: "second", url: formatUrl("second") });
      await tab.waitForState("active");

      await tab.page.evaluate(async () => {
        const { sowatch, player, shaka } = window;
        sowatch.attachShaka(player, shaka);
        window.preloadManager = await player.preload(sowatch.url, 100);
        await window.preloadManager.waitForFinish();
      });
      await tab.seek(40);
      await tab.playFor(0.5);
      await tab.page.evaluate(() => window.player.load(window.preloadManager));

      const { loads, errors } = await tab.waitFor("the second title", (record) =>
        record.loads.some(({ url }) => url.endsWith("index25.ts")),
      );
      assert.deepEqual(errors, []);
      for (const [title, file] of [
        ["first", "index10.ts"],
        ["second", "index25.ts"],
      ]) {
        const bytes = await readFile(join(locateTitle(title), file));
        const { digest } = loads.find(({ url }) => url.endsWith(file));
        assert.equal(digest, createHash("sha256").update(bytes).digest("base64"), title);
      }
    });
  }

  it("stays bypassed while the next title's instance is refused", async (test) => {
    const tab = await openTab(test);
    await startSowatch(tab, { title: "unpublished", url: formatOriginUrl("first") });
    await tab.playWithHls({ maxMaxBufferLength: 8 });
    await tab.playFor(0.5);

    const accountUrl = `${testbed.site.url}/status/403/`;
    await createSowatch(tab, { title: "second", url: formatOriginUrl("second"), accountUrl });
    await tab.waitForState("refused");
    await tab.page.evaluate(() => window.sowatch.attachHls(window.hls));
    await tab.seek(40);

    await tab.checkPlayback(locateTitle("first"));
  });

  it("shows Shaka's request filters the real URL at a retry", async (test) => {
    const { site } = testbed;
    let failureCount = 0;
    site.directoriesByName.unreliable = locateTitle("first");
    site.handlersByName.unreliable = (request, response) =>
      request.url.endsWith("index0.ts") && failureCount++ === 0 && response.writeHead(503).end();
    const tab = await openTab(test);
    await startSowatch(tab, { title: "unpublished", url: formatOriginUrl("unreliable") });

    await tab.page.evaluate(async () => {
      await window.createShaka();
      window.filteredUrls = [];
      window.player.getNetworkingEngine().registerRequestFilter((_, { uris }) => {
        window.filteredUrls.push(...uris);
      });
      await window.playWithShaka({});
    });

    await tab.checkPlayback(locateTitle("first"));
    const urls = await tab.page.evaluate(() => window.filteredUrls);
    assert.deepEqual(
      urls.filter((url) => url.endsWith("index0.ts")),
      Array(2).fill(formatOriginUrl("unreliable", "index0.ts")),
    );
  });

  it("loads through Sowatch although Shaka Player prefers native HLS", async (test) => {
    const tab = await openTitle(test, "first", formatOriginUrl("absent"));

    await tab.playWithShaka({ streaming: { preferNativeHls: true } });

    await checkVerifiedPlayback(tab, locateTitle("first"));
    const { streaming } = await tab.page.evaluate(() => window.player.getConfiguration());
    assert.equal(streaming.preferNativeHls, true);
  });

  it("is bypassed without Media Source Extensions, until a withdrawal", async (test) => {
    const tab = await openTab(test);
    const options = { title: "native", url: formatOriginUrl("native"), sharing: "off" };
    await startSowatch(tab, options, () => (window.MediaSource = undefined));
    await tab.waitForState("active");
    const waitForUnload = () =>
      waitUntil("the unload", () => tab.page.evaluate(() => window.player.getAssetUri() === null));

    await tab.playWithShaka();
    const { state, errors } = await tab.playFor(0.5);
    assert.deepEqual([state, errors], ["bypassed", []]);

    await testbed.cluster.runCommand("policy", "withdraw-title", "native");
    await tab.advanceClocks(PROBE_SECONDS);
    await waitForUnload();
    await tab.playWithShaka();
    await waitForUnload();
  });

  it("loads another URL by itself after the instance is closed", async (test) => {
    const tab = await openTitle(test, "first");
    await tab.playWithShaka();
    await tab.playFor(0.5);

    await tab.page.evaluate(async (url) => {
      await window.player.unload();
      window.sowatch.close();
      window.clearLoads();
      await window.player.load(url);
    }, formatOriginUrl("second"));

    await tab.checkPlayback(locateTitle("second"));
  });

  for (const [directory, state] of [
    ["first", "active"],
    ["second", "bypassed"],
    ["edition", "bypassed"],
  ]) {
    it(`is ${state} after a bypassed start with the ${directory} encode`, async (test) => {
      const account = new AccountProxy(testbed);
      const tab = await openTab(test);
      let endOutage;
      const outage = new Promise((resolve) => (endOutage = resolve));
      account.findAnswer = () => outage;
      const url = formatOriginUrl(directory);
      await startSowatch(tab, { title: "first", url, accountUrl: account.url, sharing: "off" });
      await tab.playWithHls({ maxMaxBufferLength: 8 });
      await tab.waitFor("a segment from url", ({ loads }) => loads.length > 0);

      endOutage();
      await tab.waitFor("the join", ({ listEvents }) => listEvents("join").length > 0);
      await tab.seek(170);

      await tab.checkPlayback(testbed.site.directoriesByName[directory]);
      assert.equal((await tab.readRecord()).state, state);
      if (directory === "edition") {
        await tab.seek(121);
        await tab.checkPlayback(testbed.locateOrigin(directory));
      }
    });
  }

  it("is bypassed after a start from an origin that redirects, until a withdrawal", async (test) => {
    const { site } = testbed;
    site.directoriesByName.edge = locateTitle("first");
    site.handlersByName.redirected = ({ url }, response) =>
      url.endsWith(".m3u8") && response.writeHead(302, { Location: formatOriginUrl("edge") }).end();
    const account = new AccountProxy(testbed);
    const tab = await openTab(test);
    let endOutage;
    const outage = new Promise((resolve) => (endOutage = resolve));
    account.findAnswer = () => outage;
    const url = formatOriginUrl("redirected");
    await startSowatch(tab, { title: "redirected", url, accountUrl: account.url, sharing: "off" });
    await tab.playWithHls({ maxMaxBufferLength: 8 });
    await tab.waitFor("a segment from url", ({ loads }) => loads.length > 0);

    endOutage();
    await tab.waitFor("the join", ({ listEvents }) => listEvents("join").length > 0);
    await tab.seek(100);
    assert.equal((await tab.playFor(0.5)).state, "bypassed");

    await testbed.cluster.runCommand("policy", "withdraw-title", "redirected");
    await tab.advanceClocks(PROBE_SECONDS);
    await tab.waitForState("refused");
    await tab.page.evaluate(() => (document.querySelector("video").currentTime = 160));
    await tab.waitFor("the player's error", ({ errors }) => errors.length > 0);
  });

  it("stays bypassed after it has loaded a rendition's playlist that redirects", async (test) => {
    const { site } = testbed;
    site.directoriesByName.variants = locateTitle("nested");
    site.directoriesByName["variant-edge"] = locateTitle("first");
    site.handlersByName.variants = (_, response) =>
      response.writeHead(302, { Location: formatOriginUrl("variant-edge") }).end();
    const account = new AccountProxy(testbed);
    const tab = await openTab(test);
    const url = formatOriginUrl("variants");
    await startSowatch(tab, { title: "nested", url, accountUrl: account.url, sharing: "off" });
    await tab.waitForState("active");
    await tab.playWithHls({ autoStartLoad: false, maxMaxBufferLength: 8 });
    await waitUntil("the entry", () => tab.page.evaluate(() => window.hls.levels.length > 0));
    let endOutage;
    const outage = new Promise((resolve) => (endOutage = resolve));
    account.findAnswer = () => outage;
    await tab.simulateSleep();
    await tab.page.evaluate(() => window.hls.startLoad());
    await tab.waitFor("a segment from url", ({ loads }) => loads.length > 0);

    endOutage();
    await tab.waitFor("the join", ({ listEvents }) => listEvents("join").length > 1);
    await tab.seek(100);

    assert.equal((await tab.playFor(0.5)).state, "bypassed");
  });

  for (const file of ["index.m3u8", "nested/index.m3u8"]) {
    it(`gets the playlist ${file} if the paths of two end its url`, async (test) => {
      const tab = await openTitle(test, "nested", formatOriginUrl("nested", file));

      await tab.playWithHls();

      const { errors, bypassedRequestCount } = await tab.playFor(0.5);
      assert.deepEqual([errors, bypassedRequestCount], [[], 0]);
      assert.equal(
        await tab.page.evaluate(() => window.hls.levels[0].uri),
        formatOriginUrl("nested", "nested/index.m3u8"),
      );
    });
  }

  it("loads another source by itself while the instance is refused", async (test) => {
    const tab = await openTab(test);
    const accountUrl = `${testbed.site.url}/status/403/`;
    await startSowatch(tab, { title: "first", url: formatOriginUrl("first"), accountUrl });
    await tab.waitForState("refused");

    await tab.page.evaluate((url) => {
      window.sowatch.attachHls((window.hls = new Hls()));
      window.hls.loadSource(url);
    }, formatOriginUrl("second"));

    const countLevels = () => tab.page.evaluate(() => window.hls.levels.length);
    await waitUntil("the playlist", async () => (await countLevels()) > 0);
  });

  it("is bypassed after it has loaded another encode's playlist from url again", async (test) => {
    const account = new AccountProxy(testbed);
    const tab = await openTab(test);
    const url = formatOriginUrl("second");
    await startSowatch(tab, { title: "first", url, accountUrl: account.url, sharing: "off" });
    await tab.waitForState("active");
    await tab.playWithHls({ maxMaxBufferLength: 8 });
    await tab.checkPlayback(locateTitle("first"));
    let endOutage;
    const outage = new Promise((resolve) => (endOutage = resolve));
    account.findAnswer = () => outage;
    await tab.page.evaluate(() => window.hls.stopLoad());
    await tab.simulateSleep();
    await tab.page.evaluate(() => window.hls.loadSource(`${window.sowatch.url}?again`));
    await tab.waitForState("bypassed");
    await tab.page.evaluate(() => window.clearLoads());
    await tab.waitFor("a segment from url", ({ loads }) => loads.length > 0);

    endOutage();
    await tab.waitFor("the join", ({ listEvents }) => listEvents("join").length > 1);
    await tab.seek(170);

    await tab.checkPlayback(locateTitle("second"));
  });

  it("names its error on the page of cluster up", async (test) => {
    const { page } = await openTab(test);

    await page.goto(`${testbed.cluster.pageUrl}?title=dash`, { timeout: 0 });

    const readStatus = () => page.$eval("#status", (status) => status.textContent);
    await waitUntil("the error", async () => /only HLS/.test(await readStatus()), readStatus);
  });
});
