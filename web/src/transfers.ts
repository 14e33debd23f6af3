import type { TransferHandle } from "sowatch-agent";
import type { PieceCache } from "./cache.js";
import { Download, type DownloadListener } from "./download.js";
import type { AgentDriver } from "./driver.js";
import { isRefusal, SowatchError } from "./errors.js";
import type { Events, Recorder } from "./events.js";
import type { Grant } from "./grant.js";
import type { Manifest } from "./manifest.js";
import type { PieceMemory } from "./memory.js";
import type { Origins } from "./origins.js";
import { formatRange, readBody, type Servers } from "./servers.js";
import type { SourceConnection } from "./source-connection.js";
import { BLOCK_BYTES, type Tree } from "./tree.js";

const MAX_FAULT_COUNT = 256;

/** An origin that has sent nothing for a piece's deadline is reported. */
const SILENT_ORIGIN_MS = 4_000;

export interface TransferParts {
  grant: Grant;
  manifest: Manifest;
  tree: Tree;
  memory: PieceMemory;
  cache: PieceCache;
  servers: Servers;
  origins: Origins;
  driver: AgentDriver;
  recorder: Recorder;
}

/**
 * Runs the agent's transfers. It verifies blocks as they arrive if it has their hashes, and else
 * the whole piece at the end.
 */
export class Transfers implements DownloadListener {
  /** A server's or an origin's refusal, until one of them supplies verified bytes. */
  refusal: SowatchError | undefined;

  /** A corrupt response or an origin's failure, until the byte at `offset` has been verified. */
  private readonly faultsByPiece = new Map<number, { error: SowatchError; offset: number }>();

  private readonly downloads = new Set<Download>();

  /** The downloads that are being checked, and whether each needs another check after that. */
  private readonly checks = new Map<Download, boolean>();

  constructor(private readonly parts: TransferParts) {}

  startDownload(
    transfer: TransferHandle,
    previous: Download | null,
    connection: SourceConnection | null,
  ): Download {
    const source = connection ? "peer" : transfer.originIndex < 0 ? "server" : "origin";
    const download = new Download(transfer, source, previous, this);
    this.downloads.add(download);
    if (connection) {
      connection.startDownload(this.parts.cache.titleId, download);
    } else {
      const body =
        source === "origin"
          ? this.parts.origins.runDownload(download, this.faultsByPiece.has(download.piece))
          : this.fetchPiece(download);
      const failIfIncomplete = () => download.fail();
      body.then(failIfIncomplete, failIfIncomplete);
    }
    this.requestNeededHashes(download);
    return download;
  }

  /** Call when hashes have arrived, or a request for them has failed. */
  checkDownloads(): void {
    for (const download of this.downloads) {
      this.requestNeededHashes(download);
      void this.runChecks(download);
    }
    this.parts.driver.requestPoll();
  }

  /**
   * Returns whether a download has reached a block that it had not reached before for this reader,
   * and records that in `blockIndexes`. Retries thus do not count. Other pieces do, since they may
   * fill the link, unless the reader's `piece` has a fault.
   */
  detectProgress(piece: number, blockIndexes: Map<string, number>): boolean {
    let hasProgress = false;
    for (const download of this.downloads) {
      const { sourceId, originIndex } = download.transfer;
      const key = `${download.piece} ${sourceId} ${originIndex}`;
      const index = Math.floor((download.offset + download.receivedBytes) / BLOCK_BYTES);
      const isRelevant = download.piece === piece || !this.faultsByPiece.has(piece);
      if (isRelevant && download.receivedBytes > 0 && index > (blockIndexes.get(key) ?? -1)) {
        blockIndexes.set(key, index);
        hasProgress = true;
      }
    }
    return hasProgress;
  }

  /** Returns why no source supplies `piece`, if that is known. */
  findFault(piece: number): SowatchError | undefined {
    const error = this.faultsByPiece.get(piece)?.error;
    return error?.code === "corrupt" ? error : (this.refusal ?? error);
  }

  cancelDownloads(): void {
    this.downloads.forEach((download) => download.cancel());
  }

  onBytesReceived(download: Download, byteCount: number): void {
    this.parts.recorder.statistics[`${download.source}Bytes`] += byteCount;
    void this.runChecks(download);
  }

  onFailed(download: Download): void {
    const { refusalStatus: status, transfer, source, piece } = download;
    // A ticket is also refused outside its window, which says nothing about access.
    if (isRefusal(status) && source !== "peer" && (transfer.ticket === "" || status === 410)) {
      this.refusal = new SowatchError("refused", `the ${source} answered ${status}`, status);
      if (source === "server") {
        this.parts.grant.requestDescriptor();
      }
    }
    if (source === "origin") {
      const message = `the origin ${status === 0 ? "failed" : `answered ${status}`} for piece ${piece}`;
      const offset = download.offset + download.receivedBytes;
      this.recordFault(download, new SowatchError("unavailable", message, status), offset);
    }
    this.endDownload(download, "failed");
    this.parts.driver.callAgent((agent) => agent.onTransferFailed(transfer, status !== 0));
  }

  onCancelled(download: Download): void {
    const { source, receivedBytes, startMs, isEnded } = download;
    const isSilent = receivedBytes === 0 && performance.now() - startMs >= SILENT_ORIGIN_MS;
    if (source === "origin" && isSilent && !isEnded) {
      this.parts.origins.reportFault(download);
    }
    this.endDownload(download, "cancelled");
  }

  private async fetchPiece(download: Download): Promise<void> {
    const { sourceId, endpoint, ticket, offset, length, piece } = download.transfer;
    const isWholePiece = length === this.parts.manifest.getPieceLength(piece);
    const url = this.parts.servers.formatUrl(sourceId, endpoint, `pieces/${piece}`, ticket);
    const response = await fetch(url, {
      headers: isWholePiece ? {} : formatRange(offset, length),
      credentials: "omit",
      signal: download.controller.signal,
    });
    download.isConnected = true;
    if (response.status === (isWholePiece ? 200 : 206)) {
      await readBody(response, (chunk) => download.appendBytes(chunk));
    } else {
      download.fail(response.status);
    }
  }

  private requestNeededHashes(download: Download): void {
    if (!this.isWholePiece(download)) {
      this.parts.tree.requestHashes(download.piece);
    }
  }

  private isWholePiece({ startOffset, endOffset, piece }: Download): boolean {
    return startOffset === 0 && endOffset === this.parts.manifest.getPieceLength(piece);
  }

  private async runChecks(download: Download): Promise<void> {
    const isRunning = this.checks.has(download);
    this.checks.set(download, true);
    if (!isRunning) {
      while (this.checks.get(download) && !download.isEnded) {
        this.checks.set(download, false);
        await this.checkDownload(download);
      }
      this.checks.delete(download);
    }
  }

  /** A received download that is neither verified by blocks nor a whole piece waits for hashes. */
  private async checkDownload(download: Download): Promise<void> {
    const { memory, tree, cache, driver } = this.parts;
    const { piece, startOffset, endOffset, isReceived } = download;
    if (tree.hasHashes(piece)) {
      download.corruptOffset = await this.verifyBlocks(
        download,
        download.offset + download.receivedBytes,
      );
    }
    if (download.corruptOffset >= 0) {
      this.finishDownload(download, false);
      return;
    }
    if (!isReceived) {
      // A reader that moved on before the end of the transfer would have it cancelled.
      if (!download.isReceived) {
        memory.notifyReaders();
      }
      return;
    }
    const isWholePiece = this.isWholePiece(download);
    const bytes = isWholePiece ? download.readBytes(0, endOffset) : memory.findPiece(piece);
    if (!bytes) {
      if (memory.findMissingBlock(piece, startOffset) >= endOffset) {
        this.finishDownload(download, true);
      }
      return;
    }
    const { isVerified, isStored } = await cache.addPiece(piece, bytes);
    if (!isVerified && !isWholePiece) {
      tree.disable();
      memory.removePiece(piece);
    }
    download.isPieceComplete = isVerified;
    download.isPieceStored = isStored;
    this.finishDownload(download, isVerified);
    memory.notifyReaders();
    // The agent knows nothing of a piece whose transfer it cancelled during these checks.
    if (isStored && ![...this.downloads].some((other) => other.piece === piece)) {
      driver.callAgent((agent) => agent.addPiece(cache.titleId, piece));
    }
  }

  /** Adds the missing blocks before `endOffset`. Returns the first corrupt one's offset, or -1. */
  private async verifyBlocks(segment: Download, endOffset: number): Promise<number> {
    const { manifest, memory, tree } = this.parts;
    const { piece, previous } = segment;
    const earlierOffset = previous ? await this.verifyBlocks(previous, segment.offset) : -1;
    const pieceLength = manifest.getPieceLength(piece);
    const results = [];
    // A block that began in the previous segment has no single source.
    let offset = memory.findMissingBlock(piece, segment.offset + BLOCK_BYTES - 1);
    while (offset < endOffset && Math.min(pieceLength, offset + BLOCK_BYTES) <= endOffset) {
      const blockOffset = offset;
      const block = segment.readBytes(offset, Math.min(pieceLength, offset + BLOCK_BYTES));
      results.push(
        tree.matchesBlock(piece, offset, block).then((isMatch) => {
          if (isMatch) {
            memory.addBlock(piece, blockOffset, block);
          }
          return isMatch === false ? blockOffset : -1;
        }),
      );
      offset = memory.findMissingBlock(piece, offset + BLOCK_BYTES);
    }
    return [earlierOffset, ...(await Promise.all(results))].find((result) => result >= 0) ?? -1;
  }

  private finishDownload(download: Download, isVerified: boolean): void {
    if (download.isEnded) {
      return;
    }
    const { source, piece, offset, corruptOffset, previous } = download;
    if (isVerified) {
      const faultOffset = this.faultsByPiece.get(piece)?.offset ?? -1;
      if (download.startOffset <= faultOffset && faultOffset < download.endOffset) {
        this.faultsByPiece.delete(piece);
      }
      this.refusal = source === "peer" ? this.refusal : undefined;
    } else if (source !== "peer" && (!previous || corruptOffset >= offset)) {
      const message = `piece ${piece} from the ${source} does not match the manifest`;
      const error = new SowatchError("corrupt", message);
      this.recordFault(download, error, Math.max(offset, corruptOffset));
    }
    this.parts.recorder.statistics.rejectedTransferCount += Number(!isVerified);
    this.endDownload(download, isVerified ? "verified" : "rejected");
    this.parts.driver.callAgent((agent) => agent.onTransferFinished(download.transfer, isVerified));
  }

  private recordFault(download: Download, error: SowatchError, offset: number): void {
    const { faultsByPiece } = this;
    if (faultsByPiece.size >= MAX_FAULT_COUNT) {
      faultsByPiece.clear();
    }
    if (error.code === "corrupt" || faultsByPiece.get(download.piece)?.error.code !== "corrupt") {
      faultsByPiece.set(download.piece, { error, offset });
    }
    if (download.source === "origin") {
      this.parts.origins.reportFault(download);
    }
  }

  private endDownload(download: Download, outcome: Events["transfer"]["outcome"]): void {
    if (this.downloads.delete(download)) {
      download.controller.abort();
      this.parts.memory.notifyReaders();
      this.parts.recorder.emitEvent("transfer", {
        piece: download.piece,
        source: download.source,
        sourceId: download.transfer.sourceId,
        byteCount: download.receivedBytes,
        durationMs: Math.round(performance.now() - download.startMs),
        outcome,
      });
    }
  }
}
