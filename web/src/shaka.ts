import { convertError } from "./errors.js";
import type { ShakaLibrary, ShakaPlayer, ShakaRequest } from "./shaka-types.js";
import type { Viewer } from "./viewer.js";

interface Operation {
  promise: Promise<unknown>;
  abort(): Promise<unknown>;
}

type SchemePlugin = (uri: string, request: ShakaRequest, ...rest: unknown[]) => Operation;

// The values of Shaka's enumerations, which its API documents.
const RequestType = { MANIFEST: 0, SEGMENT: 1 };
const Severity = { RECOVERABLE: 1, CRITICAL: 2 };
const ErrorCode = { BAD_HTTP_STATUS: 1001, HTTP_ERROR: 1002, OPERATION_ABORTED: 7001 };

let attachedCount = 0;

/** Makes `player` load through `viewer`, and through `fetch` what `viewer` declines. */
export function attachShaka(viewer: Viewer, player: ShakaPlayer, shaka: ShakaLibrary): void {
  // Schemes are global, so each player gets its own.
  const scheme = `sowatch${++attachedCount}`;
  const createError = (severity: number, code: number, ...details: unknown[]) =>
    new shaka.util.Error(severity, Math.floor(code / 1_000), code, ...details);

  const plugin: SchemePlugin = (prefixedUri, request, ...rest) => {
    const uri = prefixedUri.slice(scheme.length + 1);
    const controller = new AbortController();
    let fallback: Operation | undefined;
    const loadResponse = async () => {
      const [, first, last] = /bytes=(\d+)-(\d+)?/.exec(request.headers.Range ?? "") ?? [];
      const startMs = performance.now();
      const file = await viewer
        .loadFile(uri, {
          offset: Number(first ?? 0),
          endOffset: request.method === "HEAD" ? 0 : Number(last ?? Infinity) + 1,
          signal: controller.signal,
          media: player.getMediaElement(),
        })
        .catch((thrown: unknown) => {
          const { code, status, message } = convertError(thrown);
          throw controller.signal.aborted
            ? createError(Severity.RECOVERABLE, ErrorCode.OPERATION_ABORTED)
            : code === "refused" || code === "not_found"
              ? createError(Severity.CRITICAL, ErrorCode.BAD_HTTP_STATUS, uri, status, message)
              : createError(Severity.RECOVERABLE, ErrorCode.HTTP_ERROR, uri, message);
        });
      if (!file) {
        fallback = (shaka.net.HttpFetchPlugin as { parse: SchemePlugin }).parse(
          uri,
          request,
          ...rest,
        );
        return fallback.promise;
      }
      const [, onProgress] = rest as [unknown, ((...values: number[]) => void)?];
      onProgress?.(performance.now() - startMs, file.bytes.length, 0);
      const type = file.url.endsWith(".mpd") ? "application/dash+xml" : "application/x-mpegurl";
      return {
        uri: file.url,
        originalUri: uri,
        originalRequest: request,
        status: 200,
        data: file.bytes.buffer,
        // Shaka asks for the type of a placeholder URL, which has no extension.
        headers: file.url === uri ? {} : { "content-type": type },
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

  shaka.net.NetworkingEngine.registerScheme(scheme, plugin as never);
  player.getNetworkingEngine()?.registerRequestFilter((type, request) => {
    if (type === RequestType.MANIFEST || type === RequestType.SEGMENT) {
      request.uris = request.uris.map((uri) => (/^https?:/.test(uri) ? `${scheme}:${uri}` : uri));
    }
  });
}
