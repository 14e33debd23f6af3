import { AccountClient, type Descriptor, type WebSettings } from "./account.js";
import type { Bytes } from "./bytes.js";
import { EncodeCheck, type BypassListener } from "./encode-check.js";
import { convertError, SowatchError } from "./errors.js";
import { Recorder, type Diagnostics, type State } from "./events.js";
import { Grant, MAX_CATALOGUE_LAG_MS } from "./grant.js";
import type { Settings, SharingMode } from "./options.js";
import { Profile } from "./profile.js";
import type { ReadRequest } from "./reader.js";
import { Refusal } from "./refusal.js";
import { Session } from "./session.js";
import { addAbortListener, limitWait } from "./timers.js";
import { TitleUrls } from "./title-urls.js";
import { hasWebRtc } from "./webrtc.js";

/** The player waits this long for a start before it loads from the origin. */
const START_TIMEOUT_MS = 3_000;

/** How long the player stays with the origin before Sowatch is tried again. */
const BYPASS_MS = 20_000;

const RETRY_DELAY_MS = 1_000;

export interface LoadedFile {
  bytes: Bytes;
  /** The URL against which the file's references are resolved. */
  url: string;
  path: string;
  isEntry: boolean;
}

/** Opens a session whenever there is none, and decides which requests bypass it. */
export class Viewer {
  readonly recorder = new Recorder();
  readonly urls: TitleUrls;
  state: State = "starting";

  private readonly account: AccountClient;
  private readonly refusal: Refusal;
  private readonly encodeCheck: EncodeCheck;
  private lifetime: AbortController | undefined;
  private opening = Promise.resolve();
  private opened: { session: Session; grant: Grant } | undefined;
  private failure: SowatchError | undefined;
  private latestProfile: Profile | undefined;
  private startDeadlineMs = 0;
  private retryMs = 0;
  private bypassEndMs = 0;
  private isNativePlayback = false;

  /** Set from `pagehide` to `pageshow`. A session would then take the next page's profile. */
  private pageShown: Promise<unknown> | undefined;

  /** The player keeps its playlists across sessions, so each must open the first one's content. */
  private firstDescriptor: Descriptor | undefined;

  constructor(private readonly settings: Settings) {
    this.urls = new TitleUrls(settings.url);
    this.account = new AccountClient(settings);
    this.refusal = new Refusal(settings);
    this.encodeCheck = new EncodeCheck(this.urls);
    addEventListener("pagehide", this.onPageHidden);
    this.startSession();
    if (settings.url !== undefined) {
      preconnect(settings.url);
    }
  }

  get isRefused(): boolean {
    return this.refusal.error !== undefined;
  }

  /** Returns whether `text` is a URL of the title, or undefined if that is not known yet. */
  claimUrl(text: string): boolean | undefined {
    const { urls, state } = this;
    const url = parseHttpUrl(text);
    if (!url || (state === "closed" && !this.refusal.error)) {
      return false;
    }
    if (urls.isEntry(url) || urls.isPlaceholder(url) || urls.findFile(url)) {
      return true;
    }
    const isKnown =
      this.settings.url === undefined || (urls.hasManifest && !this.encodeCheck.isInDoubt);
    return isKnown || (state === "closed" && !urls.isInEntryDirectory(text)) ? false : undefined;
  }

  /** Returns whether `text` is the title's entry URL, and is claimed. */
  claimEntryUrl(text: string): boolean {
    const url = parseHttpUrl(text);
    return url !== undefined && this.urls.isEntry(url) && this.claimUrl(text) === true;
  }

  /** Call when the media element starts or stops loading the title by itself, without requests. */
  setNativePlayback(isNative: boolean): void {
    this.isNativePlayback = isNative;
    if (isNative && this.canBypass()) {
      this.setState("bypassed");
    }
  }

  /** Resolves to a listener for the outcome if the player is to load the URL `text` by itself. */
  async loadFile(text: string, request: ReadRequest): Promise<LoadedFile | BypassListener> {
    const url = new URL(text, document.baseURI);
    for (;;) {
      await this.pageShown;
      request.signal.throwIfAborted();
      try {
        const file = await this.loadFromSession(url, request);
        if (file) {
          this.recorder.statistics.deliveredBytes += file.bytes.length;
          return file;
        }
      } catch (thrown) {
        request.signal.throwIfAborted();
        const error = convertError(thrown);
        if (error.code === "interrupted" && this.state !== "closed") {
          continue;
        }
        if (error.code !== "unavailable" || !this.canBypass()) {
          throw error;
        }
        this.bypassEndMs = performance.now() + BYPASS_MS;
        this.setState("bypassed", error);
      }
      this.recorder.statistics.bypassedRequestCount++;
      return this.encodeCheck.recordBypass(url, request);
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
    removeEventListener("pagehide", this.onPageHidden);
    this.setState("closed");
    this.interruptSession();
  }

  private canBypass(): boolean {
    return this.settings.url !== undefined && !this.refusal.error && !this.opened?.session.refusal;
  }

  private async loadFromSession(url: URL, request: ReadRequest): Promise<LoadedFile | undefined> {
    const { urls, encodeCheck } = this;
    this.opened?.grant.checkValidity();
    this.startSession();
    if (!this.opened) {
      const timeoutMs = Math.max(0, this.startDeadlineMs - performance.now());
      await (this.canBypass() ? limitWait(this.opening, timeoutMs) : this.opening);
    }
    if (this.state === "closed") {
      throw this.refusal.error ?? new SowatchError("interrupted", "the viewer is closed");
    }
    if (!this.opened) {
      const timeout = `the start has taken more than ${START_TIMEOUT_MS} ms`;
      throw this.refusal.error ?? this.failure ?? new SowatchError("unavailable", timeout);
    }
    const { session, grant } = this.opened;
    const file = urls.findFile(url);
    if (!file) {
      urls.checkForeignUrl(url);
    }
    if (!file || (performance.now() < this.bypassEndMs && this.canBypass())) {
      return undefined;
    }
    await encodeCheck.checkRequests(session.reader, request);
    const bytes = await session.reader.readFile(file, request);
    if (!grant.checkValidity()) {
      throw new SowatchError("interrupted", "the session has ended during the read");
    }
    if (file.tailLength > 0) {
      encodeCheck.recordTakeover();
      this.reportActive();
    }
    const isEntry = urls.isEntry(url);
    return { bytes, url: urls.formatBaseUrl(url, file), path: file.path, isEntry };
  }

  /** `active` means that no request for the title is left to the player. */
  private reportActive(): void {
    if (this.encodeCheck.isInDoubt || (this.isNativePlayback && this.canBypass())) {
      this.setState("bypassed");
    } else if (performance.now() >= this.bypassEndMs) {
      this.setState("active");
    }
  }

  private readonly onPageHidden = (): void => {
    this.pageShown = new Promise((resolve) => {
      addEventListener("pageshow", resolve, { once: true });
    }).then(() => {
      this.pageShown = undefined;
      this.startSession();
    });
    this.interruptSession();
  };

  private interruptSession(): void {
    this.lifetime?.abort(new SowatchError("interrupted", "the page has been left"));
  }

  private startSession(): void {
    const isBlocked = this.pageShown !== undefined || performance.now() < this.retryMs;
    if (this.lifetime || this.state === "closed" || isBlocked) {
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
  }

  private async openSession(lifetime: AbortController): Promise<void> {
    const { settings, account, recorder } = this;
    const pendingSettings = account.fetchWebSettings();
    pendingSettings.catch(() => undefined);
    const profile = await Profile.open(settings.accountUrl, lifetime, this.latestProfile);
    lifetime.signal.throwIfAborted();
    this.latestProfile = profile;
    // A refusal takes precedence over every other failure, so the grant comes first.
    const grant = await Grant.open(account, profile, lifetime, this.firstDescriptor);
    lifetime.signal.throwIfAborted();
    this.refusal.applyGrant(grant);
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
    await this.urls.setTitle(session.manifest, grant, lifetime.signal);
    lifetime.signal.throwIfAborted();
    this.opened = { session, grant };
    this.firstDescriptor ??= grant.descriptor;
    this.bypassEndMs = 0;
    this.reportActive();
  }

  private onEnded(error: SowatchError): void {
    const { opened, refusal } = this;
    this.lifetime = this.opened = undefined;
    this.failure = error;
    // A server's or an origin's refusal leaves the session open, and must outlast it.
    refusal.error ??= opened?.session.refusal;
    if (error.code === "interrupted") {
      // A paused player makes no request, but its cache is still of use to peers. A page may also
      // wait for the start, which a long wait for the first token interrupts.
      const isRestarted = opened !== undefined || this.state === "starting";
      setTimeout(() => isRestarted && this.startSession(), RETRY_DELAY_MS);
      return;
    }
    const isRefused = error.code === "refused";
    if (isRefused && error !== refusal.error) {
      refusal.recordError(error, this.firstDescriptor?.title.id);
    }
    // An account service may lack a tracker's refusal for some time before it marks grants as stale.
    const lagMs = isRefused && opened && error.status !== 401 ? MAX_CATALOGUE_LAG_MS : 0;
    const delayMs = (this.canBypass() ? BYPASS_MS : RETRY_DELAY_MS) * (0.5 + Math.random());
    this.retryMs = performance.now() + lagMs + delayMs;
    if (refusal.error) {
      this.setState("refused", refusal.error);
    } else {
      this.setState(this.canBypass() ? "bypassed" : "unavailable", error);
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

function parseHttpUrl(text: string): URL | undefined {
  try {
    const url = new URL(text, document.baseURI);
    return url.protocol.startsWith("http") ? url : undefined;
  } catch {
    return undefined;
  }
}
