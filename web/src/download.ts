import type { AgentDownload, TransferHandle } from "sowatch-agent";
import { areEqual, joinBytes, type Bytes } from "./bytes.js";
import type { SourceKind } from "./events.js";

export const BUSY_STATUS = 503;
const NOT_HELD_STATUS = 404;

export interface DownloadListener {
  onBytesReceived(download: Download, byteCount: number): void;
  onFailed(download: Download): void;
  onCancelled(download: Download): void;
}

/** The bytes of one transfer. Offsets are within the piece. */
export class Download implements AgentDownload {
  readonly piece: number;
  readonly offset: number;
  readonly endOffset: number;
  readonly startMs = performance.now();

  /** Aborts when the download ends, for whatever reason. */
  readonly controller = new AbortController();

  receivedBytes = 0;
  isConnected = false;
  isPieceComplete = false;
  isPieceStored = false;
  corruptOffset = -1;

  /** The status with which the source refused, or 0. */
  refusalStatus = 0;

  private readonly bytes: Bytes;
  private firstChunk = { timeMs: 0, length: 0 };
  private latestChunkMs = 0;

  /** `previous` supplied the bytes from its own offset up to this one's. */
  constructor(
    readonly transfer: TransferHandle,
    readonly source: SourceKind,
    readonly previous: Download | null,
    private readonly listener: DownloadListener,
  ) {
    this.piece = transfer.piece;
    this.offset = transfer.offset;
    this.endOffset = this.offset + transfer.length;
    this.bytes = new Uint8Array(transfer.length);
  }

  get isRetryInvited(): boolean {
    return this.refusalStatus === BUSY_STATUS;
  }

  get isPieceMissing(): boolean {
    return this.refusalStatus === NOT_HELD_STATUS;
  }

  get isEnded(): boolean {
    return this.controller.signal.aborted;
  }

  get isReceived(): boolean {
    return this.receivedBytes === this.bytes.length;
  }

  /** The offset of the first of the previous downloads, or else its own. */
  get startOffset(): number {
    return this.previous?.startOffset ?? this.offset;
  }

  getArrivalBytesPerMs(): number {
    const laterBytes = this.receivedBytes - this.firstChunk.length;
    return laterBytes / Math.max(1, this.latestChunkMs - this.firstChunk.timeMs);
  }

  /** Returns the bytes from `start` to before `end`, also those of the previous downloads. */
  readBytes(start: number, end: number): Bytes {
    const own = this.bytes.subarray(
      Math.max(0, start - this.offset),
      Math.max(0, end - this.offset),
    );
    return this.previous && start < this.offset
      ? joinBytes(this.previous.readBytes(start, Math.min(end, this.offset)), own)
      : own;
  }

  isSegmentCorrupt(endOffset: number, verified: Download): boolean {
    const start = Math.max(this.offset, verified.startOffset);
    const end = Math.min(endOffset, verified.endOffset);
    return start < end && !areEqual(this.readBytes(start, end), verified.readBytes(start, end));
  }

  appendBytes(chunk: Uint8Array): void {
    if (this.isEnded || chunk.length === 0) {
      return;
    }
    if (chunk.length > this.bytes.length - this.receivedBytes) {
      this.fail(400);
      return;
    }
    this.latestChunkMs = performance.now();
    if (this.receivedBytes === 0) {
      this.firstChunk = { timeMs: this.latestChunkMs, length: chunk.length };
    }
    this.bytes.set(chunk, this.receivedBytes);
    this.receivedBytes += chunk.length;
    this.listener.onBytesReceived(this, chunk.length);
  }

  /** Has no effect after the last byte. Without `refusalStatus`, the source is unreachable. */
  fail(refusalStatus = 0): void {
    if (!this.isEnded && !this.isReceived) {
      this.refusalStatus = refusalStatus;
      this.listener.onFailed(this);
    }
  }

  cancel(): void {
    this.listener.onCancelled(this);
  }
}
