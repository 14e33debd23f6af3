import { AccountClient, type Descriptor, type WebSettings } from "./account.js";
import type { Bytes } from "./bytes.js";
import { convertError, SowatchError } from "./errors.js";
import { Recorder, type Diagnostics, type State } from "./events.js";
import { Grant } from "./grant.js";
import type { TitleFile } from "./manifest.js";
import type { Settings, SharingMode } from "./options.js";
import { Profile } from "./profile.js";
import type { ReadRequest } from "./reader.js";
import { Session } from "./session.js";
import { addAbortListener, limitWait } from "./timers.js";
import { hasWebRtc } from "./webrtc.js";

/** The URL of a title without an origin. The name is reserved, and never resolves. */
const PLACEHOLDER_URL = "https://sowatch.invalid/";

/** The player waits this long for a start before it loads from the origin. */
const START_TIMEOUT_MS = 3_000;

/** How long the player stays with the origin before Sowatch is tried again. */
const BYPASS_MS = 20_000;

const RETRY_DELAY_MS = 1_000;

export interface LoadedFile {
  bytes: Bytes;
  /** The URL against which the file's references are resolved. */
  url: string;
}

/** Opens a session whenever there is none, and decides which requests bypass it. */
export class Viewer {
  readonly recorder = new Recorder();
  readonly url: string;
  state: State = "starting";

  private readonly account: AccountClient;
  private lifetime: AbortController | undefined;
  private opening = Promise.resolve();
  private opened: { session: Session; grant: Grant } | undefined;
  private failure: SowatchError | undefined;
  private startDeadlineMs = 0;
  private retryMs = 0;
  private bypassEndMs = 0;

  /** Lasts until the account service grants the title again, so that no outage bypasses it. */
  private refusal: SowatchError | undefined;

  /** The player keeps its playlists across sessions, so each must open the first one's content. */
  private firstDescriptor: Descriptor | undefined;

  constructor(private readonly settings: Settings) {
    this.url = settings.url ?? PLACEHOLDER_URL;
    this.account = new AccountClient(settings);
    addEventListener("pagehide", this.interruptSession);
    addEventListener("pageshow", this.startSession);
    this.startSession();
    if (settings.url !== undefined) {
      preconnect(settings.url);
    }
  }

  /** Resolves to undefined if the player is to load `url` by itself. */
  async loadFile(url: string, request: ReadRequest): Promise<LoadedFile | undefined> {
    for (;;) {
      request.signal.throwIfAborted();
      try {
        const file = await this.loadFromSession(url, request);
        this.recorder.statistics.deliveredBytes += file?.bytes.length ?? 0;
        this.recorder.statistics.bypassedRequestCount += Number(!file);
        return file;
      } catch (thrown) {
        request.signal.throwIfAborted();
        const error = convertError(thrown);
        // A server's or an origin's refusal leaves the session open, and must outlast it.
        this.refusal = error.code === "refused" ? error : this.refusal;
        if (error.code === "unavailable" && this.settings.url !== undefined && !this.refusal) {
          this.bypassEndMs = this.opened ? performance.now() + BYPASS_MS : 0;
          this.setState("bypassed", error);
          this.recorder.statistics.bypassedRequestCount++;
          return undefined;
        }
        if (error.code !== "interrupted" || this.state === "closed") {
          throw error;
        }
      }
    }
  }

  getDiagnostics(): Diagnostics | undefined {
    return this.opened?.session.getDiagnostics();
  }

  setSharing(mode: SharingMode): void {
    this.settings.sharing = mode;
    this.opened?.session.updateSharing();
  }

  close(): void {
    removeEventListener("pagehide", this.interruptSession);
    removeEventListener("pageshow", this.startSession);
    this.setState("closed");
    this.interruptSession();
  }

  private async loadFromSession(
    url: string,
    request: ReadRequest,
  ): Promise<LoadedFile | undefined> {
    this.opened?.grant.checkValidity();
    this.startSession();
    if (!this.opened) {
      const canBypass = this.settings.url !== undefined && !this.refusal;
      const timeoutMs = Math.max(0, this.startDeadlineMs - performance.now());
      await (canBypass ? limitWait(this.opening, timeoutMs) : this.opening);
    }
    if (this.state === "closed") {
      throw new SowatchError("interrupted", "the viewer is closed");
    }
    if (!this.opened) {
      const timeout = `the start has taken more than ${START_TIMEOUT_MS} ms`;
      throw this.refusal ?? this.failure ?? new SowatchError("unavailable", timeout);
    }
    const { session, grant } = this.opened;
    const file = this.findFile(session, grant, url);
    if (!file || performance.now() < this.bypassEndMs) {
      return undefined;
    }
    const bytes = await session.reader.readFile(file, request);
    if (!grant.checkValidity()) {
      throw new SowatchError("interrupted", "the session has ended during the read");
    }
    if (file.tailLength > 0) {
      this.setState("active");
    }
    return { bytes, url: url === PLACEHOLDER_URL ? url + encodeURI(file.path) : url };
  }

  /** Returns undefined for a URL outside the title, such as that of a key server. */
  private findFile({ manifest }: Session, grant: Grant, url: string): TitleFile | undefined {
    const { origin, pathname } = new URL(url);
    for (const entryUrl of [this.url, ...(grant.descriptor.origins?.urls ?? [])]) {
      const directory = new URL(".", entryUrl);
      if (origin === directory.origin && pathname.startsWith(directory.pathname)) {
        const file = manifest.findFile(decodePath(pathname.slice(directory.pathname.length)));
        if (file) {
          return file;
        }
      }
    }
    if (url === this.url) {
      return manifest.files[0];
    }
    if (url.startsWith(PLACEHOLDER_URL)) {
      throw new SowatchError("not_found", `the title has no file ${pathname.slice(1)}`, 404);
    }
    return undefined;
  }

  private readonly interruptSession = (): void => {
    this.lifetime?.abort(new SowatchError("interrupted", "the page has been left"));
  };

  private readonly startSession = (): void => {
    if (this.lifetime || this.state === "closed" || performance.now() < this.retryMs) {
      return;
    }
    const lifetime = new AbortController();
    this.lifetime = lifetime;
    this.failure = undefined;
    this.startDeadlineMs = performance.now() + (this.state === "bypassed" ? 0 : START_TIMEOUT_MS);
    addAbortListener(lifetime.signal, () => this.onEnded(convertError(lifetime.signal.reason)));
    this.opening = this.openSession(lifetime).catch((error: unknown) =>
      lifetime.abort(convertError(error)),
    );
  };

  private async openSession(lifetime: AbortController): Promise<void> {
    const { settings, account, recorder } = this;
    const pendingSettings = account.fetchWebSettings();
    pendingSettings.catch(() => undefined);
    const profile = await Profile.open(settings.accountUrl, lifetime);
    // A refusal takes precedence over every other failure, so the grant comes first.
    const grant = await Grant.open(account, profile, lifetime, this.firstDescriptor);
    this.refusal = undefined;
    const webSettings = await pendingSettings;
    const missingFeature = findMissingFeature(profile, webSettings);
    if (missingFeature !== undefined && (settings.url !== undefined || !isSecureContext)) {
      // The grant stays open, so that a later refusal stops the player.
      this.failure = new SowatchError("unavailable", `the page has no ${missingFeature}`);
      return;
    }
    const session = await Session.open({
      settings,
      webSettings,
      profile,
      grant,
      recorder,
      lifetime,
    });
    lifetime.signal.throwIfAborted();
    this.opened = { session, grant };
    this.firstDescriptor ??= grant.descriptor;
    this.setState("active");
  }

  private onEnded(error: SowatchError): void {
    const wasOpen = this.opened !== undefined;
    this.lifetime = this.opened = undefined;
    this.failure = error;
    if (error.code === "interrupted") {
      // A paused player makes no request, but its cache is still of use to peers.
      setTimeout(() => wasOpen && this.startSession(), RETRY_DELAY_MS);
      return;
    }
    this.refusal = error.code === "refused" ? error : this.refusal;
    const canBypass = this.settings.url !== undefined && !this.refusal;
    this.retryMs =
      performance.now() + (canBypass ? BYPASS_MS : RETRY_DELAY_MS) * (0.5 + Math.random());
    if (this.refusal) {
      this.setState("refused", this.refusal);
    } else {
      this.setState(canBypass ? "bypassed" : "unavailable", error);
    }
  }

  private setState(state: State, error?: SowatchError): void {
    if (state !== this.state && this.state !== "closed") {
      this.state = state;
      this.recorder.emitEvent("state", { state, error });
    }
  }
}

/** Playlists come from the manifest, so the first segment would wait for the handshakes. */
function preconnect(url: string): void {
  const attributes = { rel: "preconnect", href: new URL(url).origin, crossOrigin: "anonymous" };
  document.head.appendChild(Object.assign(document.createElement("link"), attributes)).remove();
}

function findMissingFeature(profile: Profile, webSettings: WebSettings): string | undefined {
  if (!isSecureContext) {
    return "secure context";
  }
  if (!hasWebRtc()) {
    return "WebRTC";
  }
  if (!profile.hasStorage) {
    return "storage";
  }
  return webSettings.gateway_urls.length === 0 ? "web gateway" : undefined;
}

function decodePath(path: string): string {
  try {
    return decodeURIComponent(path);
  } catch {
    return path;
  }
}
