import { areEqual } from "./bytes.js";
import { SowatchError } from "./errors.js";
import type { ReadRequest, TitleReader } from "./reader.js";
import { fetchBytes, formatRange } from "./servers.js";
import type { TitleUrls } from "./title-urls.js";

/** The player waits for the comparison, which downloads each segment twice. */
const MAX_SEGMENT_COUNT = 16;

interface BypassedRequest extends Pick<ReadRequest, "offset" | "endOffset"> {
  url: URL;
}

/**
 * A player that took its playlists from `url` may be playing another encode than the one that has
 * the title's name, or may have been redirected to URLs that Sowatch does not recognize. Sowatch
 * takes over only if no playlist redirects, and all that the player has loaded equals the title's.
 */
export class EncodeCheck {
  /** What the player has loaded by itself, until a segment comes from Sowatch again. */
  private requests: Map<string, BypassedRequest> | undefined;

  /** Whether those include the entry. Otherwise the player is known to have the title's encode. */
  private hasEntry = false;

  private mismatch: SowatchError | undefined;

  constructor(private readonly urls: TitleUrls) {}

  /** Whether the player's playlists may be those of other content. */
  get isInDoubt(): boolean {
    return (this.mismatch ?? this.requests) !== undefined;
  }

  recordBypass(url: URL, { offset, endOffset }: ReadRequest): void {
    if (this.urls.isEntry(url)) {
      this.requests = undefined;
      this.hasEntry = true;
    }
    (this.requests ??= new Map()).set(`${offset} ${url.href}`, { url, offset, endOffset });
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
    const { urls, requests = new Map<string, BypassedRequest>() } = this;
    for (const [key, { url, offset = 0, endOffset }] of requests) {
      const file = urls.findFile(url);
      const isPlaylist = file?.tailLength === 0;
      // An origin has the title's segments, but publishing may have rewritten its playlists.
      const isCompared = this.hasEntry && !urls.isEntryAnOrigin;
      if (file && (isPlaylist || isCompared) && !this.mismatch) {
        const failure = new SowatchError("unavailable", `cannot compare ${file.path} at url`);
        if (!isPlaylist && requests.size > MAX_SEGMENT_COUNT) {
          throw failure;
        }
        const expected = await reader.readFile(file, { offset, endOffset, signal, media });
        const headers = endOffset ? formatRange(offset, expected.length) : {};
        const redirect = isPlaylist ? "error" : "follow";
        const actual = await fetchBytes(url.href, { headers, redirect }, signal).catch(() => {
          throw failure;
        });
        if (isCompared && !areEqual(actual, expected)) {
          this.mismatch = new SowatchError(
            "unavailable",
            `${file.path} at url differs from the title`,
          );
        }
      }
      requests.delete(key);
    }
    if (this.mismatch) {
      throw this.mismatch;
    }
  }
}
