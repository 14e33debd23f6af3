import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { launchFirefox, waitUntil } from "./support/browsers.js";
import { encodeTitle } from "./support/cluster.js";
import { PIECE_BYTES, TEST_CONCURRENCY, Testbed } from "./support/testbed.js";

const TITLE_SECONDS = 120;

/** Each case that depends on its swarm has a title of its own. */
const PLAIN_TITLES = [
  "firefox",
  "chromium",
  "corrupt",
  "ticket",
  "handshake",
  "expired",
  "slots",
  "quota",
  "gateway",
  "solo",
  "gone",
  "replaced",
];

const RENDITION_OPTIONS = [
  ..."-map 0:v -map 0:v -map 1:a -b:v:1 200k -minrate:v:1 200k -maxrate:v:1 200k".split(" "),
  ..."-hls_segment_type fmp4 -hls_flags single_file -master_pl_name master.m3u8".split(" "),
  ...["-var_stream_map", "v:0,agroup:a v:1,agroup:a a:0,agroup:a", "stream-%v.m3u8"],
];

/** Only a path that has timed out gets another pair. See journal/bugs/slow-handshake.md. */
const MAX_PAIRING_COUNT = 3;

const testbed = new Testbed();
const { locateTitle, locateOrigin, formatOriginUrl, publish } = testbed;
const { openTab, startSowatch, playTitle } = testbed;
let cluster, site;

const hasPeerTransfer = (outcome) => (record) =>
  record.listEvents("transfer").some((each) => each.source === "peer" && each.outcome === outcome);

/** Resolves once the tab has fetched most of the title. */
async function startSource(test, options, settings) {
  const hlsOptions = { maxBufferLength: TITLE_SECONDS, maxMaxBufferLength: TITLE_SECONDS };
  const tab = await playTitle(test, options, { ...settings, hlsOptions });
  await tab.waitFor("the title", ({ loads }) => loads.length >= TITLE_SECONDS / 4 - 2);
  return tab;
}

/** Resolves to a source and a viewer whose record `isMet` accepts. */
async function pairTabs(createSource, createViewer, isMet) {
  for (let count = 1; ; count++) {
    const source = await createSource();
    const viewer = await createViewer();
    const record = await viewer.waitFor("a peer", (each) => isMet(each) || each.seconds > 30);
    if (isMet(record)) {
      return { source, viewer, record };
    }
    console.log(`Pairing ${count} has failed: ${JSON.stringify(record.events.slice(0, 20))}`);
    const [{ peerId }] = (await source.readRecord()).listEvents("join");
    const isListed = record.listEvents("list").some(({ sourceIds }) => sourceIds.includes(peerId));
    // A later source may share the first one's storage, and then offers no slot for 47 s.
    assert.ok(isListed || count > 1, "no list has named the source");
    assert.deepEqual(
      record
        .listEvents("transfer")
        .filter((each) => each.source === "peer" && each.outcome !== "cancelled"),
      [],
    );
    assert.ok(count < MAX_PAIRING_COUNT);
    await Promise.all([source.page.close(), viewer.page.close()]);
  }
}

async function openFirefox(test) {
  const firefox = await launchFirefox();
  test.after(() => firefox.close());
  return firefox;
}

before(async () => {
  const settings = { seconds: TITLE_SECONDS, kilobitsPerSecond: 500 };
  const dashOptions = "-map 0:v -map 1:a -f dash -seg_duration 4 manifest.mpd".split(" ");
  await testbed.start(() => [
    ...PLAIN_TITLES.map((title, seed) => encodeTitle(locateTitle(title), { ...settings, seed })),
    encodeTitle(locateTitle("dash"), { ...settings, seed: 20, options: dashOptions }),
    encodeTitle(locateOrigin("cdn"), { ...settings, seed: 21, options: RENDITION_OPTIONS }),
    encodeTitle(locateOrigin("changed"), { ...settings, seed: 22 }),
  ]);
  ({ cluster, site } = testbed);
  await Promise.all([
    publish("--each", locateTitle("")),
    publish(formatOriginUrl("cdn", "master.m3u8"), "--name", "cdn"),
    publish(formatOriginUrl("changed"), "--name", "changed"),
  ]);
});

after(testbed.stop);

describe("the package", { concurrency: TEST_CONCURRENCY }, () => {
  it("gives Firefox the pieces of Chromium, after a start from the server", async (test) => {
    const context = await openFirefox(test);
    const { viewer, record } = await pairTabs(
      () => startSource(test, { title: "chromium" }),
      () => playTitle(test, { title: "chromium" }, { context }),
      hasPeerTransfer("verified"),
    );

    await viewer.checkPlayback(locateTitle("chromium"));
    for (const piece of [0, 1]) {
      const first = record.listEvents("transfer").find((each) => each.piece === piece);
      assert.equal(first.source, "server");
    }
  });

  it("gives Chromium the pieces of Firefox", async (test) => {
    const context = await openFirefox(test);
    const { viewer } = await pairTabs(
      () => startSource(test, { title: "firefox" }, { context }),
      () => playTitle(test, { title: "firefox" }),
      hasPeerTransfer("verified"),
    );

    await viewer.checkPlayback(locateTitle("firefox"));
  });

  // An expected failure: see journal/bugs/slow-handshake.md.
  it("still gets nothing from a peer if their handshake takes 6 s", async (test) => {
    const prepare = () => {
      const { setRemoteDescription } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.setRemoteDescription = async function (description) {
        await new Promise((resolve) => setTimeout(resolve, 6_000));
        return setRemoteDescription.call(this, description);
      };
    };
    await startSource(test, { title: "handshake" });
    const viewer = await playTitle(test, { title: "handshake" }, { prepare });

    const { peerBytes } = await viewer.playFor(20);

    await viewer.checkPlayback(locateTitle("handshake"));
    assert.equal(peerBytes, 0, "slow-handshake is fixed");
  });

  it("rejects the bytes of a corrupt peer, and fetches them again", async (test) => {
    const prepare = () => {
      const { send } = RTCDataChannel.prototype;
      RTCDataChannel.prototype.send = function (message) {
        send.call(this, typeof message === "string" ? message : message.fill(7, 100, 110));
      };
    };
    const { viewer, record } = await pairTabs(
      () => startSource(test, { title: "corrupt" }, { prepare }),
      () => playTitle(test, { title: "corrupt" }),
      hasPeerTransfer("rejected"),
    );

    const { piece } = record.listEvents("transfer").find((each) => each.outcome === "rejected");
    await viewer.waitFor(
      "the rejected piece's segment",
      ({ deliveredBytes }) => deliveredBytes > (piece + 2) * PIECE_BYTES,
    );
    await viewer.checkPlayback(locateTitle("corrupt"));
    assert.ok(!hasPeerTransfer("verified")(await viewer.readRecord()));
    const { pieces } = await viewer.page.evaluate(() => window.sowatch.getDiagnostics());
    const transfers = pieces.flatMap((each) => each.transfers);
    assert.ok(transfers.some((each) => each.sourceKind === "PEER" && each.failure === "CORRUPT"));
  });

  it("uploads nothing for a ticket with a wrong MAC", async (test) => {
    const prepare = () => {
      const { send } = RTCDataChannel.prototype;
      RTCDataChannel.prototype.send = function (text) {
        send.call(this, text.replace(/("ticket":"[^"]{55})[^"]{8}/, "$1AAAAAAAA"));
      };
    };
    const { source, viewer } = await pairTabs(
      () => startSource(test, { title: "ticket" }),
      () => playTitle(test, { title: "ticket", slotCount: 0 }, { prepare }),
      hasPeerTransfer("failed"),
    );

    await viewer.checkPlayback(locateTitle("ticket"));
    assert.equal((await source.readRecord()).uploadedBytes, 0);
  });

  it("does not tell the holder of an expired ticket that it lacks a piece", async (test) => {
    const expireTickets = () => {
      const sign = crypto.subtle.sign.bind(crypto.subtle);
      crypto.subtle.sign = (...parameters) => (window.advanceClocks(120), sign(...parameters));
    };
    const requestAbsentPiece = () => {
      const { send } = RTCDataChannel.prototype;
      RTCDataChannel.prototype.send = function (text) {
        this.addEventListener(
          "message",
          ({ data }) => (window.peerStatus = JSON.parse(data).status),
        );
        send.call(this, text.replace(/"piece":\d+/, '"piece":9999'));
      };
    };
    const { viewer } = await pairTabs(
      () => startSource(test, { title: "expired" }, { prepare: expireTickets }),
      () => playTitle(test, { title: "expired", slotCount: 0 }, { prepare: requestAbsentPiece }),
      hasPeerTransfer("failed"),
    );

    assert.equal(await viewer.page.evaluate(() => window.peerStatus), 403);
  });

  it("runs no more uploads than its slots, also for repeated requests", async (test) => {
    const prepare = () => {
      const { send } = RTCDataChannel.prototype;
      RTCDataChannel.prototype.send = function (text) {
        const message = JSON.parse(text);
        send.call(this, JSON.stringify({ ...message, id: message.id + 1e6 }));
        send.call(this, text);
      };
    };
    const { source } = await pairTabs(
      () => startSource(test, { title: "slots", slotCount: 1 }),
      () => playTitle(test, { title: "slots", slotCount: 0 }, { prepare }),
      ({ peerBytes }) => peerBytes > 2 * PIECE_BYTES,
    );

    const uploads = (await source.readRecord()).listEvents("upload");
    assert.ok(uploads.some((upload) => !upload.isComplete));
    assert.deepEqual(new Set(uploads.map((upload) => upload.concurrentCount)), new Set([1]));
  });

  it("stops uploading at its quota", async (test) => {
    const { source, viewer } = await pairTabs(
      () => startSource(test, { title: "quota", slotCount: 1, uploadQuotaBytes: 1 }),
      () => playTitle(test, { title: "quota", sharing: "download-only" }),
      ({ peerBytes }) => peerBytes > 0,
    );

    const { deliveredBytes } = await viewer.readRecord();
    await viewer.waitFor(
      "pieces",
      (each) => each.deliveredBytes > deliveredBytes + 4 * PIECE_BYTES,
    );
    assert.equal((await source.readRecord()).listEvents("upload").length, 1);
  });

  it("creates no WebRTC connection while sharing is off", async (test) => {
    await startSource(test, { title: "solo" });
    const prepare = () => {
      window.RTCPeerConnection = function () {
        reportError(new Error("RTCPeerConnection was called"));
      };
    };
    const tab = await playTitle(test, { title: "solo", sharing: "off" }, { prepare });

    await tab.waitFor("a list", (record) => record.listEvents("list").length > 0);
    await tab.checkPlayback(locateTitle("solo"));
  });

  it("keeps its peer id and cache across a reload, and refetches damaged pieces", async (test) => {
    const tab = await startSource(test, { title: "solo", slotCount: 0 });
    const [first] = (await tab.readRecord()).listEvents("join");

    await startSowatch(tab, { title: "solo", slotCount: 0 });
    await tab.playWithHls();
    await tab.checkPlayback(locateTitle("solo"));
    const reloaded = await tab.readRecord();
    assert.equal(reloaded.listEvents("join")[0].peerId, first.peerId);
    assert.equal(reloaded.serverBytes, 0);

    await tab.updateStore("pieces", (piece) => ({ ...piece, bytes: piece.bytes.fill(7, 99, 120) }));
    await startSowatch(tab, { title: "solo", slotCount: 0 });
    await tab.playWithHls();
    await tab.checkPlayback(locateTitle("solo"));
    assert.ok((await tab.readRecord()).serverBytes > 0);
  });

  it("keeps its peer id when the page replaces the player", async (test) => {
    const options = { accountUrl: cluster.accountUrl, title: "solo", slotCount: 0 };
    const tab = await playTitle(test, options);
    await tab.playFor(0.5);

    await tab.page.evaluate((each) => {
      window.hls.destroy();
      window.createSowatch(each);
    }, options);

    const { listEvents } = await tab.waitFor("a join", (each) => each.listEvents("join")[1]);
    assert.equal(listEvents("join")[1].peerId, listEvents("join")[0].peerId);
  });

  it("gives a second tab another peer id", async (test) => {
    const first = await playTitle(test, { title: "solo", slotCount: 0 });
    await first.playFor(0.5);
    const context = first.page.browserContext();
    const second = await playTitle(test, { title: "solo", slotCount: 0 }, { context });
    await second.checkPlayback(locateTitle("solo"));

    const readPeerId = async (tab) => (await tab.readRecord()).listEvents("join")[0].peerId;
    assert.notEqual(await readPeerId(first), await readPeerId(second));
  });

  it("uses no list below its stored map version, and plays from the server", async (test) => {
    const tab = await playTitle(test, { title: "solo", slotCount: 0 });
    await tab.waitFor("a list", (record) => record.listEvents("list").length > 0);
    await tab.page.evaluate(() => window.sowatch.close());
    await tab.updateStore("identity", (identity) => ({ ...identity, mapVersion: "99" }));

    await startSowatch(tab, { title: "solo", slotCount: 0 });
    await tab.playWithHls({ startPosition: 80 });
    await tab.waitFor("pieces", ({ pieceCount, seconds }) => pieceCount >= 4 && seconds > 81);

    await tab.checkPlayback(locateTitle("solo"));
    assert.deepEqual((await tab.readRecord()).listEvents("list"), []);
  });

  it("joins again after a sleep, and under a new peer id after an eviction", async (test) => {
    const tab = await playTitle(test, { title: "solo", slotCount: 0 });
    const waitForJoin = async (index) =>
      (await tab.waitFor("a join", (each) => each.listEvents("join")[index])).listEvents("join")[
        index
      ];
    const first = await waitForJoin(0);

    await tab.simulateSleep();
    assert.equal((await waitForJoin(1)).peerId, first.peerId);

    await tab.evictStorage();
    const afterEviction = await waitForJoin(2);
    assert.notEqual(afterEviction.peerId, first.peerId);
    assert.equal(afterEviction.cachedPieceCount, 0);
    await tab.seek(90);
    await tab.checkPlayback(locateTitle("solo"));
  });

  it("stays with a replaced title when it joins again", async (test) => {
    const tab = await playTitle(test, { title: "replaced" });
    await tab.playFor(0.5);
    await cluster.runCommand("publish", locateTitle("solo"), "--name", "replaced", "--replace");
    const readTitleId = async (each, index) =>
      (await each.waitFor("a join", ({ listEvents }) => listEvents("join")[index])).listEvents(
        "join",
      )[index].titleId;
    const firstTitleId = await readTitleId(tab, 0);
    const newcomer = await openTab(test);
    await waitUntil("the replacement", async () => {
      await startSowatch(newcomer, { title: "replaced" });
      return (await readTitleId(newcomer, 0)) !== firstTitleId;
    });

    await tab.evictStorage();

    assert.equal(await readTitleId(tab, 1), firstTitleId);
    await tab.seek(90);
    await tab.checkPlayback(locateTitle("replaced"));
  });

  const prepareByCause = {
    WebRTC: () => delete window.RTCPeerConnection,
    storage: () => Object.defineProperty(window, "indexedDB", { value: undefined }),
  };
  for (const [cause, prepare] of Object.entries(prepareByCause)) {
    it(`loads from the origin without ${cause}, and else from the server`, async (test) => {
      const url = formatOriginUrl("solo");
      const tab = await playTitle(test, { title: "solo", url }, { prepare });
      await tab.checkPlayback(locateTitle("solo"));
      const { state, deliveredBytes, events } = await tab.readRecord();
      assert.deepEqual([state, deliveredBytes, events.length], ["bypassed", 0, 1]);

      await startSowatch(tab, { title: "solo" }, prepare);
      await tab.playWithHls();
      await tab.checkPlayback(locateTitle("solo"));
      assert.ok((await tab.readRecord()).serverBytes > 0);
    });
  }

  it("loads from the origin without the account service, and caches nothing", async (test) => {
    const options = { title: "solo", url: formatOriginUrl("solo") };
    const tab = await playTitle(test, { ...options, accountUrl: `${site.url}/status/503` });

    await tab.checkPlayback(locateTitle("solo"));
    assert.equal((await tab.readRecord()).state, "bypassed");
    assert.equal(await tab.updateStore("pieces", (piece) => piece), 0);
  });

  it("never bypasses a refusal, even without WebRTC", async (test) => {
    const tab = await openTab(test);
    for (const status of [401, 403, 410]) {
      const accountUrl = `${site.url}/status/${status}`;
      const options = { title: "solo", url: formatOriginUrl("refused"), accountUrl };
      await startSowatch(tab, options, prepareByCause.WebRTC);
      await tab.waitFor("the refusal", ({ state }) => state === "refused");
      await tab.playWithHls();

      const { errors } = await tab.waitFor("an error", (record) => record.errors.length > 0);
      assert.deepEqual(errors, [`manifestLoadError ${status}`]);
    }
    assert.ok(!site.requestedPaths.some((path) => path.startsWith("/refused/")));
  });

  it("does not bypass a server's refusal when the next join fails", async (test) => {
    const options = { title: "solo", url: formatOriginUrl("solo"), sharing: "off" };
    const tab = await openTab(test);
    await startSowatch(tab, options);
    await tab.waitFor("the start", ({ state }) => state === "active");
    await tab.page.evaluate(() => {
      window.fetch = async (url) =>
        new Response("", { status: `${url}`.includes("/pieces/") ? 410 : 503 });
    });
    await tab.playWithHls();
    await tab.page.evaluate(
      () =>
        new Promise((resolve) =>
          window.hls.on("hlsError", (_, { response }) => response?.code === 410 && resolve()),
        ),
    );

    await tab.simulateSleep();

    const { state } = await tab.waitFor("the next join", (record) => record.state !== "active");
    assert.equal(state, "refused");
  });

  it("stops a withdrawn title, although it is cached", async (test) => {
    const tab = await playTitle(test, { title: "gone", url: formatOriginUrl("gone") });
    await tab.waitFor("a piece", ({ pieceCount }) => pieceCount > 0);

    await cluster.runCommand("policy", "withdraw-title", "gone");

    await tab.waitFor("the refusal", ({ state }) => state === "refused");
    const { errors } = await tab.waitFor("an error", (record) => record.errors.length > 0);
    assert.match(errors[0], / 410$/);
  });

  it("verifies renditions and byte ranges from an origin, also after a seek", async (test) => {
    const tab = await playTitle(test, { title: "cdn" });
    await tab.playFor(0.5);
    await tab.seek(70);

    await tab.checkPlayback(locateOrigin("cdn"));
    const { originBytes, bypassedRequestCount } = await tab.readRecord();
    assert.ok(originBytes > 0);
    assert.equal(bypassedRequestCount, 0);
  });

  it("does not bypass an origin whose bytes have changed", async (test) => {
    const segmentPath = join(locateOrigin("changed"), "index0.ts");
    await writeFile(segmentPath, (await readFile(segmentPath)).fill(7, 5_000, 5_100));
    const tab = await openTab(test);
    await startSowatch(tab, { title: "changed", url: formatOriginUrl("changed") });
    await tab.waitFor("the start", ({ state }) => state === "active");

    const policy = { maxTimeToFirstByteMs: 60_000, maxLoadTimeMs: 60_000, errorRetry: null };
    await tab.playWithHls({ fragLoadPolicy: { default: policy } });

    const record = await tab.waitFor("an error", ({ errors }) => errors.length > 0);
    assert.ok(record.rejectedTransferCount > 0);
    assert.deepEqual([record.loads, record.bypassedRequestCount], [[], 0]);
  });

  it("plays DASH in Shaka Player from a peer, and from the origin without WebRTC", async (test) => {
    const startShaka = async (options, prepare) => {
      const tab = await openTab(test);
      await startSowatch(tab, { title: "dash", ...options }, prepare);
      await tab.playWithShaka();
      return tab;
    };
    const url = formatOriginUrl("dash", "manifest.mpd");
    const bypassed = await startShaka({ url }, prepareByCause.WebRTC);
    await bypassed.checkPlayback(locateTitle("dash"));
    assert.equal((await bypassed.readRecord()).deliveredBytes, 0);
    await bypassed.page.close();

    const startLeader = async () => {
      const tab = await startShaka();
      await tab.page.$eval("video", (video) => (video.playbackRate = 8));
      await tab.playFor(30);
      return tab;
    };
    const { viewer } = await pairTabs(startLeader, startShaka, hasPeerTransfer("verified"));
    await viewer.checkPlayback(locateTitle("dash"));
  });

  it("plays on the page of cluster up", async (test) => {
    const { page } = await openTab(test);

    await page.goto(`${cluster.pageUrl}?title=solo`, { timeout: 0 });

    await page.waitForFunction(() => document.querySelector("video").currentTime > 0.5, {
      timeout: 120_000,
    });
    assert.match(await page.$eval("table", (table) => table.innerText), /Peer share\s+\d+%/);
  });
});

describe("the loss of web gateways", () => {
  it("moves a viewer to the other one, and then to the direct path", async (test) => {
    const tab = await playTitle(test, { title: "gateway" });
    const waitForGateway = async (index) =>
      (await tab.waitFor("a gateway", (each) => each.listEvents("gateway")[index])).listEvents(
        "gateway",
      )[index];
    const killGateway = async ({ url }) => {
      const config = await readFile(join(cluster.directory, "web-gateway-1.yaml"), "utf8");
      await cluster.signalRole(`web-gateway-${config.includes(new URL(url).host) ? 1 : 2}`, 9);
    };
    await killGateway(await waitForGateway(0));

    await tab.seek(40);
    const { listEvents } = await tab.waitFor("a list over the other gateway", (record) => {
      const [first, ...later] = record.listEvents("gateway");
      const moved = later.find(({ url, isConnected }) => isConnected && url !== first.url);
      return moved && record.listEvents("list").some(({ timeMs }) => timeMs >= moved.timeMs);
    });
    await killGateway(listEvents("gateway").findLast(({ isConnected }) => isConnected));

    await tab.seek(90);
    await tab.playFor(1);
    await tab.checkPlayback(locateTitle("gateway"));
  });
});
