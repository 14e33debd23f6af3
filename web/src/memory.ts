import type { AgentMemory } from "sowatch-agent";
import type { Bytes } from "./bytes.js";
import type { Manifest } from "./manifest.js";
import { BLOCK_BYTES, type Tree } from "./tree.js";

const MAX_BYTES = 32_000_000;
const MIN_PIECE_COUNT = 4;
const MAX_PIECE_COUNT = 1_024;
const MAX_INTEGER = 2 ** 31 - 1;

interface Entry {
  bytes: Bytes;
  /** 1 for each verified block. */
  blocks: Uint8Array;
}

/** The verified blocks and pieces of the open title. The least recently used piece is evicted. */
export class PieceMemory implements AgentMemory {
  private readonly entriesByPiece = new Map<number, Entry>();
  private readonly listeners = new Set<() => void>();

  constructor(
    private readonly manifest: Manifest,
    private readonly tree: Tree,
  ) {}

  containsPiece(piece: number): boolean {
    return this.entriesByPiece.get(piece)?.blocks.includes(0) === false;
  }

  getCapacity(): number {
    const count = Math.floor(MAX_BYTES / this.manifest.pieceBytes);
    return Math.min(MAX_PIECE_COUNT, Math.max(MIN_PIECE_COUNT, count));
  }

  canVerifyBlocks(piece: number): boolean {
    return this.containsPiece(piece) || this.tree.canVerifyBlocks(piece);
  }

  findMissingBlock(piece: number, offset: number): number {
    const firstIndex = Math.floor(offset / BLOCK_BYTES);
    const blocks = this.entriesByPiece.get(piece)?.blocks ?? new Uint8Array();
    const index = blocks.indexOf(0, firstIndex);
    return (index < 0 ? Math.max(firstIndex, blocks.length) : index) * BLOCK_BYTES;
  }

  findVerifiedBlock(piece: number, offset: number): number {
    const blocks = this.entriesByPiece.get(piece)?.blocks;
    const index = blocks?.indexOf(1, Math.floor(offset / BLOCK_BYTES)) ?? -1;
    return index < 0 ? MAX_INTEGER : index * BLOCK_BYTES;
  }

  listPartialPieces(): Int32Array {
    return Int32Array.from(this.entriesByPiece.keys()).filter(
      (piece) => !this.containsPiece(piece),
    );
  }

  /** Returns the verified bytes that follow each other from `offset`, if there are any. */
  findBytes(piece: number, offset: number): Bytes | undefined {
    const entry = this.entriesByPiece.get(piece);
    const endOffset = this.findMissingBlock(piece, offset);
    if (!entry || endOffset <= offset) {
      return undefined;
    }
    this.putEntry(piece, entry);
    return entry.bytes.subarray(offset, endOffset);
  }

  findPiece(piece: number): Bytes | undefined {
    return this.containsPiece(piece) ? this.entriesByPiece.get(piece)?.bytes : undefined;
  }

  addBlock(piece: number, offset: number, bytes: Bytes): void {
    const entry = this.entriesByPiece.get(piece) ?? this.createEntry(piece);
    entry.bytes.set(bytes, offset);
    entry.blocks[offset / BLOCK_BYTES] = 1;
    this.putEntry(piece, entry);
  }

  addPiece(piece: number, bytes: Bytes): void {
    const blocks = new Uint8Array(Math.ceil(bytes.length / BLOCK_BYTES)).fill(1);
    this.putEntry(piece, { bytes, blocks });
  }

  removePiece(piece: number): void {
    this.entriesByPiece.delete(piece);
  }

  notifyReaders(): void {
    this.listeners.forEach((listener) => listener());
    this.listeners.clear();
  }

  /** Resolves at the next `notifyReaders`. */
  waitForChange(): Promise<void> {
    return new Promise((resolve) => this.listeners.add(resolve));
  }

  /** A track's padding is zeros, which no reader asks for. The piece's hash still covers them. */
  private createEntry(piece: number): Entry {
    const bytes = new Uint8Array(this.manifest.getPieceLength(piece));
    const blocks = new Uint8Array(Math.ceil(bytes.length / BLOCK_BYTES));
    blocks.fill(1, Math.ceil(this.manifest.findPaddingOffset(piece) / BLOCK_BYTES));
    return { bytes, blocks };
  }

  private putEntry(piece: number, entry: Entry): void {
    this.entriesByPiece.delete(piece);
    this.entriesByPiece.set(piece, entry);
    const [oldestPiece] = this.entriesByPiece.keys();
    if (this.entriesByPiece.size > this.getCapacity() && oldestPiece !== undefined) {
      this.removePiece(oldestPiece);
    }
  }
}
