package com.sowatch.server.media;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The files of a packager's output. Paths are relative and decoded, with {@code /} as the
 * separator.
 */
interface PackageFiles {
  /**
   * Returns the path that a playlist's reference names. See {@link PackageDirectory#resolveTarget}.
   */
  default String resolveReference(String basePath, String reference) throws IOException {
    return PackageDirectory.resolveTarget(basePath, reference);
  }

  boolean containsFile(String path) throws IOException;

  /**
   * Announces a file that the title has. An unusable one fails this call or {@link #getByteCount}.
   */
  void addFile(String path, FileKind kind) throws IOException;

  /**
   * Announces the bytes that the latest reference to an added file names. {@code endOffset} is 0
   * for the file's end.
   */
  default void addRange(String path, long startOffset, long endOffset) throws IOException {}

  /** Returns the length of a file that was added. */
  long getByteCount(String path) throws IOException;

  /** Returns the first bytes of a file that was added. */
  ByteBuffer readHead(String path, int length) throws IOException;

  byte[] readPlaylist(String path) throws IOException;
}
