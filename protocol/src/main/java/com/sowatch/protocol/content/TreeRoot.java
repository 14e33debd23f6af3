package com.sowatch.protocol.content;

import com.sowatch.protocol.Arguments;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * What the catalogue and a descriptor say about a title's tree. It authenticates every part.
 *
 * @param digest the hash of the tree's header, as 64 lowercase hexadecimal digits
 */
public record TreeRoot(String digest, int headerBytes) {
  public TreeRoot {
    if (digest == null || !Manifest.isDigest(digest)) {
      throw new IllegalArgumentException("a tree's digest must be 64 lowercase hexadecimal digits");
    }
    Arguments.checkRange("headerBytes", headerBytes, 1, FileIndex.MAX_ENCODED_BYTES);
  }

  public TreePart locateHeader() {
    return new TreePart(0, headerBytes, ByteBuffer.wrap(HexFormat.of().parseHex(digest)));
  }
}
