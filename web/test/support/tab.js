import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { waitUntil } from "./browsers.js";

/** A window with player.html. */
export class Tab {
  constructor(page) {
    this.page = page;
  }

  /** `prepare` runs in the page before Sowatch starts. */
  async startSowatch(pageUrl, options, prepare = () => {}) {
    await this.page.goto(pageUrl, { timeout: 0 });
    await this.page.evaluate(prepare);
    await this.page.evaluate((each) => window.createSowatch(each), options);
  }

  playWithHls(hlsOptions = {}) {
    return this.page.evaluate((each) => window.playWithHls(each), hlsOptions);
  }

  playWithShaka(configuration = {}) {
    return this.page.evaluate((each) => window.playWithShaka(each), configuration);
  }

  seek(seconds) {
    return this.page.$eval("video", (video, each) => (video.currentTime = each), seconds);
  }

  /** Advances the date but not the monotonic clock, which ends the session. */
  simulateSleep() {
    return this.page.evaluate(() => {
      const { now } = Date;
      Date.now = () => now() + 600_000;
    });
  }

  /** Advances both clocks, in steps that the package does not take for a suspension. */
  advanceClocks(seconds) {
    return this.page.evaluate((each) => window.advanceClocks(each), seconds);
  }

  waitForState(state) {
    return this.waitFor(`the state ${state}`, (record) => record.state === state);
  }

  async evictStorage() {
    const { origin } = new URL(this.page.url());
    const devTools = await this.page.createCDPSession();
    await devTools.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
  }

  async readRecord() {
    const record = await this.page.evaluate(() => window.readRecord());
    return { ...record, listEvents: (type) => record.events.filter((each) => each.type === type) };
  }

  /** Resolves to the first record that `isMet` accepts. */
  waitFor(description, isMet) {
    return waitUntil(
      description,
      async () => {
        const record = await this.readRecord();
        return isMet(record) && record;
      },
      async () => JSON.stringify({ ...(await this.readRecord()), loads: undefined }),
    );
  }

  async playFor(seconds) {
    const endSeconds = (await this.readRecord()).seconds + seconds;
    return this.waitFor(
      `playback to ${endSeconds} s`,
      (record) => record.seconds >= endSeconds || record.errors.length > 0,
    );
  }

  /** Checks that the page had no error, and that the player got only the bytes in `directory`. */
  async checkPlayback(directory) {
    const { loads, errors } = await this.playFor(0.5);
    assert.deepEqual(errors, []);
    assert.notEqual(loads.length, 0);
    for (const { url, start = 0, byteLength, digest } of loads) {
      const file = await readFile(join(directory, new URL(url).pathname.split("/").pop()));
      const expected = createHash("sha256").update(file.subarray(start, start + byteLength));
      assert.equal(digest, expected.digest("base64"), url);
    }
  }

  /** Calls `change` in the page with each value of an object store, and stores what it returns. */
  updateStore(storeName, change) {
    return this.page.evaluate(`window.updateStore("${storeName}", ${change})`);
  }
}
