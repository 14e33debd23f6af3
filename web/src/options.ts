const SHARING_MODES = ["off", "download-only", "full"] as const;

/** With `off`, the viewer opens no WebRTC connection, and no peer learns its address. */
export type SharingMode = (typeof SHARING_MODES)[number];

export interface Options {
  /** The account service, such as `https://account.example.com`. */
  accountUrl: string;
  /** The name under which the title was published. */
  title: string;
  /**
   * The master playlist or MPD on your own origin. The player loads from there if Sowatch cannot
   * run or cannot be reached. Without it, there is no such fallback.
   */
  url?: string;
  /**
   * Returns the JWT for an account service that requires a login. It is called before each request,
   * with `isRejected` if the service has rejected the previous result.
   */
  getToken?: (isRejected: boolean) => string | Promise<string>;
  /** Default: `full`. */
  sharing?: SharingMode;
  /** No upload starts once this instance has sent so many bytes. Default: no limit. */
  uploadQuotaBytes?: number;
  /** Concurrent uploads, each of which promises 8 Mbit/s. 0 never uploads. Default: 2. */
  slotCount?: number;
  /** If known. Above 8 Mbit/s a slot, uploads are faster and each slot fits more viewers. */
  uplinkBitsPerSecond?: number;
  /** The size of this tab's cache, at most a quarter of the site's quota. Default: 500 MB. */
  cacheBytes?: number;
}

export type Settings = Options &
  Required<
    Pick<
      Options,
      "sharing" | "uploadQuotaBytes" | "slotCount" | "uplinkBitsPerSecond" | "cacheBytes"
    >
  >;

const MAX_SLOT_COUNT = 16;

/** Adds the defaults, and throws for an invalid option. */
export function resolveOptions(options: Options): Settings {
  const { slotCount = 2, uplinkBitsPerSecond = 0, cacheBytes = 500_000_000 } = options;
  const { sharing = "full", uploadQuotaBytes = Number.MAX_SAFE_INTEGER } = options;
  checkSharingMode(sharing);
  checkInteger("uploadQuotaBytes", uploadQuotaBytes, 0, Number.MAX_SAFE_INTEGER);
  checkText("accountUrl", options.accountUrl);
  checkText("title", options.title);
  checkInteger("slotCount", slotCount, 0, MAX_SLOT_COUNT);
  checkInteger("uplinkBitsPerSecond", uplinkBitsPerSecond, 0, Number.MAX_SAFE_INTEGER);
  checkInteger("cacheBytes", cacheBytes, 1, Number.MAX_SAFE_INTEGER);
  return {
    ...options,
    accountUrl: new URL(options.accountUrl.replace(/\/?$/, "/"), document.baseURI).href,
    url: options.url === undefined ? undefined : new URL(options.url, document.baseURI).href,
    sharing,
    uploadQuotaBytes,
    slotCount,
    uplinkBitsPerSecond,
    cacheBytes,
  };
}

export function checkSharingMode(mode: SharingMode): void {
  if (!SHARING_MODES.includes(mode)) {
    throw new RangeError(`sharing is ${mode}; expected one of ${SHARING_MODES.join(", ")}`);
  }
}

function checkText(name: string, value: unknown): void {
  if (typeof value !== "string" || value === "") {
    throw new TypeError(`${name} is ${JSON.stringify(value)}; expected a non-empty string`);
  }
}

function checkInteger(name: string, value: number, min: number, max: number): void {
  if (!Number.isInteger(value) || value < min || value > max) {
    throw new RangeError(`${name} is ${value}; expected an integer from ${min} to ${max}`);
  }
}
