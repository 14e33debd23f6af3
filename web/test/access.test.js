import assert from "node:assert/strict";
import { after, before, describe, it } from "node:test";
import { AccountProxy, blockGateways } from "./support/account-proxy.js";
import { waitUntil } from "./support/browsers.js";
import { encodeTitle } from "./support/cluster.js";
import { TEST_CONCURRENCY, Testbed } from "./support/testbed.js";

const testbed = new Testbed();
const { locateTitle, formatOriginUrl, publish, openTab, startSowatch, playTitle } = testbed;

const STALE_HEADERS = { "Sowatch-Stale": "true" };
const LOGIN_REJECTION = { status: 401, json: { code: "login_rejected" } };

/** A credential lasts an hour, and is renewed after a third of that. */
const RENEWAL_SECONDS = 1_210;

/** The longest time without a confirmation before a page asks the servers. */
const PROBE_SECONDS = 50;

before(async () => {
  const settings = { seconds: 20, kilobitsPerSecond: 200 };
  await testbed.start(() => [
    ...["film", "undone", "server-only", "deleted", "barrier"].map((title, seed) =>
      encodeTitle(locateTitle(title), { ...settings, seed }),
    ),
    encodeTitle(testbed.locateOrigin("stale"), { ...settings, seed: 10 }),
  ]);
  await Promise.all([
    publish("--each", locateTitle("")),
    publish(formatOriginUrl("stale"), "--name", "stale"),
  ]);
  await testbed.cluster.runCommand("policy", "withdraw-title", "undone");
  await testbed.cluster.runCommand("policy", "withdraw-title", "undone", "--undo");
  await testbed.cluster.runCommand("title", "delete", "deleted");
  // Neither of those two waits for the followers, which confirm a withdrawal with all earlier writes.
  await testbed.cluster.runCommand("policy", "withdraw-title", "barrier", "--wait", "120");
});

after(testbed.stop);

async function playThroughProxy(test, title, prepare) {
  const account = new AccountProxy(testbed);
  const options = { title, accountUrl: account.url, sharing: "off" };
  const tab = await playTitle(test, options, { prepare });
  await tab.playFor(0.5);
  return { account, tab, options };
}

describe("the grant", { concurrency: TEST_CONCURRENCY }, () => {
  it("is not refused by a 410 in the browser's cache", async (test) => {
    const account = new AccountProxy(testbed);
    const options = { title: "film", accountUrl: account.url };
    account.findAnswer = (resource) => (resource === "descriptor" ? { status: 410 } : undefined);
    const tab = await openTab(test);
    await startSowatch(tab, options);
    await tab.waitForState("refused");

    account.findAnswer = () => undefined;
    await startSowatch(tab, options);

    const { state } = await tab.waitFor("the start", (record) => record.state !== "starting");
    assert.equal(state, "active");
  });

  for (const failure of [LOGIN_REJECTION, { status: 429 }, { status: 503 }]) {
    it(`ends at a withdrawal while credentials get ${failure.status}`, async (test) => {
      const { account, tab } = await playThroughProxy(test, "film", blockGateways);
      account.findAnswer = (resource) =>
        ({ credentials: failure, descriptor: { status: 410 } })[resource];

      await tab.advanceClocks(RENEWAL_SECONDS);

      await tab.waitForState("refused");
    });
  }

  const answersByCause = {
    "a rejected login": LOGIN_REJECTION,
    "a stale service's 401": { status: 401, headers: STALE_HEADERS },
    "a stale service's 410 that a server contradicts": { status: 410, headers: STALE_HEADERS },
  };
  for (const [cause, answer] of Object.entries(answersByCause)) {
    it(`outlasts ${cause}`, async (test) => {
      const { account, tab } = await playThroughProxy(test, "undone", blockGateways);
      const earlierCount = account.countRequests("descriptor");
      account.findAnswer = (resource) => (resource === "descriptor" ? answer : undefined);

      await tab.advanceClocks(RENEWAL_SECONDS);

      const { listEvents } = await tab.waitFor(
        "another attempt",
        ({ state }) =>
          state !== "active" || account.countRequests("descriptor") >= earlierCount + 2,
      );
      assert.deepEqual(
        listEvents("state").map(({ state }) => state),
        ["active"],
      );
    });
  }

  it("of a stale service does not end a tracker's refusal, even on a new page", async (test) => {
    const { account, tab, options } = await playThroughProxy(test, "stale");
    account.findAnswer = (resource) =>
      ["descriptor", "manifest"].includes(resource)
        ? { ...account.answersByResource[resource], headers: STALE_HEADERS }
        : undefined;
    await testbed.cluster.runCommand("policy", "withdraw-title", "stale");
    await tab.waitForState("refused");
    const retryUntil = (description, isMet) =>
      waitUntil(description, async () => {
        await tab.page.evaluate(() => window.hls.loadSource(window.sowatch.url));
        return isMet(await tab.readRecord());
      });
    const listStates = async () =>
      (await tab.readRecord()).listEvents("state").map(({ state }) => state);

    const earlierCount = account.countRequests("descriptor");
    await retryUntil("two grants", () => account.countRequests("descriptor") >= earlierCount + 2);
    assert.deepEqual(await listStates(), ["active", "refused"]);

    await startSowatch(tab, options);
    await tab.waitForState("refused");
    assert.deepEqual(await listStates(), ["refused"]);

    await testbed.cluster.runCommand("policy", "withdraw-title", "stale", "--undo");
    account.findAnswer = () => undefined;
    await tab.playWithHls();
    await retryUntil("the undo", ({ state }) => state === "active");
  });

  it("waits for a first token that takes longer than a later one may", async (test) => {
    const account = new AccountProxy(testbed);
    const tab = await openTab(test);
    await startSowatch(tab, { title: "film" });

    await tab.page.evaluate((accountUrl) => {
      window.sowatch.close();
      const getToken = () =>
        new Promise((resolve) => setTimeout(resolve, 6_000)).then(() => (window.token = "token"));
      window.createSowatch({ accountUrl, title: "film", getToken });
    }, account.url);

    await waitUntil("a request for a credential", () => account.countRequests("credentials") > 0);
    assert.equal(await tab.page.evaluate(() => window.token), "token");
  });

  it("ends at the 410 of a server, if nothing else is reachable", async (test) => {
    const { account, tab } = await playThroughProxy(test, "server-only", blockGateways);
    account.findAnswer = () => ({ status: 503 });
    await testbed.cluster.runCommand("policy", "withdraw-title", "server-only");

    await tab.advanceClocks(PROBE_SECONDS);

    await tab.waitForState("refused");
  });

  // An expected failure: see journal/bugs/deleted-title-bypass.md.
  it("is still bypassed for a deleted title if the service has never answered", async (test) => {
    const account = new AccountProxy(testbed);
    account.findAnswer = () => ({ status: 503 });
    const options = { title: "deleted", url: formatOriginUrl("deleted"), accountUrl: account.url };
    const tab = await playTitle(test, options);

    const { errors, loads } = await tab.playFor(0.5);

    assert.deepEqual(errors, [], "deleted-title-bypass is fixed");
    assert.notEqual(loads.length, 0);
  });

  it("is refused for a deleted title, also when the service then fails", async (test) => {
    const account = new AccountProxy(testbed);
    const options = { title: "deleted", url: formatOriginUrl("deleted"), accountUrl: account.url };
    const tab = await openTab(test);

    for (const answer of [undefined, { status: 503 }]) {
      account.findAnswer = () => answer;
      await startSowatch(tab, options);
      const { state } = await tab.waitFor("the start", (record) => record.state !== "starting");
      assert.equal(state, "refused");
      await tab.playWithHls();
      assert.deepEqual((await tab.playFor(0.5)).errors, ["manifestLoadError 410"]);
    }
  });
});
