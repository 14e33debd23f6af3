package com.sowatch.source.storage;

import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The location of a piece's bytes, and the hash that they must match. */
public record StoredPiece(int index, int length, Path path, long offset, HashSource hashes) {
  /** Supplies the published hashes of a title's pieces. Equal sources supply equal hashes. */
  public interface HashSource {
    /** Returns the hash of {@code piece}, whose file is open as {@code file}. */
    ByteBuffer readHash(FileChannel file, int piece) throws IOException;
  }

  /** The bytes on disk are not the piece. */
  public static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedException(StoredPiece piece) {
      super("piece " + piece.index + " in " + piece.path + " does not match the manifest");
    }
  }

  private record LoadedHashes(Manifest manifest) implements HashSource {
    @Override
    public ByteBuffer readHash(FileChannel file, int piece) {
      return manifest.getPieceHash(piece);
    }
  }

  public StoredPiece(Manifest manifest, int index, Path path, long offset) {
    this(index, manifest.getPieceLength(index), path, offset, new LoadedHashes(manifest));
  }

  /** Reads the piece into a new array, and checks it. */
  public byte[] readVerifiedBytes() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    try (FileChannel file = FileChannel.open(path)) {
      readAndVerify(file, buffer);
    }
    return buffer.array();
  }

  /** Reads the piece from the open {@code file} into {@code buffer}, and checks it. */
  void readAndVerify(FileChannel file, ByteBuffer buffer) throws IOException {
    if (file.size() < offset + length) {
      throw new DamagedException(this);
    }
    byte[] actual =
        Manifest.hashBytes(FileIo.readFully(file, offset, buffer.clear().limit(length)));
    if (!ByteBuffer.wrap(actual).equals(hashes.readHash(file, index))) {
      throw new DamagedException(this);
    }
  }
}
