import type { Download } from "./download.js";
import type { Grant } from "./grant.js";
import type { Manifest } from "./manifest.js";
import { formatRange, readBody, type Servers } from "./servers.js";

const OUTDATED_TAG_STATUS = 409;

/** For each path, the query that signs it at each origin. */
type Signatures = Map<string, string[]>;

/** Fetches a title's bytes from the files on its origins. See docs/origins.md. */
export class Origins {
  private signatures: { tag: string; queries: Promise<Signatures> } | undefined;

  /** `pageUrl` may have a query that the descriptor lacks. */
  constructor(
    private readonly grant: Grant,
    private readonly manifest: Manifest,
    private readonly servers: Servers,
    private readonly pageUrl: string | undefined,
  ) {}

  /** Requests all files at once, and appends them in order. */
  async runDownload(download: Download): Promise<void> {
    const { originIndex } = download.transfer;
    const { signal } = download.controller;
    const start = download.piece * this.manifest.pieceBytes + download.offset;
    const end = start + download.endOffset - download.offset;
    const signatures = await this.loadSignatures();
    const parts = this.manifest.listFiles(start, end).map((file) => {
      const position = Math.max(start, file.tailOffset);
      const length = Math.min(end, file.tailOffset + file.tailLength) - position;
      const isWholeFile = length === file.head.length + file.tailLength;
      const headers = formatRange(file.head.length + position - file.tailOffset, length);
      const url = this.locateFile(
        originIndex,
        file.path,
        signatures?.get(file.path)?.[originIndex],
      );
      const response = fetch(url, isWholeFile ? { signal } : { signal, headers });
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

  private locateFile(originIndex: number, path: string, signature: string | undefined): URL {
    const originUrl = new URL(this.grant.descriptor.origins?.urls[originIndex] ?? "");
    const url = new URL(path.split("/").map(encodeURIComponent).join("/"), originUrl);
    const pageUrl = new URL(this.pageUrl ?? originUrl);
    const pageQuery = pageUrl.origin === originUrl.origin ? pageUrl.search : "";
    url.search = [signature, originUrl.search, pageQuery].find(Boolean) ?? "";
    return url;
  }

  private loadSignatures(): Promise<Signatures> | undefined {
    const tag = this.grant.descriptor.origins?.signature_tag ?? "";
    if (tag !== "" && this.signatures?.tag !== tag) {
      const queries = this.fetchSignatures(tag);
      queries.catch(() => (this.signatures = undefined));
      this.signatures = { tag, queries };
    }
    return tag === "" ? undefined : this.signatures?.queries;
  }

  private async fetchSignatures(tag: string): Promise<Signatures> {
    const url = this.servers.formatMetadataUrl(`files?tag=${encodeURIComponent(tag)}`);
    const response = await fetch(url ?? "");
    if (response.status === OUTDATED_TAG_STATUS) {
      this.grant.requestDescriptor();
    }
    const { files } = (await response.json()) as { files: { path: string; queries: string[] }[] };
    return new Map(files.map((file) => [file.path, file.queries]));
  }
}
