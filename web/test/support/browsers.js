import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer from "puppeteer-core";

const TIMEOUT_MS = 120_000;

// Puppeteer's own handler would close the browsers, and leave this process running.
process.on("SIGTERM", () => process.exit(1));

export function findProgram(name) {
  const paths = process.env.PATH.split(delimiter).map((directory) => join(directory, name));
  const path = paths.find((each) => existsSync(each));
  if (!path) {
    throw new Error(`${name} is not on the PATH`);
  }
  return path;
}

/** Starts a Chromium that resolves no name, so that it contacts only this machine. */
export function launchChromium({ flags = [], ...options } = {}) {
  return puppeteer.launch({
    executablePath: findProgram("chromium"),
    pipe: true,
    timeout: TIMEOUT_MS,
    args: [
      ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
      "--disable-gpu",
      "--no-proxy-server",
      "--autoplay-policy=no-user-gesture-required",
      "--host-resolver-rules=MAP *.com ~NOTFOUND, MAP *.org ~NOTFOUND",
      ...flags,
    ],
    ...options,
  });
}

export function launchFirefox() {
  return puppeteer.launch({
    browser: "firefox",
    executablePath: findProgram("firefox-esr"),
    timeout: TIMEOUT_MS,
    extraPrefsFirefox: {
      "media.autoplay.default": 0,
      "network.proxy.type": 0,
      "network.dns.forceResolve": "127.0.0.1",
      // Firefox has no loopback candidate, and its pairs by mDNS fail at times. See journal/browser.md.
      "media.peerconnection.ice.obfuscate_host_addresses": false,
    },
  });
}

/** Resolves to the first truthy result of `check`. */
export async function waitUntil(description, check, describeState = () => "") {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  for (;;) {
    const result = await check();
    if (result) {
      return result;
    }
    if (performance.now() > deadlineMs) {
      throw new Error(`timed out waiting for ${description} ${await describeState()}`);
    }
    await sleep(100);
  }
}
