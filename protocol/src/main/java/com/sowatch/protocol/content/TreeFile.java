package com.sowatch.protocol.content;

import com.sowatch.protocol.OriginFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file in a tree's directory page.
 *
 * @param entry its head is empty if {@code headPart} is set
 * @param headPart where the head is, if it is too long for the page
 */
public record TreeFile(FileIndex.Entry entry, @Nullable TreePart headPart) {
  /** Enough for a master playlist, a key or initialization data. */
  static final int MAX_INLINE_HEAD_BYTES = 2_048;

  /** Searches a verified directory page. */
  public static @Nullable TreeFile findInPage(ByteBuffer page, String path) {
    for (ByteBuffer input = page.duplicate(); input.hasRemaining(); ) {
      TreeFile file = decodeFile(input);
      if (file.entry.path().equals(path)) {
        return file;
      }
    }
    return null;
  }

  /** Returns where an origin has the files of a verified directory page. */
  public static List<OriginFiles.Extent> listExtents(ByteBuffer page) {
    List<OriginFiles.Extent> extents = new ArrayList<>();
    for (ByteBuffer input = page.duplicate(); input.hasRemaining(); ) {
      TreeFile file = decodeFile(input);
      if (file.entry.tailLength() > 0) {
        extents.add(
            new OriginFiles.Extent(
                file.entry.path(),
                file.getHeadLength(),
                file.entry.tailOffset(),
                file.entry.tailLength(),
                List.of()));
      }
    }
    return extents;
  }

  public int getHeadLength() {
    return headPart == null ? entry.head().remaining() : headPart.length();
  }

  static int computeEncodedLength(FileIndex.Entry entry) {
    int headLength = entry.head().remaining();
    return FileIndex.computePathLength(entry.path())
        + 2 * Long.BYTES
        + Integer.BYTES
        + (headLength <= MAX_INLINE_HEAD_BYTES ? headLength : Long.BYTES + Manifest.HASH_BYTES);
  }

  void encodeFile(ByteBuffer output) {
    FileIndex.encodePath(entry.path(), output);
    output.putLong(entry.tailOffset()).putLong(entry.tailLength()).putInt(getHeadLength());
    if (headPart == null) {
      output.put(entry.head());
    } else {
      output.putLong(headPart.offset()).put(headPart.hash());
    }
  }

  private static TreeFile decodeFile(ByteBuffer input) {
    String path = FileIndex.decodePath(input);
    long tailOffset = input.getLong();
    long tailLength = input.getLong();
    int headLength = input.getInt();
    boolean isInline = headLength <= MAX_INLINE_HEAD_BYTES;
    ByteBuffer head = FileIndex.takeBytes(input, isInline ? headLength : 0);
    return new TreeFile(
        new FileIndex.Entry(path, head, tailOffset, tailLength),
        isInline
            ? null
            : new TreePart(
                input.getLong(), headLength, FileIndex.takeBytes(input, Manifest.HASH_BYTES)));
  }
}
