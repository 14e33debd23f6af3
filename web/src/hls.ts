import type Hls from "hls.js";
import type { HlsConfig, Loader, LoaderCallbacks, LoaderConfiguration } from "hls.js";
import type { LoaderContext, LoaderStats } from "hls.js";
import { joinBytes, type Bytes } from "./bytes.js";
import type { BypassListener } from "./encode-check.js";
import { convertError } from "./errors.js";
import { Router } from "./router.js";
import type { Viewer } from "./viewer.js";

/** The agent prefetches beyond this from peers. A longer buffer would be filled from servers. */
const MAX_BUFFER_SECONDS = 12;

/** hls.js prefers the last two, which its option `cmcd` also sets. */
const LOADER_OPTIONS = ["loader", "pLoader", "fLoader"] as const;

const attachments = new WeakMap<Hls, { router: Router; limitBuffer: () => void }>();

/** What each player is loading. The players of interstitials have configurations of their own. */
const sourceUrls = new WeakMap<HlsConfig, string>();

/** Makes `hls` load the title through `viewer`, and through its own loaders what `viewer` declines. */
export function attachHls(viewer: Viewer, hls: Hls): void {
  const { router, limitBuffer } = attachments.get(hls) ?? createAttachment(hls);
  router.addViewer(viewer);
  viewer.recorder.addListener("state", limitBuffer);
  limitBuffer();
  hls.on((hls.constructor as typeof Hls).Events.DESTROYING, () => viewer.close());
}

function createAttachment(hls: Hls): { router: Router; limitBuffer: () => void } {
  const { config, userConfig } = hls;
  const { maxMaxBufferLength } = config;
  const router = new Router();
  const wrapLoader = (option: unknown) => {
    const FallbackLoader = option as HlsConfig["loader"];
    return !option || FallbackLoader.prototype instanceof SowatchLoader
      ? option
      : class extends SowatchLoader {
          constructor(loaderConfig: HlsConfig) {
            super(router, hls, loaderConfig, new FallbackLoader(loaderConfig));
          }
        };
  };
  // The players of interstitials and I-frames are built from `userConfig`, which pages may share.
  const childConfig = { loader: config.loader, ...userConfig };
  for (const name of LOADER_OPTIONS) {
    let loader = wrapLoader(config[name]);
    Object.defineProperty(config, name, {
      enumerable: true,
      get: () => loader,
      set: (replacement: unknown) => (loader = wrapLoader(replacement)),
    });
    Object.assign(childConfig, {
      [name]: wrapLoader(childConfig[name]),
    });
  }
  Object.assign(hls, { userConfig: childConfig });
  const limitBuffer = () => {
    if (userConfig.maxMaxBufferLength === undefined) {
      const isUsed = router.viewers.some(({ state }) => state !== "bypassed" && state !== "closed");
      config.maxMaxBufferLength = isUsed ? MAX_BUFFER_SECONDS : maxMaxBufferLength;
    }
  };
  const attachment = { router, limitBuffer };
  attachments.set(hls, attachment);
  return attachment;
}

class SowatchLoader implements Loader<LoaderContext> {
  context: LoaderContext | null = null;

  /** The fallback's, since hls.js keeps a reference before the request's route is known. */
  readonly stats: LoaderStats;

  private readonly controller = new AbortController();

  /** Set while Sowatch is loading. */
  private callbacks: LoaderCallbacks<LoaderContext> | undefined;

  constructor(
    private readonly router: Router,
    private readonly hls: Hls,
    private readonly playerConfig: HlsConfig,
    private readonly fallback: Loader<LoaderContext>,
  ) {
    this.stats = fallback.stats;
  }

  load(
    context: LoaderContext,
    config: LoaderConfiguration,
    callbacks: LoaderCallbacks<LoaderContext>,
  ): void {
    const { stats } = this;
    const { signal } = this.controller;
    this.context = context;
    if ((context as { type?: string }).type === "manifest") {
      sourceUrls.set(this.playerConfig, context.url);
    }
    const sourceUrl = sourceUrls.get(this.playerConfig);
    const viewer = this.router.findViewer(context.url, sourceUrl, () => true);
    if (!viewer) {
      this.fallback.load(context, config, callbacks);
      return;
    }
    this.callbacks = callbacks;
    stats.loading.start = performance.now();
    const recordProgress = (byteCount: number, totalBytes: number) => {
      stats.loading.first ||= performance.now();
      stats.loaded = byteCount;
      stats.total = totalBytes;
    };
    // hls.js gives 0 to 0 for a whole file.
    const range = context.rangeEnd
      ? { offset: context.rangeStart, endOffset: context.rangeEnd }
      : {};
    const request = { ...range, signal, media: this.hls.media, onProgress: recordProgress };
    viewer.loadFile(context.url, request).then(
      (file) => {
        this.callbacks = undefined;
        if (signal.aborted) {
          return;
        }
        if (typeof file === "function") {
          stats.loading.start = stats.loading.first = stats.loaded = 0;
          this.fallback.load(context, config, observeOutcome(callbacks, file));
          return;
        }
        recordProgress(file.bytes.length, file.bytes.length);
        stats.loading.end = performance.now();
        const data = decodeBody(file.bytes, context.responseType);
        callbacks.onProgress?.(stats, context, data as string | ArrayBuffer, null);
        callbacks.onSuccess({ url: file.url, data, code: 200 }, stats, context, null);
      },
      (thrown: unknown) => {
        this.callbacks = undefined;
        if (!signal.aborted) {
          const { code, status, message } = convertError(thrown);
          // hls.js repeats a request after a status from 500, but not after a refusal.
          const isFinal = code === "refused" || code === "not_found";
          callbacks.onError({ code: isFinal ? status : 503, text: message }, context, null, stats);
        }
      },
    );
  }

  abort(): void {
    const { callbacks, context } = this;
    this.callbacks = undefined;
    this.controller.abort();
    if (callbacks && context) {
      this.stats.aborted = true;
      callbacks.onAbort?.(this.stats, context, null);
    } else {
      this.fallback.abort();
    }
  }

  destroy(): void {
    this.callbacks = undefined;
    this.controller.abort();
    this.fallback.destroy();
  }
}

function observeOutcome(
  callbacks: LoaderCallbacks<LoaderContext>,
  listener: BypassListener,
): LoaderCallbacks<LoaderContext> {
  const { onProgress } = callbacks;
  // With the option `progressive`, the body comes in chunks that hls.js transfers to its worker.
  const chunks: Bytes[] = [];
  return {
    ...callbacks,
    ...(onProgress && {
      onProgress(stats, context, data, details) {
        chunks.push(new Uint8Array(data as ArrayBuffer).slice());
        onProgress(stats, context, data, details);
      },
    }),
    onSuccess(response, ...rest) {
      const data = chunks[0] ? joinBytes(...chunks) : (response.data as string | ArrayBuffer);
      listener({ url: response.url, data });
      callbacks.onSuccess(response, ...rest);
    },
    onError(...parameters) {
      listener();
      callbacks.onError(...parameters);
    },
    onTimeout(...parameters) {
      listener();
      callbacks.onTimeout(...parameters);
    },
  };
}

function decodeBody(bytes: Bytes, responseType: string): string | ArrayBuffer | object {
  if (responseType === "arraybuffer") {
    return bytes.buffer;
  }
  const text = new TextDecoder().decode(bytes);
  return responseType === "json" ? (JSON.parse(text) as object) : text;
}
