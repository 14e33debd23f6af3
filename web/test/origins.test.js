import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { AccountProxy } from "./support/account-proxy.js";
import { launchFirefox, waitUntil } from "./support/browsers.js";
import { encodeTitle } from "./support/cluster.js";
import { startSite } from "./support/site.js";
import { TEST_CONCURRENCY, Testbed } from "./support/testbed.js";

const testbed = new Testbed();
const { locateOrigin, formatOriginUrl, publish, openTab, startSowatch } = testbed;

const FAULTY_SEGMENT = "index1.ts";
const RENEWAL_SECONDS = 1_210;
const HLS_OPTIONS = {
  fragLoadPolicy: {
    default: { maxTimeToFirstByteMs: 600_000, maxLoadTimeMs: 600_000, errorRetry: null },
  },
};

/** Each is given the response to a request for `FAULTY_SEGMENT`. */
const FAULTS_BY_TITLE = {
  missing: (response) => response.writeHead(404).end(),
  silent: () => {},
  trickling: (response, request) => {
    response.writeHead(request.headers.range ? 206 : 200);
    const timer = setInterval(() => response.write("x"), 1_000);
    response.on("close", () => clearInterval(timer));
  },
};

const TITLES = [
  ...Object.keys(FAULTS_BY_TITLE),
  "fallback",
  "cached",
  "refusing",
  "signed",
  "moved",
  "private",
];

/** Other sites with the title "moved". The first is allowed by its address, or for "private" by a name. */
let allowedSite, forbiddenSite;

before(async () => {
  const settings = { seconds: 120, kilobitsPerSecond: 200 };
  await testbed.start(() =>
    TITLES.map((title, seed) => encodeTitle(locateOrigin(title), { ...settings, seed })),
  );
  allowedSite = await startSite({ moved: locateOrigin("moved") });
  forbiddenSite = await startSite({ moved: locateOrigin("moved") });
  const { host, port } = new URL(allowedSite.url);
  const selectHost = (title) => (title === "private" ? `cdn.example:${port}` : host);
  await Promise.all(
    TITLES.map((title) =>
      publish(formatOriginUrl(title), "--name", title, "--allow-host", selectHost(title)),
    ),
  );
});

after(async () => {
  allowedSite?.stop();
  forbiddenSite?.stop();
  await testbed.stop();
});

/** `handleRequest` answers the requests whose URL contains `text`. Without it, the origin is intact. */
function setFault(title, text, handleRequest) {
  testbed.site.handlersByName[title] = (request, response) =>
    handleRequest && request.url.includes(text) && (handleRequest(response, request), true);
}

/** Returns the URL of an intact copy of `title`. */
function addSecondCdn(title) {
  testbed.site.directoriesByName[`second-${title}`] = locateOrigin(title);
  return formatOriginUrl(`second-${title}`);
}

async function openTitle(test, options, context) {
  const tab = await openTab(test, context);
  await startSowatch(tab, { sharing: "off", ...options });
  await tab.waitForState("active");
  return tab;
}

function waitForLoadError(tab) {
  return tab.waitFor("an error", ({ loadErrors }) => loadErrors.length > 0);
}

describe("an origin", { concurrency: TEST_CONCURRENCY }, () => {
  for (const [title, handleRequest] of Object.entries(FAULTS_BY_TITLE)) {
    it(`with a ${title} segment causes an error`, async (test) => {
      setFault(title, FAULTY_SEGMENT, handleRequest);
      const account = new AccountProxy(testbed);
      const tab = await openTitle(test, { title, accountUrl: account.url });

      await tab.playWithHls(HLS_OPTIONS);

      const { loadErrors } = await waitForLoadError(tab);
      if (title === "missing") {
        assert.match(loadErrors[0], /the origin answered 404/);
        await waitUntil("the report", () => account.countRequests("check") > 0);
      }
    });
  }

  it("with a missing segment is left for url", async (test) => {
    setFault("fallback", FAULTY_SEGMENT, FAULTS_BY_TITLE.missing);
    const tab = await openTitle(test, { title: "fallback", url: addSecondCdn("fallback") });

    await tab.playWithHls(HLS_OPTIONS);

    await tab.waitFor("the segment", ({ loads }) =>
      loads.some(({ url }) => url.endsWith(FAULTY_SEGMENT)),
    );
    await tab.checkPlayback(locateOrigin("fallback"));
  });

  it("is asked again for a corrupt response that the browser has stored", async (test) => {
    const corrupt = (await readFile(join(locateOrigin("cached"), "index0.ts"))).fill(
      7,
      5_000,
      5_100,
    );
    setFault("cached", "index0.ts", (response, request) => {
      const [, first, last] = /(\d+)-(\d+)/.exec(request.headers.range ?? "") ?? [];
      response.writeHead(first ? 206 : 200, {
        "Cache-Control": "max-age=86400",
        ETag: '"a"',
        "Content-Length": first ? last - first + 1 : corrupt.length,
        ...(first && { "Content-Range": `bytes ${first}-${last}/${corrupt.length}` }),
      });
      response.end(first ? corrupt.subarray(Number(first), Number(last) + 1) : corrupt);
    });
    const tab = await openTitle(test, { title: "cached" });
    await tab.page.evaluate(
      async (url) => (await fetch(url)).text(),
      formatOriginUrl("cached", "index0.ts"),
    );
    setFault("cached");

    await tab.playWithHls(HLS_OPTIONS);

    await tab.checkPlayback(locateOrigin("cached"));
    assert.ok((await tab.readRecord()).rejectedTransferCount > 0);
  });

  it("is left for url in an outage after its refusal has ended", async (test) => {
    setFault("refusing", ".ts", (response) => response.writeHead(403).end());
    const tab = await openTitle(test, { title: "refusing", url: addSecondCdn("refusing") });
    await tab.playWithHls(HLS_OPTIONS);
    const refused = await waitForLoadError(tab);
    assert.match(refused.loadErrors[0], /403/);
    assert.equal(refused.bypassedRequestCount, 0);
    setFault("refusing");
    await tab.page.evaluate(() => window.hls.loadSource(window.sowatch.url));
    await tab.waitFor("playback", ({ seconds }) => seconds > 0.5);

    setFault("refusing", ".ts", (response) => response.writeHead(502).end());
    await tab.seek(110);

    await tab.waitForState("bypassed");
  });

  it("may redirect only to the title's hosts", async (test) => {
    const firefox = await launchFirefox();
    test.after(() => firefox.close());
    const redirectTo = ({ url }) =>
      setFault("moved", ".ts", (response, request) =>
        response.writeHead(302, { Location: url + request.url }).end(),
      );

    for (const context of [undefined, firefox]) {
      redirectTo(allowedSite);
      const tab = await openTitle(test, { title: "moved" }, context);
      await tab.playWithHls(HLS_OPTIONS);
      await tab.checkPlayback(locateOrigin("moved"));

      redirectTo(forbiddenSite);
      await tab.seek(110);

      await tab.waitFor(
        "a failure or a redirected request",
        ({ listEvents }) =>
          forbiddenSite.requestedPaths.length > 0 ||
          listEvents("transfer").some(({ outcome }) => outcome === "failed"),
      );
      assert.deepEqual(forbiddenSite.requestedPaths, []);
      await tab.page.close();
    }
  });

  // An expected failure: see journal/bugs/browser-redirects.md.
  it("still redirects to an allowed name that has a private address", async (test) => {
    // It resolves every name to 127.0.0.1.
    const firefox = await launchFirefox();
    test.after(() => firefox.close());
    const target = `http://cdn.example:${new URL(allowedSite.url).port}/private/`;
    setFault("private", ".ts", (response) => response.writeHead(302, { Location: target }).end());
    const tab = await openTitle(test, { title: "private" }, firefox);

    await tab.playWithHls(HLS_OPTIONS);

    await tab.waitFor("a failure", ({ listEvents }) =>
      listEvents("transfer").some(({ outcome }) => outcome === "failed"),
    );
    assert.ok(allowedSite.requestedPaths.includes("/private/"), "browser-redirects is fixed");
  });

  it("gets the earlier signatures while no others arrive", async (test) => {
    const account = new AccountProxy(testbed);
    let tag = "first";
    account.changeDescriptor = (descriptor) => ({
      ...descriptor,
      origins: { ...descriptor.origins, signature_tag: tag },
    });
    const files = Array.from({ length: 30 }, (_, index) => ({
      path: `index${index}.ts`,
      queries: ["signature=first"],
    }));
    account.findAnswer = (resource) =>
      resource === "files"
        ? tag === "first"
          ? { status: 200, json: { files } }
          : new Promise(() => {})
        : undefined;
    testbed.site.handlersByName.signed = (request, response) =>
      !request.url.endsWith("?signature=first") && response.writeHead(403).end();
    const tab = await openTitle(test, { title: "signed", accountUrl: account.url });
    await tab.playWithHls(HLS_OPTIONS);
    await tab.playFor(0.5);

    // A read that waits while the clocks advance would time out.
    await tab.page.evaluate(() => window.hls.stopLoad());
    tag = "second";
    const earlierCount = account.countRequests("descriptor");
    await tab.advanceClocks(RENEWAL_SECONDS);
    await waitUntil("the renewal", () => account.countRequests("descriptor") > earlierCount);
    await tab.seek(110);
    await tab.page.evaluate(() => window.hls.startLoad(110));

    await tab.checkPlayback(locateOrigin("signed"));
  });
});
