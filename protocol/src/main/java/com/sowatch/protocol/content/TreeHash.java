package com.sowatch.protocol.content;

import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * The kinds of hash in a title's tree. Each covers its kind, an index and a length, so that no
 * bytes are valid in another role or at another position. docs/pieces.md has the definitions.
 */
enum TreeHash {
  BLOCK(0),
  PIECE(1),
  INNER_NODE(2),
  PART(3);

  private static final int PREFIX_BYTES = 1 + Long.BYTES + Integer.BYTES;

  private final byte tag;

  TreeHash(int tag) {
    this.tag = (byte) tag;
  }

  /** Hashes the remaining bytes of {@code inputs}, without consuming them. */
  ByteBuffer computeHash(long index, int length, ByteBuffer... inputs) {
    MessageDigest sha256 = Manifest.createSha256();
    sha256.update(ByteBuffer.allocate(PREFIX_BYTES).put(tag).putLong(index).putInt(length).flip());
    for (ByteBuffer input : inputs) {
      sha256.update(input.duplicate());
    }
    return ByteBuffer.wrap(sha256.digest());
  }

  /** Returns the node at {@code height} above {@code piece}. Piece nodes have the height 0. */
  static ByteBuffer joinNodes(int piece, int height, ByteBuffer left, ByteBuffer right) {
    return INNER_NODE.computeHash(piece >> height << height, 1 << height, left, right);
  }
}
