package com.sowatch.protocol.content;

import com.sowatch.protocol.Arguments;
import java.nio.ByteBuffer;

/** The location and the hash of a tree's header, of a directory page, or of a file's head. */
public record TreePart(long offset, int length, ByteBuffer hash) {
  static final int ENCODED_BYTES = Long.BYTES + Integer.BYTES + Manifest.HASH_BYTES;

  public TreePart {
    Arguments.checkRange("a part's offset", offset, 0, Long.MAX_VALUE / 2);
    Arguments.checkRange("a part's length", length, 1, FileIndex.MAX_ENCODED_BYTES);
    hash = hash.slice().asReadOnlyBuffer();
  }

  static TreePart fromBytes(long offset, ByteBuffer bytes) {
    int length = bytes.remaining();
    return new TreePart(offset, length, TreeHash.PART.computeHash(offset, length, bytes));
  }

  @Override
  public ByteBuffer hash() {
    return hash.duplicate();
  }

  /** Returns {@code bytes}, or throws {@link IllegalArgumentException} if they are not the part. */
  public ByteBuffer verifyBytes(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).asReadOnlyBuffer();
    if (!equals(fromBytes(offset, buffer))) {
      throw new IllegalArgumentException(
          "the tree's part at offset " + offset + " does not match its hash");
    }
    return buffer;
  }
}
