import assert from "node:assert/strict";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { launchChromium, waitUntil } from "./support/browsers.js";
import { encodeTitle, runProgram, startCluster } from "./support/cluster.js";

let directory, cluster, chromium, statusUrl, credential;

before(async () => {
  directory = await mkdtemp(join(tmpdir(), "sowatch-pages-test-"));
  const options = "--tracker-count 3 --server-count 1 --shard-count 1";
  [cluster, chromium] = await Promise.all([
    startCluster(join(directory, "cluster"), options),
    launchChromium(),
    encodeTitle(join(directory, "long"), { seconds: 600, kilobitsPerSecond: 400, seed: 1 }),
  ]);
  const [, url, credentialFile] = /Status page: (\S+) .* of (\S+)\)/.exec(cluster.output);
  statusUrl = url;
  credential = (await readFile(credentialFile, "utf8")).trim();
  await cluster.runCommand("publish", join(directory, "long"), "--piece-bytes", "150000");
});

after(async () => {
  await Promise.all([chromium?.close(), cluster?.stop()]);
  await rm(directory, { recursive: true, force: true });
});

async function openPage(test, url) {
  const context = await chromium.createBrowserContext();
  test.after(() => context.close());
  const page = await context.newPage({ type: "window" });
  await page.goto(url, { timeout: 0 });
  return page;
}

const openStatusPage = (test) => openPage(test, `${statusUrl}#${credential}`);
const readText = (page, selector) => page.$eval(selector, (element) => element.innerText);

function waitForText(page, selector, pattern) {
  const read = () => readText(page, selector);
  return waitUntil(`${pattern} in ${selector}`, async () => pattern.test(await read()), read);
}

async function playTitle(test, title) {
  const page = await openPage(test, `${cluster.pageUrl}?title=${title}`);
  await waitUntil(
    "playback",
    () => page.$eval("video", (video) => video.currentTime > 0.5),
    () => readText(page, "#status"),
  );
  return page;
}

// The cases share one cluster, and the later ones kill its processes.
describe("the pages of `cluster up`", () => {
  it("count each of a few viewers in every sample", async (test) => {
    await Promise.all([1, 2, 3].map(() => playTitle(test, "long")));
    const page = await openStatusPage(test);
    await waitForText(page, "#figures", /^Viewers\s+3\s/);

    for (let i = 0; i < 4; i++) {
      const response = await page.waitForResponse(`${statusUrl}v1/status`);
      const status = await response.json();
      assert.deepEqual(
        status.hot_titles.map((title) => [title.name, title.viewer_count]),
        [["long", 3]],
      );
      assert.match(await readText(page, "#figures"), /^Viewers\s+3\s/);
    }
  });

  it("play the title of the printed commands", async (test) => {
    const commands = cluster.output.split("\n").filter((line) => /^ {2}(?!.* watch )/.test(line));

    await runProgram("bash", ["-ec", commands.join("\n")], { cwd: directory });

    await playTitle(test, "movie");
  });

  it("report the bytes and the start of a page whose title is withdrawn", async (test) => {
    const title = join(directory, "withdrawn");
    await encodeTitle(title, { seconds: 40, kilobitsPerSecond: 400, seed: 2 });
    await cluster.runCommand("publish", title, "--piece-bytes", "150000");
    const player = await playTitle(test, "withdrawn");
    await waitUntil("the whole title", () =>
      player.$eval("video", (video) => video.buffered.end(0) > video.duration - 1),
    );

    await cluster.runCommand("policy", "withdraw-title", "withdrawn");

    await waitForText(player, "#status", /withdrawn/);
    const megabytes = /origins\s+([\d.]+) MB/.exec(await readText(player, "table"))[1];
    let row;
    await waitUntil(
      `${megabytes} MB in the report`,
      async () => {
        const response = await fetch(`${statusUrl}v1/reports/savings?by=title`, {
          headers: { Authorization: `Bearer ${credential}` },
        });
        row = (await response.json()).rows.find(({ name }) => name === "withdrawn");
        return Math.abs(row?.server_bytes / 1e6 - megabytes) < 0.06;
      },
      () => JSON.stringify(row),
    );
    assert.deepEqual([row.startup_count, row.stall_count], [1, 0]);
  });

  it("name an unknown title and a wrong credential", async (test) => {
    const player = await openPage(test, `${cluster.pageUrl}?title=absent`);
    await waitForText(player, "#status", /absent/);
    const page = await openPage(test, `${statusUrl}#wrong`);
    await waitForText(page, "#error", /refused the credential/);
  });

  it("show no report under other options than its own", async (test) => {
    const page = await openStatusPage(test);
    await waitForText(page, "#report", /\(total\)/);
    await page.setRequestInterception(true);
    const heldRequests = [];
    page.on("request", (request) =>
      request.url().includes("savings") ? heldRequests.push(request) : request.continue(),
    );

    await page.select("#report-by", "title");

    assert.equal(await readText(page, "#report"), "");
    assert.match(await readText(page, "#report-warnings"), /Loading/);
    await (await waitUntil("the request", () => heldRequests.pop())).continue();
    await waitForText(page, "#report", /\(total\)/);

    await page.type("#report-end", "01012026");

    await waitForText(page, "#report-warnings", /the end is incomplete/);
    assert.doesNotMatch(await readText(page, "#report"), /total/);
  });

  it("show a report that takes longer than the interval of its refreshes", async (test) => {
    const page = await openStatusPage(test);
    await waitForText(page, "#report", /\(total\)/);
    await page.setRequestInterception(true);
    const heldRequests = [];
    page.on("request", (request) =>
      request.url().includes("savings") ? heldRequests.push(request) : request.continue(),
    );
    await page.select("#report-by", "title");
    await waitUntil("the request", () => heldRequests.length > 0);

    await page.evaluate(() => {
      const readTime = Date.now;
      Date.now = () => readTime() + 61_000;
    });
    await page.waitForResponse(`${statusUrl}v1/status`);
    await page.waitForResponse(`${statusUrl}v1/status`);

    assert.equal(heldRequests.length, 1);
    await heldRequests[0].continue();
    await waitForText(page, "#report", /\(total\)/);
  });

  it("break no word at a phone's width", async (test) => {
    const page = await openStatusPage(test);
    await page.setViewport({ width: 360, height: 640 });
    await waitForText(page, "#nodes", /ready/);

    const lineCounts = await page.$$eval("#nodes td", (cells) =>
      cells
        .filter((cell) => /^[\w.:]+$/.test(cell.textContent))
        .map((cell) => {
          const range = document.createRange();
          range.selectNodeContents(cell);
          return new Set([...range.getClientRects()].map((rectangle) => rectangle.top)).size;
        }),
    );

    assert.deepEqual(new Set(lineCounts), new Set([1]));
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  });

  it("show the loss of trackers, of their quorum and of the page's own tracker", async (test) => {
    const page = await openStatusPage(test);
    await cluster.signalRole("tracker-3/tracker", 9);
    await waitForText(page, "#groups", /3 unreachable, non-voting/);

    await cluster.signalRole("tracker-2/tracker", 9);
    await playTitle(test, "long");
    await waitUntil("a share of refusals for no other reason", async () => {
      const text = await readText(page, "#content");
      return /no quorum/.test(text) && /Refused\s+[1-9]/.test(text);
    });

    await cluster.signalRole("tracker-1/tracker", 9);
    await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
    await waitForText(page, "#error", /tracker, at \S+, cannot be reached. The figures below/);
    assert.equal(await readText(page, "#cluster"), "");
    assert.ok(await (await page.$("#error")).isIntersectingViewport());
  });

  it("say that playback waits once the servers are gone", async (test) => {
    const page = await playTitle(test, "long");
    await cluster.signalRole("server-1", 9);

    await page.$eval("video", (video) => (video.playbackRate = 16));

    await waitForText(page, "#status", /playback waits for data/);
  });
});
