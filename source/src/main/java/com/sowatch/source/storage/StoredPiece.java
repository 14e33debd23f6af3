package com.sowatch.source.storage;

import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The location of a piece's bytes, and the manifest that they must match. */
public record StoredPiece(Manifest manifest, int index, Path path, long offset) {
  /** The bytes on disk are not the piece. */
  public static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedException(StoredPiece piece) {
      super("piece " + piece.index + " in " + piece.path + " does not match the manifest");
    }
  }

  public int getLength() {
    return manifest.getPieceLength(index);
  }

  /** Reads the piece into a new array, and checks it. */
  public byte[] readVerifiedBytes() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(getLength());
    try (FileChannel file = FileChannel.open(path)) {
      readAndVerify(file, buffer);
    }
    return buffer.array();
  }

  /** Reads the piece from the open {@code file} into {@code buffer}, and checks it. */
  void readAndVerify(FileChannel file, ByteBuffer buffer) throws IOException {
    if (file.size() < offset + getLength()
        || !manifest.matchesPiece(
            index, FileIo.readFully(file, offset, buffer.clear().limit(getLength())))) {
      throw new DamagedException(this);
    }
  }
}
