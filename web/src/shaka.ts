import { convertError } from "./errors.js";
import { Router } from "./router.js";
import { restrictNativePlayback } from "./shaka-native.js";
import type { ShakaEngine, ShakaLibrary, ShakaPlayer, ShakaRequest } from "./shaka-types.js";
import type { Viewer } from "./viewer.js";

interface Operation {
  promise: Promise<{ uri: string; data: ArrayBuffer }>;
  abort(): Promise<unknown>;
}

type SchemePlugin = (uri: string, request: ShakaRequest, ...rest: unknown[]) => Operation;
type SendRequest = (type: number, request: ShakaRequest, context: unknown) => unknown;

/** `url` is the one that the player asked for, before any request filter. */
interface Route {
  viewer: Viewer;
  url: string;
  player: ShakaPlayer | undefined;
}

// The values of Shaka's enumerations, which its API documents.
const RequestType = { MANIFEST: 0, SEGMENT: 1 };
const Severity = { RECOVERABLE: 1, CRITICAL: 2 };
const ErrorCode = { BAD_HTTP_STATUS: 1001, HTTP_ERROR: 1002, OPERATION_ABORTED: 7001 };

const SCHEME = "sowatch";
const PREFIX_PATTERN = /^sowatch:/;

const attachments = new WeakMap<ShakaEngine, { router: Router; player: ShakaPlayer }>();
const routes = new WeakMap<ShakaRequest, Route>();

/** Each load has an engine of its own for playlists, which does not name its player. */
const sharedRouters = new WeakMap<ShakaLibrary, Router>();

/** The first URL of each such engine, which is the one that its load began with. */
const sourceUrls = new WeakMap<ShakaEngine, string | undefined>();

/** Makes `player` load the title through `viewer`, and through `fetch` what `viewer` declines. */
export function attachShaka(viewer: Viewer, player: ShakaPlayer, shaka: ShakaLibrary): void {
  const engine = player.getNetworkingEngine();
  if (!engine) {
    throw new TypeError("player is destroyed");
  }
  let attachment = attachments.get(engine);
  if (!attachment) {
    attachment = { router: new Router(), player };
    attachments.set(engine, attachment);
    restrictNativePlayback(player, attachment.router);
  }
  attachment.router.addViewer(viewer);
  (sharedRouters.get(shaka) ?? interceptRequests(shaka)).addViewer(viewer);
}

/**
 * A request filter cannot do this: Shaka selects the scheme's plugin before it runs the filters, and
 * the page's own filters may change the URL or remove other filters.
 */
function interceptRequests(shaka: ShakaLibrary): Router {
  const sharedRouter = new Router(true);
  const { NetworkingEngine } = shaka.net;
  const prototype = NetworkingEngine.prototype as { request: SendRequest };
  const sendRequest = prototype.request;
  prototype.request = function (this: ShakaEngine, type, request, context) {
    const route = findRoute(this, sharedRouter, type, request);
    if (!route) {
      return sendRequest.call(this, type, request, context);
    }
    routes.set(request, route);
    // This filter comes last, so that the page's filters get the URLs without the prefix.
    this.unregisterRequestFilter(addPrefix);
    this.registerRequestFilter(addPrefix);
    prefixAttempts(type, request);
    return sendRequest.call(this, type, request, context);
  };
  NetworkingEngine.registerScheme(SCHEME, createPlugin(shaka) as never);
  sharedRouters.set(shaka, sharedRouter);
  return sharedRouter;
}

function findRoute(
  engine: ShakaEngine,
  sharedRouter: Router,
  type: number,
  request: ShakaRequest,
): Route | undefined {
  const { router = sharedRouter, player } = attachments.get(engine) ?? {};
  const isMedia = type === RequestType.MANIFEST || type === RequestType.SEGMENT;
  routes.delete(request);
  request.uris = request.uris.map(removePrefix);
  sourceUrls.set(engine, sourceUrls.get(engine) ?? request.uris[0]);
  const sourceUrl = player ? player.getAssetUri() : sourceUrls.get(engine);
  for (const url of request.method === "POST" ? [] : request.uris) {
    const viewer = router.findViewer(url, sourceUrl, ({ urls }) =>
      player ? isMedia : urls.isInEntryDirectory(url),
    );
    if (viewer) {
      return { viewer, url, player };
    }
  }
  return undefined;
}

/** Shaka sets `attempt`, selects the plugin at once, and runs the filters in a later microtask. */
function prefixAttempts(type: number, request: ShakaRequest): void {
  let attempt = 0;
  Object.defineProperty(request, "attempt", {
    configurable: true,
    enumerable: true,
    get: () => attempt,
    set(value: number) {
      attempt = value;
      addPrefix(type, request);
      queueMicrotask(() => (request.uris = request.uris.map(removePrefix)));
    },
  });
}

function addPrefix(_type: number, request: ShakaRequest): void {
  if (routes.has(request)) {
    request.uris = request.uris.map((uri) => `${SCHEME}:${removePrefix(uri)}`);
  }
}

function removePrefix(uri: string): string {
  return uri.replace(PREFIX_PATTERN, "");
}

function createPlugin(shaka: ShakaLibrary): SchemePlugin {
  const createError = (severity: number, code: number, ...details: unknown[]) =>
    new shaka.util.Error(severity, Math.floor(code / 1_000), code, ...details);

  return (prefixedUri, request, ...rest) => {
    const { viewer, url, player } = routes.get(request) as Route;
    const controller = new AbortController();
    let fallback: Operation | undefined;
    const loadResponse = async () => {
      const [, first, last] = /bytes=(\d+)-(\d+)?/.exec(request.headers.Range ?? "") ?? [];
      const startMs = performance.now();
      const file = await viewer
        .loadFile(url, {
          offset: Number(first ?? 0),
          endOffset: request.method === "HEAD" ? 0 : Number(last ?? Infinity) + 1,
          signal: controller.signal,
          media: player?.getMediaElement() ?? null,
        })
        .catch((thrown: unknown) => {
          const { code, status, message } = convertError(thrown);
          throw controller.signal.aborted
            ? createError(Severity.RECOVERABLE, ErrorCode.OPERATION_ABORTED)
            : code === "refused" || code === "not_found"
              ? createError(Severity.CRITICAL, ErrorCode.BAD_HTTP_STATUS, url, status, message)
              : createError(Severity.RECOVERABLE, ErrorCode.HTTP_ERROR, url, message);
        });
      if (typeof file === "function") {
        fallback = (shaka.net.HttpFetchPlugin as { parse: SchemePlugin }).parse(
          removePrefix(prefixedUri),
          request,
          ...rest,
        );
        fallback.promise.then(
          ({ uri, data }) => file({ url: uri, data }),
          () => file(),
        );
        return fallback.promise;
      }
      const [, onProgress] = rest as [unknown, ((...values: number[]) => void)?];
      onProgress?.(performance.now() - startMs, file.bytes.length, 0);
      const type = /\.mpd$/i.test(file.path) ? "application/dash+xml" : "application/x-mpegurl";
      return {
        uri: file.url,
        originalUri: url,
        originalRequest: request,
        status: 200,
        data: file.bytes.buffer,
        // Shaka asks for the type of an entry URL that has no extension.
        headers: file.isEntry ? { "content-type": type } : {},
      };
    };
    const abortOperation = () => {
      controller.abort();
      return fallback?.abort() ?? Promise.resolve();
    };
    return new shaka.util.AbortableOperation(
      loadResponse() as Promise<never>,
      abortOperation,
    ) as Operation;
  };
}
