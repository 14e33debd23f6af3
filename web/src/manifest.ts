import { areEqual, createView, hashBytes, readLong, type Bytes } from "./bytes.js";
import { SowatchError } from "./errors.js";

export const HASH_BYTES = 32;
const DIRECTORY_VERSION = 2;
const HEADER_BYTES = 24;

/** A file is its head, followed by its tail from the title's bytes. */
export interface TitleFile {
  path: string;
  head: Bytes;
  tailOffset: number;
  tailLength: number;
}

/** The manifest of an HLS or DASH title. docs/pieces.md has the encoding. */
export class Manifest {
  readonly byteCount: number;
  readonly pieceBytes: number;

  /** The first piece, the end piece and the piece duration of each track. */
  readonly tracks: Int32Array;

  /** The entry playlist comes first. */
  readonly files: TitleFile[];

  private readonly filesByPath: Map<string, TitleFile>;

  /** `encoding` has matched the descriptor's digest. */
  constructor(private readonly encoding: Bytes) {
    const view = createView(encoding);
    if (view.getInt32(4) !== DIRECTORY_VERSION) {
      throw new SowatchError("unavailable", "the title is a single file; expected HLS or DASH");
    }
    this.byteCount = readLong(encoding, 8);
    this.pieceBytes = view.getInt32(16);
    let offset = encoding.length - view.getInt32(20);
    const takeBytes = (length: number) => encoding.subarray(offset, (offset += length));
    const takeInteger = () => createView(takeBytes(4)).getInt32(0);
    const decoder = new TextDecoder();
    this.tracks = Int32Array.from({ length: 3 * takeInteger() }, takeInteger);
    this.files = Array.from({ length: takeInteger() }, () => ({
      path: decoder.decode(takeBytes(takeInteger())),
      head: takeBytes(takeInteger()),
      tailOffset: readLong(takeBytes(8), 0),
      tailLength: readLong(takeBytes(8), 0),
    }));
    this.filesByPath = new Map(this.files.map((file) => [file.path.normalize(), file]));
  }

  /** The playlists of a title on S3 may have a plus sign for each space. */
  findFile(path: string): TitleFile | undefined {
    const key = path.normalize();
    return this.filesByPath.get(key) ?? this.filesByPath.get(key.replaceAll("+", " "));
  }

  /** Returns the files with bytes from `start` to before `end`. Those between files are zeros. */
  listFiles(start: number, end: number): TitleFile[] {
    return this.files
      .filter(
        ({ tailOffset, tailLength }) =>
          tailLength > 0 && tailOffset < end && tailOffset + tailLength > start,
      )
      .sort((first, second) => first.tailOffset - second.tailOffset);
  }

  getPieceCount(): number {
    return Math.ceil(this.byteCount / this.pieceBytes);
  }

  getPieceLength(piece: number): number {
    return Math.min(this.pieceBytes, this.byteCount - piece * this.pieceBytes);
  }

  /** Returns the offset in `piece` at which a track's padding begins, or the piece's length. */
  findPaddingOffset(piece: number): number {
    const start = piece * this.pieceBytes;
    const length = this.getPieceLength(piece);
    const last = this.listFiles(start, start + length).pop();
    return last ? Math.min(length, last.tailOffset + last.tailLength - start) : 0;
  }

  getPieceHash(piece: number): Bytes {
    const offset = HEADER_BYTES + piece * HASH_BYTES;
    return this.encoding.slice(offset, offset + HASH_BYTES);
  }

  async matchesPiece(piece: number, bytes: Bytes): Promise<boolean> {
    return areEqual(await hashBytes(bytes), this.getPieceHash(piece));
  }
}
