import type { Bytes } from "./bytes.js";
import { SowatchError } from "./errors.js";
import type { TitleFile } from "./manifest.js";
import { addAbortListener, limitWait } from "./timers.js";
import type { TransferParts, Transfers } from "./transfers.js";

/** The agent would take a longer step for a seek. */
const MAX_STEP_BYTES = 256 * 1_024;

/** A read fails after this long without progress: twice a piece's deadline. */
const STALL_TIMEOUT_MS = 8_000;

const CHECK_INTERVAL_MS = 500;

/** One request of the player. `endOffset` is exclusive. */
export interface ReadRequest {
  offset?: number | undefined;
  endOffset?: number | undefined;
  signal: AbortSignal;
  /** The player's element. Its buffer shows whether a wait threatens playback. */
  media: HTMLMediaElement | null;
  /** Gets the bytes that have been verified so far, and their total. */
  onProgress?: (byteCount: number, totalBytes: number) => void;
}

/** Reads the verified bytes of files, and tells the agent where the player is. */
export class TitleReader {
  private latestReaderId = 0;

  constructor(
    private readonly parts: TransferParts,
    private readonly transfers: Transfers,
    private readonly lifetime: AbortSignal,
  ) {}

  async readFile(file: TitleFile, request: ReadRequest): Promise<Bytes> {
    const { head, tailOffset, tailLength } = file;
    const { offset = 0 } = request;
    const endOffset = Math.min(request.endOffset ?? Infinity, head.length + tailLength);
    const output = new Uint8Array(Math.max(0, endOffset - offset));
    const headPart = head.subarray(offset, endOffset);
    output.set(headPart);
    if (headPart.length < output.length) {
      const start = tailOffset + Math.max(0, offset - head.length);
      await this.readTail(start, output.subarray(headPart.length), request);
    }
    return output;
  }

  private async readTail(start: number, output: Bytes, request: ReadRequest): Promise<void> {
    const { manifest, memory, cache, tree, driver } = this.parts;
    const readerId = ++this.latestReaderId;
    // The agent may wait for a peer until the buffer runs low.
    let progressMs = performance.now() + Math.max(0, measureBufferMs(request.media));
    const blockIndexes = new Map<string, number>();
    const end = start + output.length;
    const removeListener = addAbortListener(request.signal, () => memory.notifyReaders());
    let position = start;
    let awaitedPosition = -1;
    try {
      while (position < end) {
        request.signal.throwIfAborted();
        this.lifetime.throwIfAborted();
        const piece = Math.floor(position / manifest.pieceBytes);
        const bytes = memory.findBytes(piece, position % manifest.pieceBytes);
        if (bytes) {
          const length = Math.min(bytes.length, end - position, MAX_STEP_BYTES);
          output.set(bytes.subarray(0, length), position - start);
          driver.callAgent((agent) => {
            agent.recordRead(position, 0);
            agent.recordRead(position + length - 1, length);
          });
          position += length;
          request.onProgress?.(position - start, output.length);
        } else if (cache.containsPiece(cache.titleId, piece)) {
          const stored = await cache.readPiece(cache.titleId, piece);
          if (stored) {
            memory.addPiece(piece, stored);
          }
        } else {
          const hasProgress = this.transfers.detectProgress(piece, blockIndexes);
          if (hasProgress || awaitedPosition !== position) {
            progressMs = Math.max(progressMs, performance.now());
          }
          if (awaitedPosition !== position) {
            awaitedPosition = position;
            tree.requestHashes(piece);
            driver.callAgent((agent) =>
              agent.awaitBytes(readerId, position, end, measureBufferMs(request.media)),
            );
          }
          this.checkProgress(piece, progressMs);
          await limitWait(memory.waitForChange(), CHECK_INTERVAL_MS);
        }
      }
    } finally {
      removeListener();
      driver.callAgent((agent) => agent.closeReader(readerId, position < end ? -1 : end - 1));
    }
  }

  private checkProgress(piece: number, progressMs: number): void {
    if (performance.now() - progressMs >= STALL_TIMEOUT_MS) {
      const message = `no source has supplied piece ${piece} for ${STALL_TIMEOUT_MS} ms`;
      throw this.transfers.findFault(piece) ?? new SowatchError("unavailable", message);
    }
  }
}

/** Returns how long the player can play on, or -1 while it is starting or seeking. */
function measureBufferMs(media: HTMLMediaElement | null): number {
  if (!media || media.seeking || media.played.length === 0) {
    return -1;
  }
  const { buffered, currentTime, playbackRate } = media;
  for (let index = 0; index < buffered.length; index++) {
    if (buffered.start(index) <= currentTime && currentTime < buffered.end(index)) {
      return Math.round((1_000 * (buffered.end(index) - currentTime)) / Math.max(1, playbackRate));
    }
  }
  return 0;
}
