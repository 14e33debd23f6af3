import { areEqual, type Bytes } from "./bytes.js";
import { SowatchError } from "./errors.js";
import type { TitleFile } from "./manifest.js";
import { fetchBytes, formatRange } from "./servers.js";
import type { TitleUrls } from "./title-urls.js";

/**
 * A player that took its playlists from `url` may be playing another encode than the one that has
 * the title's name. Sowatch takes over only if those playlists, and the first read of each track,
 * equal the title's.
 */
export class EncodeCheck {
  /** The URLs that the player has loaded by itself since the entry, and that are not compared. */
  private bypassedUrls: Set<string> | undefined;

  private readonly matchedTracks = new Set<number>();
  private mismatch: SowatchError | undefined;

  constructor(private readonly urls: TitleUrls) {}

  /** Whether the player's playlists may be those of other content. */
  get isInDoubt(): boolean {
    return this.mismatch !== undefined || (this.isRequired && this.matchedTracks.size === 0);
  }

  private get isRequired(): boolean {
    return this.bypassedUrls !== undefined && !this.urls.isEntryAnOrigin;
  }

  recordBypass(url: URL): void {
    if (this.urls.isEntry(url)) {
      this.bypassedUrls = new Set();
      this.matchedTracks.clear();
    }
    this.bypassedUrls?.add(url.href);
  }

  /** Throws if the player's playlists differ from the title's, or cannot be compared. */
  async checkPlaylists(signal: AbortSignal): Promise<void> {
    for (const url of (this.isRequired && this.bypassedUrls) || []) {
      const file = this.urls.findFile(new URL(url));
      if (file?.tailLength === 0 && !this.mismatch) {
        await this.compareBytes(url, file, 0, file.head, signal);
      }
      this.bypassedUrls?.delete(url);
    }
    if (this.mismatch) {
      throw this.mismatch;
    }
  }

  /** Throws unless the player may get `bytes`, which begin at `offset` of `file` in `track`. */
  async checkBytes(
    url: URL,
    file: TitleFile,
    track: number,
    offset: number,
    bytes: Bytes,
    signal: AbortSignal,
  ): Promise<void> {
    const hasMedia = offset + bytes.length > file.head.length;
    if (this.isRequired && bytes.length > 0 && !(hasMedia && this.matchedTracks.has(track))) {
      await this.compareBytes(url.href, file, offset, bytes, signal);
      if (hasMedia) {
        this.matchedTracks.add(track);
      }
    }
  }

  private async compareBytes(
    url: string,
    file: TitleFile,
    offset: number,
    expected: Bytes,
    signal: AbortSignal,
  ): Promise<void> {
    const isWholeFile = expected.length === file.head.length + file.tailLength;
    const headers = isWholeFile ? {} : formatRange(offset, expected.length);
    const actual = await fetchBytes(url, { headers }, signal).catch(() => {
      throw new SowatchError("unavailable", `cannot compare ${file.path} at url with the title`);
    });
    if (!areEqual(actual, expected)) {
      this.mismatch = new SowatchError("unavailable", `${file.path} at url differs from the title`);
      throw this.mismatch;
    }
  }
}
