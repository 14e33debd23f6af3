import { areEqual } from "./bytes.js";
import { SowatchError } from "./errors.js";
import type { Grant } from "./grant.js";
import type { Manifest, TitleFile } from "./manifest.js";
import { fetchBytes } from "./servers.js";

const FORMAT_PATTERNS = [/\.mpd$/i, /\.m3u8?$/i];

/** Maps a player's URLs to the files of one title. */
export class TitleUrls {
  /** The option `url`, or else a placeholder on a reserved host that no other instance has. */
  readonly entryUrl: string;

  private readonly entry: URL;
  private title: { manifest: Manifest; grant: Grant; entryFile: TitleFile | undefined } | undefined;

  constructor(private readonly pageUrl: string | undefined) {
    const label = crypto.getRandomValues(new Uint32Array(2)).join("-");
    this.entryUrl = pageUrl ?? `https://${label}.sowatch.invalid/`;
    this.entry = new URL(this.entryUrl);
  }

  get hasManifest(): boolean {
    return this.title !== undefined;
  }

  /** Whether the title was published from the option `url`. */
  get isEntryAnOrigin(): boolean {
    return listOrigins(this.title?.grant).some((origin) => hasEqualPath(origin, this.entry));
  }

  /** Every session has the same content, and the player's playlists depend on the first entry. */
  async setTitle(manifest: Manifest, grant: Grant, signal: AbortSignal): Promise<void> {
    const known = this.title?.entryFile && manifest.findFile(this.title.entryFile.path);
    const files = known ? [known] : listEntryFiles(manifest, grant, this.entry);
    // In /1/index.m3u8, the 1 may be a rendition's directory or the title's own.
    const bytes = files[1] && (await fetchBytes(this.entryUrl, {}, signal).catch(() => undefined));
    const entryFile = files.find(({ head }) => bytes && areEqual(head, bytes)) ?? files[0];
    this.title = { manifest, grant, entryFile };
  }

  /** Players add parameters, such as CMCD's. */
  isEntry(url: URL): boolean {
    let isMatch = hasEqualPath(url, this.entry);
    this.entry.searchParams.forEach((value, name) => {
      isMatch &&= url.searchParams.getAll(name).includes(value);
    });
    return isMatch;
  }

  isPlaceholder(url: URL): boolean {
    return this.pageUrl === undefined && url.origin === this.entry.origin;
  }

  isInEntryDirectory(url: string): boolean {
    return url.startsWith(new URL(".", this.entry).href);
  }

  /** Returns undefined for a URL outside the title, such as that of a key server. */
  findFile(url: URL): TitleFile | undefined {
    if (!this.title) {
      return undefined;
    }
    const { manifest, entryFile } = this.title;
    if (this.isEntry(url)) {
      return entryFile;
    }
    const entryPath = this.pageUrl === undefined ? "" : entryFile?.path;
    const paths = [
      entryPath === undefined ? undefined : resolvePath(url, this.entry, entryPath),
      ...listOrigins(this.title.grant).map((origin) => resolvePath(url, origin, "")),
    ];
    return paths.map((path) => (path ? manifest.findFile(path) : undefined)).find(Boolean);
  }

  /** Returns the URL against which the references of `file`, requested as `url`, are resolved. */
  formatBaseUrl(url: URL, file: TitleFile): string {
    return this.isPlaceholder(url) ? this.entryUrl + encodePath(file.path) : url.href;
  }

  /** Throws if `url`, for which the title has no file, can only be meant for the title. */
  checkForeignUrl(url: URL): void {
    if (this.isPlaceholder(url)) {
      throw new SowatchError("not_found", `the title has no file ${url.pathname.slice(1)}`, 404);
    }
    if (this.isEntry(url)) {
      throw new SowatchError("unavailable", "the title was not published in the format of url");
    }
  }
}

export function encodePath(path: string): string {
  return path.split("/").map(encodeURIComponent).join("/");
}

export function hasEqualPath(first: URL, second: URL): boolean {
  return first.origin === second.origin && first.pathname === second.pathname;
}

/**
 * Returns the files that may be at `entry`: the one that an origin has there, or else those whose
 * paths end its path, shortest first, or else the entry of its format.
 */
function listEntryFiles(manifest: Manifest, grant: Grant, entry: URL): TitleFile[] {
  const findFiles = (paths: (string | undefined)[]) =>
    paths.flatMap((path) => (path && manifest.findFile(path)) || []);
  const segments = splitPath(entry);
  const pattern = FORMAT_PATTERNS.find((each) => each.test(segments.join("/")));
  return (
    [
      findFiles(listOrigins(grant).map((origin) => resolvePath(entry, origin, ""))).slice(0, 1),
      findFiles(segments.map((_, index) => segments.slice(-1 - index).join("/"))),
      manifest.files.filter(({ path }) => pattern?.test(path) ?? true).slice(0, 1),
    ].find((files) => files.length > 0) ?? []
  );
}

function listOrigins(grant: Grant | undefined): URL[] {
  return (grant?.descriptor.origins?.urls ?? []).map((url) => new URL(url));
}

/** Returns the path of `url` in a title whose file `basePath` is at `base`, unless it is outside. */
function resolvePath(url: URL, base: URL, basePath: string): string | undefined {
  const segments = splitPath(url);
  const baseDirectory = splitPath(base).slice(0, -1);
  const directory = basePath.split("/").slice(0, -1);
  while (baseDirectory.some((segment, index) => segment !== segments[index])) {
    baseDirectory.pop();
    if (directory.pop() === undefined) {
      return undefined;
    }
  }
  return url.origin === base.origin
    ? [...directory, ...segments.slice(baseDirectory.length)].join("/")
    : undefined;
}

function splitPath({ pathname }: URL): string[] {
  return pathname.split("/").slice(1).map(decodeSegment);
}

function decodeSegment(segment: string): string {
  try {
    return decodeURIComponent(segment);
  } catch {
    return segment;
  }
}
