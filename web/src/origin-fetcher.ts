import type { Descriptor } from "./account.js";
import { addAbortListener } from "./timers.js";

type OriginAccess = NonNullable<Descriptor["origins"]>;

/**
 * Sends requests to origins, and follows redirects only to the title's hosts. A script cannot read
 * a redirect's target, so a frame whose Content Security Policy lists those hosts follows it.
 */
export class OriginFetcher {
  private readonly redirectingOrigins = new Set<string>();
  private readonly framesByPolicy = new Map<string, HTMLIFrameElement>();

  constructor(private readonly lifetime: AbortSignal) {}

  async fetchFile(url: URL, request: RequestInit, access: OriginAccess): Promise<Response> {
    if (!this.redirectingOrigins.has(url.origin)) {
      const response = await fetch(url, { ...request, redirect: "manual" });
      if (response.type !== "opaqueredirect") {
        return response;
      }
      this.redirectingOrigins.add(url.origin);
    }
    // A source with `http:` also matches `https:`, but not the reverse.
    const hosts = [...access.urls.map((each) => new URL(each).host), ...access.allowed_hosts];
    const policy = `connect-src ${hosts.map((host) => `${url.protocol}//${host}`).join(" ")}`;
    return this.openFrame(policy).fetch(url.href, { ...request, referrer: location.href });
  }

  private openFrame(policy: string): Window {
    const existing = this.framesByPolicy.get(policy)?.contentWindow;
    if (existing) {
      return existing;
    }
    const frame = document.head.appendChild(document.createElement("iframe"));
    const frameWindow = frame.contentWindow as Window;
    const attributes = { httpEquiv: "Content-Security-Policy", content: policy };
    frameWindow.document.head.append(Object.assign(document.createElement("meta"), attributes));
    this.framesByPolicy.set(policy, frame);
    addAbortListener(this.lifetime, () => frame.remove());
    return frameWindow;
  }
}
