package com.sowatch.protocol;

import java.util.List;

/**
 * The files of an origin that hold the bytes of a title, or of one of its pieces.
 *
 * @param files in the order of their offsets. The title's bytes between them are zeros
 */
public record OriginFiles(List<Extent> files) {
  /**
   * The {@code length} bytes from {@code fileOffset} to the end of one file.
   *
   * @param path relative to an origin's URL and not percent-encoded; empty for a single file
   * @param queries for each origin, the query that signs the file's URL, or an empty string if the
   *     query of the origin's URL applies. Empty if that applies for all. They are secrets
   */
  public record Extent(
      String path, long fileOffset, long titleOffset, long length, List<String> queries) {
    public Extent {
      Arguments.checkRange("fileOffset", fileOffset, 0, Long.MAX_VALUE / 2);
      Arguments.checkRange("titleOffset", titleOffset, 0, Long.MAX_VALUE / 2);
      Arguments.checkRange("length", length, 1, Long.MAX_VALUE / 2);
      queries = List.copyOf(queries);
    }

    public long getTitleEnd() {
      return titleOffset + length;
    }

    @Override
    public String toString() {
      return "Extent[" + path + "]";
    }
  }

  public OriginFiles {
    files = List.copyOf(files);
    for (int index = 1; index < files.size(); index++) {
      Arguments.checkRange(
          "titleOffset",
          files.get(index).titleOffset,
          files.get(index - 1).getTitleEnd(),
          Long.MAX_VALUE);
    }
  }

  public static OriginFiles forSingleFile(long byteCount) {
    return new OriginFiles(List.of(new Extent("", 0, 0, byteCount, List.of())));
  }

  /**
   * Returns the files that have any of the title's bytes from {@code start} to before {@code end}.
   */
  public OriginFiles selectRange(long start, long end) {
    int first = 0;
    for (int limit = files.size(); first < limit; ) {
      int middle = (first + limit) >>> 1;
      if (files.get(middle).getTitleEnd() <= start) {
        first = middle + 1;
      } else {
        limit = middle;
      }
    }
    int last = first;
    while (last < files.size() && files.get(last).titleOffset < end) {
      last++;
    }
    return new OriginFiles(files.subList(first, last));
  }

  public OriginFiles selectPiece(Title title, int piece) {
    long start = (long) piece * title.pieceBytes();
    return selectRange(start, start + title.getPieceLength(piece));
  }
}
