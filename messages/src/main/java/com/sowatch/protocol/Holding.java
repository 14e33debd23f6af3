package com.sowatch.protocol;

import java.nio.ByteBuffer;

/**
 * Everything that a source holds in one scope. It replaces the scope's previous value, so an empty
 * set is an eviction.
 *
 * @param scope for a peer, a title id; for a server, a title id divided by {@link
 *     Limits#TITLES_PER_SCOPE}
 * @param items for a peer, piece indexes; for a server, the remainders of the ids of whole titles
 */
public record Holding(int scope, RangeSet items) {
  public Holding {
    Arguments.checkRange("scope", scope, 0, Limits.MAX_TITLE_ID);
    if (!items.isEmpty()) {
      Arguments.checkRange(
          "end of items", items.getEnd(items.getRangeCount() - 1), 1, Limits.MAX_PIECE_COUNT);
    }
  }

  /** Returns the number of bytes that {@link #encode} writes. */
  public int getEncodedLength() {
    return Varint.getLength(scope) + items.getEncodedLength();
  }

  /** Writes the form that datagrams and shard records share. */
  public void encode(ByteBuffer buffer) {
    Varint.write(buffer, scope);
    items.encode(buffer);
  }

  /** Reads what {@link #encode} wrote; throws {@link IllegalArgumentException} if malformed. */
  public static Holding decode(ByteBuffer buffer) {
    return new Holding(Varint.read(buffer), RangeSet.decode(buffer));
  }
}
