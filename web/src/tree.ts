import type { Descriptor } from "./account.js";
import { areEqual, createView, hashBytes, joinBytes, parseHex, readLong } from "./bytes.js";
import type { Bytes } from "./bytes.js";
import { HASH_BYTES, type Manifest } from "./manifest.js";
import type { Servers } from "./servers.js";
import { limitWait } from "./timers.js";

export const BLOCK_BYTES = 16_384;

const HashKind = { BLOCK: 0, PIECE: 1, INNER_NODE: 2, PART: 3 };
const ROOT_NODE_OFFSET = 56;
const RECORDS_FIELD_OFFSET = 88;
const MAX_RECORD_COUNT = 256;

/** A reader waits this long for block hashes, and then for whole pieces. */
const RECORD_TIMEOUT_MS = 2_000;

const RETRY_INTERVAL_MS = 10_000;

/** Resolves to undefined if the title has no tree, or no host supplies it. */
export async function fetchTreeHeader(
  servers: Servers,
  { tree }: Descriptor,
): Promise<Bytes | undefined> {
  if (!tree) {
    return undefined;
  }
  const isAuthentic = async (bytes: Bytes) =>
    areEqual(await hashNode(HashKind.PART, 0, bytes.length, bytes), parseHex(tree.digest));
  return servers
    .fetchMetadata("tree", isAuthentic, { offset: 0, length: tree.header_bytes })
    .catch(() => undefined);
}

/** Verifies single blocks, so that a segment need not wait for whole pieces. See docs/pieces.md. */
export class Tree {
  private readonly recordsByPiece = new Map<number, Bytes>();
  private readonly requestedPieces = new Set<number>();
  private retryMs = 0;

  /** `header` is undefined if there is no tree. `onChanged` runs when a request for hashes ends. */
  constructor(
    private readonly servers: Servers,
    private readonly manifest: Manifest,
    private header: Promise<Bytes | undefined> | undefined,
    private readonly onChanged: () => void,
  ) {}

  hasHashes(piece: number): boolean {
    return this.recordsByPiece.has(piece);
  }

  /** Returns whether the hashes of `piece` are at hand, or can be expected with its bytes. */
  canVerifyBlocks(piece: number): boolean {
    return (
      this.hasHashes(piece) || (this.header !== undefined && performance.now() >= this.retryMs)
    );
  }

  requestHashes(piece: number): void {
    if (this.hasHashes(piece) || !this.canVerifyBlocks(piece) || this.requestedPieces.has(piece)) {
      return;
    }
    this.requestedPieces.add(piece);
    void limitWait(this.fetchRecord(piece), RECORD_TIMEOUT_MS)
      .catch(() => undefined)
      .then(() => {
        this.requestedPieces.delete(piece);
        this.retryMs = this.hasHashes(piece) ? 0 : performance.now() + RETRY_INTERVAL_MS;
        this.onChanged();
      });
  }

  /** Returns undefined if the hashes of `piece` are not at hand. */
  async matchesBlock(piece: number, offset: number, bytes: Bytes): Promise<boolean | undefined> {
    const record = this.recordsByPiece.get(piece);
    const position = piece * this.manifest.pieceBytes + offset;
    const hashOffset = (offset / BLOCK_BYTES) * HASH_BYTES;
    return (
      record &&
      areEqual(
        await hashNode(HashKind.BLOCK, position, bytes.length, bytes),
        record.subarray(hashOffset, hashOffset + HASH_BYTES),
      )
    );
  }

  /** Call if verified blocks do not make up the manifest's piece. */
  disable(): void {
    this.header = undefined;
    this.recordsByPiece.clear();
  }

  private async fetchRecord(piece: number): Promise<void> {
    const header = await this.header;
    if (!header) {
      this.disable();
      return;
    }
    const treeHeight = 32 - Math.clz32(this.manifest.getPieceCount() - 1);
    const length = this.countHashBytes(0) + treeHeight * HASH_BYTES;
    const rootNode = header.subarray(ROOT_NODE_OFFSET, ROOT_NODE_OFFSET + HASH_BYTES);
    const record = await this.servers.fetchMetadata(
      "tree",
      async (bytes) =>
        bytes.length === length && areEqual(await this.computeRoot(piece, bytes), rootNode),
      { offset: readLong(header, RECORDS_FIELD_OFFSET) + piece * length, length },
    );
    this.recordsByPiece.set(piece, record);
    const [oldestPiece] = this.recordsByPiece.keys();
    if (this.recordsByPiece.size > MAX_RECORD_COUNT && oldestPiece !== undefined) {
      this.recordsByPiece.delete(oldestPiece);
    }
  }

  private async computeRoot(piece: number, record: Bytes): Promise<Bytes> {
    const blockHashes = record.subarray(0, this.countHashBytes(piece));
    let node = await hashNode(
      HashKind.PIECE,
      piece,
      this.manifest.getPieceLength(piece),
      blockHashes,
    );
    const siblings = record.subarray(this.countHashBytes(0));
    for (let height = 1; height * HASH_BYTES <= siblings.length; height++) {
      const sibling = siblings.subarray((height - 1) * HASH_BYTES, height * HASH_BYTES);
      const isLeft = ((piece >> (height - 1)) & 1) === 0;
      const children = isLeft ? joinBytes(node, sibling) : joinBytes(sibling, node);
      node = await hashNode(
        HashKind.INNER_NODE,
        (piece >> height) << height,
        1 << height,
        children,
      );
    }
    return node;
  }

  private countHashBytes(piece: number): number {
    return Math.ceil(this.manifest.getPieceLength(piece) / BLOCK_BYTES) * HASH_BYTES;
  }
}

function hashNode(kind: number, index: number, length: number, input: Bytes): Promise<Bytes> {
  const prefix = new Uint8Array(13);
  const view = createView(prefix);
  view.setUint8(0, kind);
  view.setBigInt64(1, BigInt(index));
  view.setInt32(9, length);
  return hashBytes(joinBytes(prefix, input));
}
