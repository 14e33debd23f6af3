package com.sowatch.source.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Checks pieces before they are uploaded. A check holds for 30 s unless the file changes, so a
 * popular piece is hashed rarely and is sent from the page cache that was hashed. A cold piece must
 * be read anyway, and the check keeps that read off the event loop. Thread-safe; it blocks.
 */
public final class PieceVerifier {
  private static final long VALIDITY_NS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** Direct, which saves the copy that a read into a heap buffer makes. */
  private static final ThreadLocal<ByteBuffer> READ_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(0));

  private record Key(StoredPiece piece, FileStamp stamp) {}

  /** Oldest first. */
  private final Map<Key, Long> verifiedNs = new LinkedHashMap<>();

  /** Opens the piece's file; throws {@link StoredPiece.DamagedException} if the piece is wrong. */
  public FileChannel openVerifiedFile(StoredPiece piece) throws IOException {
    FileChannel file = FileChannel.open(piece.path());
    try {
      Key key = new Key(piece, FileStamp.readStamp(piece.path()));
      if (!isVerified(key)) {
        if (READ_BUFFER.get().capacity() < piece.length()) {
          READ_BUFFER.set(ByteBuffer.allocateDirect(piece.length()));
        }
        piece.readAndVerify(file, READ_BUFFER.get());
        markVerified(key);
      }
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private synchronized boolean isVerified(Key key) {
    long nowNs = System.nanoTime();
    for (Iterator<Long> oldest = verifiedNs.values().iterator();
        oldest.hasNext()
            && (nowNs - oldest.next() > VALIDITY_NS || verifiedNs.size() > MAX_ENTRY_COUNT); ) {
      oldest.remove();
    }
    return verifiedNs.containsKey(key);
  }

  private synchronized void markVerified(Key key) {
    verifiedNs.remove(key);
    verifiedNs.put(key, System.nanoTime());
  }
}
