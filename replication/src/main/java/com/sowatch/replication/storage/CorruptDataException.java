package com.sowatch.replication.storage;

import java.io.IOException;
import java.nio.file.Path;

/** A file was read without an I/O error, but its content is not what was written. */
final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptDataException(Path path, String problem) {
    super(path + " is corrupt: " + problem);
  }
}
