import type { Download } from "./download.js";
import { convertError } from "./errors.js";
import type { Grant } from "./grant.js";
import type { Manifest } from "./manifest.js";
import type { OriginFetcher } from "./origin-fetcher.js";
import { fetchBytes, formatRange, readBody, UNCACHED_REQUEST, type Servers } from "./servers.js";
import { encodePath, hasEqualPath } from "./title-urls.js";

const OUTDATED_TAG_STATUS = 409;

/** Between the reports about one origin. */
const REPORT_INTERVAL_MS = 15_000;

interface Signatures {
  tag: string;
  urls: string[];
  /** For each path, the query that signs it at each of `urls`. */
  queriesByPath: Map<string, string[]>;
}

/** Fetches a title's bytes from the files on its origins. See docs/origins.md. */
export class Origins {
  private signatures: Signatures | undefined;
  private signatureUpdate: Promise<void> | undefined;
  private readonly nextReportsMs: number[] = [];

  /** `pageUrl` may have a query that the descriptor lacks. */
  constructor(
    private readonly grant: Grant,
    private readonly manifest: Manifest,
    private readonly servers: Servers,
    private readonly fetcher: OriginFetcher,
    private readonly pageUrl: string | undefined,
  ) {}

  /**
   * Requests all files at once, and appends them in order. With `isRetry`, the responses replace
   * those in the browser's cache, which may have caused the earlier failure.
   */
  async runDownload(download: Download, isRetry: boolean): Promise<void> {
    const { originIndex } = download.transfer;
    const { signal } = download.controller;
    const start = download.piece * this.manifest.pieceBytes + download.offset;
    const end = start + download.endOffset - download.offset;
    const request = { signal, cache: isRetry ? "reload" : "default" } as const;
    // Earlier signatures stay valid while their successors are fetched.
    const update = this.updateSignatures();
    if (!this.hasSignatures()) {
      await update;
    }
    const access = this.grant.descriptor.origins;
    if (!access || !this.hasSignatures()) {
      return;
    }
    const parts = this.manifest.listFiles(start, end).map((file) => {
      const position = Math.max(start, file.tailOffset);
      const length = Math.min(end, file.tailOffset + file.tailLength) - position;
      const isWholeFile = length === file.head.length + file.tailLength;
      const headers = formatRange(file.head.length + position - file.tailOffset, length);
      const url = this.locateFile(originIndex, file.path);
      const response = this.fetcher.fetchFile(
        url,
        isWholeFile ? request : { ...request, headers },
        access,
      );
      response.catch(() => download.fail());
      return { position, length, expectedStatus: isWholeFile ? 200 : 206, response };
    });
    const appendZeros = (endPosition: number) =>
      download.appendBytes(new Uint8Array(endPosition - start - download.receivedBytes));
    for (const { position, length, expectedStatus, response: pending } of parts) {
      const response = await pending;
      download.isConnected = true;
      if (response.status !== expectedStatus) {
        download.fail(response.status);
        return;
      }
      appendZeros(position);
      await readBody(response, (chunk) => download.appendBytes(chunk));
      if (start + download.receivedBytes !== position + length) {
        return;
      }
    }
    appendZeros(end);
  }

  /** Fetches the descriptor's signatures unless they are at hand. It never rejects. */
  updateSignatures(): Promise<void> | undefined {
    const { signature_tag: tag, urls = [] } = this.grant.descriptor.origins ?? {};
    if (!tag) {
      this.signatures = undefined;
    } else if (tag !== this.signatures?.tag) {
      this.signatureUpdate ??= this.fetchSignatures(tag, urls)
        .catch((error: unknown) => {
          if (convertError(error).status === OUTDATED_TAG_STATUS) {
            this.grant.requestDescriptor();
          }
        })
        .finally(() => (this.signatureUpdate = undefined));
    }
    return this.signatureUpdate;
  }

  /** Asks the account service to check the piece, so that it can alert the operator. */
  reportFault({ piece, transfer: { originIndex } }: Download): void {
    const url = this.servers.formatMetadataUrl(`check?piece=${piece}`);
    if (url && performance.now() >= (this.nextReportsMs[originIndex] ?? 0)) {
      this.nextReportsMs[originIndex] = performance.now() + REPORT_INTERVAL_MS;
      fetchBytes(url, { ...UNCACHED_REQUEST, method: "POST" }).catch(() => undefined);
    }
  }

  private hasSignatures(): boolean {
    const { signature_tag: tag, urls = [] } = this.grant.descriptor.origins ?? {};
    const isSigned = (url: string, index: number) => {
      const signedUrl = this.signatures?.urls[index];
      return signedUrl !== undefined && hasEqualPath(new URL(url), new URL(signedUrl));
    };
    return !tag || urls.every(isSigned);
  }

  private locateFile(originIndex: number, path: string): URL {
    const originUrl = new URL(this.grant.descriptor.origins?.urls[originIndex] ?? "");
    const url = new URL(encodePath(path), originUrl);
    const pageUrl = new URL(this.pageUrl ?? originUrl);
    const pageQuery = pageUrl.origin === originUrl.origin ? pageUrl.search : "";
    const signature = this.signatures?.queriesByPath.get(path)?.[originIndex];
    url.search = [signature, originUrl.search, pageQuery].find(Boolean) ?? "";
    return url;
  }

  private async fetchSignatures(tag: string, urls: string[]): Promise<void> {
    const url = this.servers.formatMetadataUrl(`files?tag=${encodeURIComponent(tag)}`);
    const text = new TextDecoder().decode(await fetchBytes(url ?? "", UNCACHED_REQUEST));
    const { files } = JSON.parse(text) as { files: { path: string; queries: string[] }[] };
    const queriesByPath = new Map(files.map((file) => [file.path, file.queries]));
    this.signatures = { tag, urls, queriesByPath };
  }
}
