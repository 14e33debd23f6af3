package com.sowatch.protocol.content;

import static com.sowatch.protocol.Title.BLOCK_BYTES;
import static com.sowatch.protocol.content.Manifest.HASH_BYTES;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Numbers;
import java.nio.ByteBuffer;

/**
 * The authentic hashes of one piece's blocks. Immutable. In a tree they begin the piece's record,
 * which ends with the siblings of the nodes from the piece up to the root.
 */
public final class BlockHashes {
  private final Manifest.Layout layout;
  private final int piece;
  private final ByteBuffer hashes;

  private BlockHashes(Manifest.Layout layout, int piece, ByteBuffer hashes) {
    this.layout = layout;
    this.piece = piece;
    this.hashes = hashes;
  }

  /** Hashes the remaining bytes of {@code bytes}, which are the whole piece. */
  public static BlockHashes fromPiece(Manifest.Layout layout, int piece, ByteBuffer bytes) {
    int length = layout.getPieceLength(piece);
    Arguments.checkRange("the length of the piece", bytes.remaining(), length, length);
    ByteBuffer hashes = ByteBuffer.allocate(countBlocks(length) * HASH_BYTES);
    for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
      ByteBuffer block =
          bytes.slice(bytes.position() + offset, Math.min(BLOCK_BYTES, length - offset));
      hashes.put(hashBlock(layout, piece, offset, block));
    }
    return new BlockHashes(layout, piece, hashes.flip());
  }

  /** Throws {@link IllegalArgumentException} unless {@code record} is that of the piece. */
  public static BlockHashes fromRecord(TreeHeader header, int piece, byte[] record) {
    Manifest.Layout layout = header.layout();
    int recordBytes = computeRecordBytes(layout);
    Arguments.checkRange("the length of a piece's record", record.length, recordBytes, recordBytes);
    ByteBuffer input = ByteBuffer.wrap(record.clone());
    var result =
        new BlockHashes(
            layout, piece, input.slice(0, countBlocks(layout.getPieceLength(piece)) * HASH_BYTES));
    ByteBuffer node = result.computeNode();
    for (int height = 0; height < computeTreeHeight(layout); height++) {
      ByteBuffer sibling =
          input.slice(computeSiblingsOffset(layout) + height * HASH_BYTES, HASH_BYTES);
      boolean isLeft = (piece >> height & 1) == 0;
      node =
          TreeHash.joinNodes(piece, height + 1, isLeft ? node : sibling, isLeft ? sibling : node);
    }
    if (!node.equals(header.rootNode())) {
      throw new IllegalArgumentException(
          "the record of piece " + piece + " does not match the tree's root");
    }
    return result;
  }

  /** Returns the length of every piece's record. */
  public static int computeRecordBytes(Manifest.Layout layout) {
    return computeSiblingsOffset(layout) + computeTreeHeight(layout) * HASH_BYTES;
  }

  /** Returns whether the remaining bytes of {@code bytes} are exactly the piece's {@code block}. */
  public boolean matchesBlock(int block, ByteBuffer bytes) {
    return hashes
        .slice(block * HASH_BYTES, HASH_BYTES)
        .equals(hashBlock(layout, piece, block * BLOCK_BYTES, bytes));
  }

  /** The last piece's hashes are padded, so that all records have one length. */
  static int computeSiblingsOffset(Manifest.Layout layout) {
    return countBlocks(layout.getPieceLength(0)) * HASH_BYTES;
  }

  static int computeTreeHeight(Manifest.Layout layout) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(layout.getPieceCount() - 1);
  }

  ByteBuffer getHashes() {
    return hashes.asReadOnlyBuffer();
  }

  ByteBuffer computeNode() {
    return TreeHash.PIECE.computeHash(piece, layout.getPieceLength(piece), hashes);
  }

  private static ByteBuffer hashBlock(
      Manifest.Layout layout, int piece, int offset, ByteBuffer bytes) {
    return TreeHash.BLOCK.computeHash(
        (long) piece * layout.pieceBytes() + offset, bytes.remaining(), bytes);
  }

  private static int countBlocks(int byteCount) {
    return Numbers.ceilDiv(byteCount, BLOCK_BYTES);
  }
}
