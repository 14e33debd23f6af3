import { mkdir, mkdtemp, readdir, rm } from "node:fs/promises";
import { availableParallelism, tmpdir } from "node:os";
import { join } from "node:path";
import { launchChromium } from "./browsers.js";
import { ROOT, startCluster } from "./cluster.js";
import { startSite } from "./site.js";
import { Tab } from "./tab.js";

/** A segment of 500 kbit/s has 250 kB, so it spans two or three pieces. */
export const PIECE_BYTES = 150_000;

export const TEST_CONCURRENCY = Math.min(8, Math.max(2, availableParallelism()));

/** A cluster, a Chromium, and a site with the page and the titles. Its methods are bound. */
export class Testbed {
  /** `encodeTitles` runs while the cluster starts, and returns a list of promises. */
  start = async (encodeTitles) => {
    this.directory = await mkdtemp(join(tmpdir(), "sowatch-web-test-"));
    const options = "--tracker-count 1 --server-count 1 --shard-count 2";
    [this.cluster] = await Promise.all([
      startCluster(join(this.directory, "cluster"), options),
      ...encodeTitles(),
    ]);
    const directoriesByName = {
      support: join(ROOT, "web/test/support"),
      dist: join(ROOT, "web/dist"),
      modules: join(ROOT, "web/node_modules"),
    };
    for (const parent of [this.locateTitle(""), this.locateOrigin("")]) {
      await mkdir(parent, { recursive: true });
      for (const name of await readdir(parent)) {
        directoriesByName[name] = join(parent, name);
      }
    }
    this.site = await startSite(directoriesByName);
    this.chromium = await launchChromium();
  };

  stop = async () => {
    await Promise.all([this.chromium?.close(), this.cluster?.stop()]);
    this.site?.stop();
    await rm(this.directory, { recursive: true, force: true });
  };

  /** Returns the directory of a title that stays on the site. */
  locateOrigin = (title) => {
    return join(this.directory, "origins", title);
  };

  /** Returns the directory of a title that is published to the server. */
  locateTitle = (title) => {
    return join(this.directory, "titles", title);
  };

  formatOriginUrl = (title, file = "index.m3u8") => {
    return `${this.site.url}/${title}/${file}`;
  };

  publish = (...parameters) => {
    return this.cluster.runCommand("publish", "--piece-bytes", `${PIECE_BYTES}`, ...parameters);
  };

  /** Opens a window with storage of its own, or else in `context`. It closes with the test. */
  openTab = async (test, context) => {
    const ownContext = context ? undefined : await this.chromium.createBrowserContext();
    const page = await (context ?? ownContext).newPage({ type: "window" });
    test.after(() => ownContext?.close());
    return new Tab(page);
  };

  startSowatch = (tab, options, prepare) => {
    const allOptions = { accountUrl: this.cluster.accountUrl, ...options };
    return tab.startSowatch(`${this.site.url}/support/player.html`, allOptions, prepare);
  };

  playTitle = async (test, options, { context, prepare, hlsOptions } = {}) => {
    const tab = await this.openTab(test, context);
    await this.startSowatch(tab, options, prepare);
    await tab.playWithHls(hlsOptions);
    return tab;
  };
}
