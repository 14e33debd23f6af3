import { areEqual, hashBytes, type Bytes } from "./bytes.js";
import { SowatchError } from "./errors.js";
import type { ReadRequest, TitleReader } from "./reader.js";
import { addAbortListener } from "./timers.js";
import type { TitleUrls } from "./title-urls.js";

/** The player waits for the comparison, which reads each segment from the title. */
const MAX_SEGMENT_COUNT = 16;

/** The response to a request that the player has sent by itself. `url` is that after redirects. */
export interface BypassResponse {
  url: string | undefined;
  data: string | BufferSource;
}

/** Call once the player's own request has ended, without `response` if it has failed. */
export type BypassListener = (response?: BypassResponse) => void;

interface HashedResponse {
  url: string;
  /** Empty if the body cannot be hashed, as outside a secure context. */
  digest: Bytes;
}

interface BypassedRequest extends Pick<ReadRequest, "offset" | "endOffset"> {
  url: URL;
  result: Promise<HashedResponse | undefined>;
}

/**
 * A player that took its playlists from `url` may be playing another encode than the one that has
 * the title's name, or may have been redirected to URLs that Sowatch does not recognize. Sowatch
 * takes over only if no playlist came from such a URL, and all that the player has loaded equals
 * the title's. It checks the player's own responses, since a second request may get another.
 */
export class EncodeCheck {
  /** What the player has loaded by itself, until a segment comes from Sowatch again. */
  private requests: Set<BypassedRequest> | undefined;

  /** Whether those include the entry. Otherwise the player is known to have the title's encode. */
  private hasEntry = false;

  private mismatch: SowatchError | undefined;

  constructor(private readonly urls: TitleUrls) {}

  /** Whether the player's playlists may be those of other content. */
  get isInDoubt(): boolean {
    return (this.mismatch ?? this.requests) !== undefined;
  }

  recordBypass(url: URL, { offset, endOffset, signal }: ReadRequest): BypassListener {
    if (this.urls.isEntry(url)) {
      this.requests = undefined;
      this.hasEntry = true;
    }
    let resolveResult: (result?: BypassedRequest["result"]) => void;
    const result: BypassedRequest["result"] = new Promise((resolve) => (resolveResult = resolve));
    (this.requests ??= new Set()).add({ url, offset, endOffset, result });
    addAbortListener(signal, () => resolveResult());
    return (response) => resolveResult(response && hashResponse(response));
  }

  /** Has no effect if another request has been bypassed since the check. */
  recordTakeover(): void {
    if (!this.requests?.size) {
      this.requests = undefined;
      this.hasEntry = false;
    }
  }

  /** Throws unless the player may get the title's bytes for `request`. */
  async checkRequests(reader: TitleReader, { signal, media }: ReadRequest): Promise<void> {
    const { urls, requests = new Set<BypassedRequest>() } = this;
    for (const request of requests) {
      const { url, offset, endOffset } = request;
      const file = urls.findFile(url);
      const isPlaylist = file?.tailLength === 0;
      // An origin has the title's segments, but publishing may have rewritten its playlists.
      const isCompared = this.hasEntry && !urls.isEntryAnOrigin;
      const result = (isPlaylist || isCompared) && file && (await request.result);
      if (result && !this.mismatch) {
        if (!isPlaylist && requests.size > MAX_SEGMENT_COUNT) {
          throw new SowatchError("unavailable", "too many segments have come from url");
        }
        const isRedirected =
          isPlaylist && urls.findFile(new URL(result.url, url))?.path !== file.path;
        const expected =
          isCompared && (await reader.readFile(file, { offset, endOffset, signal, media }));
        if (isRedirected || (expected && !areEqual(result.digest, await hashBytes(expected)))) {
          const fault = isRedirected ? "redirects" : "differs from the title";
          this.mismatch = new SowatchError("unavailable", `${file.path} at url ${fault}`);
        }
      }
      requests.delete(request);
    }
    if (this.mismatch) {
      throw this.mismatch;
    }
  }
}

/** Reads `data` before it returns, because the player may then transfer it to a worker. */
async function hashResponse({ url = "", data }: BypassResponse): Promise<HashedResponse> {
  const bytes = typeof data === "string" ? new TextEncoder().encode(data) : data;
  return { url, digest: await hashBytes(bytes).catch(() => new Uint8Array()) };
}
