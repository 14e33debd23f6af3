package com.sowatch.replication.storage;

import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest term and log id that a replica has stored, and the incarnations that it knows, in a
 * {@link WatermarkDirectory}. Each is written before another node can learn of it. The file is
 * empty, or has a checksum (4 bytes), the term, the log's index and term (8 each) and the
 * incarnations. Thread-safe.
 */
public final class Watermark {
  private static final Logger LOGGER = LoggerFactory.getLogger(Watermark.class);
  private static final int HEADER_BYTES = Integer.BYTES + 3 * Long.BYTES;

  /** What an earlier start has left. */
  public record Content(long term, LogId logId, ByteBuffer incarnations) {}

  private final @Nullable Content initialContent;

  /** Not a channel, which an interrupt would close. */
  private @Nullable RandomAccessFile file;

  private long term;
  private LogId logId = new LogId(0, 0);

  /** Null while nothing is written. */
  private @Nullable ByteBuffer buffer;

  private Watermark(@Nullable RandomAccessFile file, @Nullable Content initialContent) {
    this.file = file;
    this.initialContent = initialContent;
  }

  /** The result stores nothing if {@code path} is null or cannot be opened. */
  static Watermark open(@Nullable Path path) {
    RandomAccessFile file = null;
    if (path != null) {
      try {
        file = new RandomAccessFile(path.toFile(), "rw");
        var bytes = new byte[Math.toIntExact(file.length())];
        file.readFully(bytes);
        return new Watermark(file, decodeContent(bytes));
      } catch (IOException e) {
        IOUtils.closeQuietly(file);
        LOGGER.warn("Cannot open {}: {}", path, e.toString());
      }
    }
    return new Watermark(null, null);
  }

  /** Returns null if the file was missing, cleared or damaged. */
  public @Nullable Content getInitialContent() {
    return initialContent;
  }

  public synchronized void raiseTerm(long newTerm) {
    if (newTerm > term) {
      term = newTerm;
      writeContent();
    }
  }

  public synchronized void raiseLogId(LogId newLogId) {
    if (newLogId.compareTo(logId) > 0) {
      logId = newLogId.copy();
      writeContent();
    }
  }

  /** From this call until {@link #clear}, each change is written. */
  public synchronized void setIncarnations(byte[] incarnations) {
    buffer =
        ByteBuffer.allocate(HEADER_BYTES + incarnations.length).put(HEADER_BYTES, incarnations);
    writeContent();
  }

  /** Throws {@link UncheckedIOException} if the file keeps its content. */
  public synchronized void clear() {
    buffer = null;
    if (file != null) {
      try {
        file.setLength(0);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  synchronized void close() {
    IOUtils.closeQuietly(file);
    file = null;
  }

  /** The content never shrinks, so it covers the previous one. */
  private void writeContent() {
    if (file == null || buffer == null) {
      return;
    }
    buffer.position(Integer.BYTES).putLong(term).putLong(logId.getIndex()).putLong(logId.getTerm());
    buffer.putInt(0, computeChecksum(buffer));
    try {
      file.seek(0);
      file.write(buffer.array());
    } catch (IOException e) {
      LOGGER.warn("Cannot write a watermark to shared memory: {}", e.toString());
      clear();
    }
  }

  private static @Nullable Content decodeContent(byte[] bytes) {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    if (bytes.length <= HEADER_BYTES || content.getInt() != computeChecksum(content)) {
      return null;
    }
    return new Content(
        content.getLong(), new LogId(content.getLong(), content.getLong()), content.slice());
  }

  private static int computeChecksum(ByteBuffer content) {
    return DurableFiles.computeChecksum(content, Integer.BYTES, content.limit() - Integer.BYTES);
  }
}
