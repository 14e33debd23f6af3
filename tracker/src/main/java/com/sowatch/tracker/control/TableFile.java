package com.sowatch.tracker.control;

import com.sowatch.replication.storage.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A tracker's stored copy of the control table: the whole table, then pages of later changes, each
 * a gzip member. Any prefix of the members is a consistent table, so the file can be copied at any
 * time. Not thread-safe.
 */
final class TableFile {
  private static final Logger LOG = LoggerFactory.getLogger(TableFile.class);

  private final Path file;
  private final ControlTable table;
  private long savedRevision;

  /** What may be appended before a rewrite is cheaper; 0 if the file's end is not known good. */
  private long appendableBytes;

  TableFile(Path file, ControlTable table) {
    this.file = file;
    this.table = table;
  }

  /**
   * Loads the members up to the first damaged one. Returns whether the file is intact, apart from
   * an incomplete append.
   */
  boolean loadTable() throws IOException {
    if (!Files.exists(file)) {
      return false;
    }
    var members = new GzipMembers(Files.readAllBytes(file));
    try {
      boolean isFirst = true;
      for (byte[] member = members.readMember(); member != null; member = members.readMember()) {
        table.applyPage(TableFormat.parseTable(member), isFirst);
        savedRevision = table.getRevision();
        isFirst = false;
      }
      if (isFirst) {
        throw new EOFException("the first member is incomplete");
      }
      return true;
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    } catch (IOException e) {
      LOG.warn(
          "{} is damaged after revision {} ({}); fetching the rest from other trackers",
          file,
          savedRevision,
          e.getMessage());
      return false;
    }
  }

  /** Stores {@code content}, and only then makes it the table. */
  void createTable(ControlTable.Page content) throws IOException {
    DurableFiles.writeAtomically(file, TableFormat.encodeTable(content));
    table.applyPage(content, true);
    savedRevision = content.endRevision();
  }

  /** Makes the table durable, at an amortized cost that is proportional to its changes. */
  void saveTable() throws IOException {
    if (table.getRevision() == savedRevision) {
      return;
    }
    long remainingBytes = appendableBytes;
    appendableBytes = 0;
    ControlTable.Page page = table.readPage(savedRevision, Long.MAX_VALUE);
    if (remainingBytes > 0
        && ControlTable.getEpoch(page.endRevision()) == ControlTable.getEpoch(savedRevision)
        && Files.exists(file)) {
      byte[] member = TableFormat.encodeTable(page);
      Files.write(file, member, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
      appendableBytes = remainingBytes - member.length;
    } else {
      page = table.readAll();
      byte[] member = TableFormat.encodeTable(page);
      DurableFiles.writeAtomically(file, member);
      appendableBytes = member.length;
    }
    savedRevision = page.endRevision();
  }
}
