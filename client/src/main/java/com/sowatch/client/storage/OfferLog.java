package com.sowatch.client.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records how long a viewer may have offered slots, so that its next process can prove that those
 * offers have expired. The proof uses the machine's monotonic clock, which counts from its boot.
 * Where the system does not identify the boot, nothing is proved. See journal/restart-hold.md.
 */
public final class OfferLog {
  static final String FILE_NAME = "offered-until";

  /** Call {@link #extendRecord} this often. */
  public static final int INTERVAL_MS = 5_000;

  /** How far ahead a record reaches, which is how long a write may take. */
  public static final int LEAD_MS = 20_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(OfferLog.class);
  private static final Pattern RECORD =
      Pattern.compile("([0-9a-f]*) ([0-9a-f-]+) ([0-9]{1,18}) (\\S+)\n");
  private static final int MAX_FILE_BYTES = 256;

  /**
   * The identities are empty if unknown.
   *
   * @param uptimeMs the time since the boot
   * @param memoryDirectory lasts until a reboot, and is in no snapshot of a disk
   */
  public record Machine(
      String machineId,
      String bootId,
      LongSupplier uptimeMs,
      LongSupplier wallClockMs,
      Path memoryDirectory) {
    /** On Linux, {@link System#nanoTime} is the same clock in every process. */
    public static Machine readCurrent() {
      return new Machine(
          readSmallFile(Path.of("/etc/machine-id")).strip(),
          readSmallFile(Path.of("/proc/sys/kernel/random/boot_id")).strip(),
          () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
          System::currentTimeMillis,
          Path.of("/dev/shm"));
    }
  }

  private final Path stateDirectory;
  private final Path file;

  /** An empty file whose modification time is the end of the latest record of this boot. */
  private final Path markerFile;

  private final Machine machine;
  private final long offlineMs;
  private volatile long recordedUntilMs = Long.MIN_VALUE;
  private boolean isClosed;

  /** Reads the previous process's record. Call before any write to the state directory. */
  public OfferLog(Path stateDirectory, Machine machine) {
    this.stateDirectory = stateDirectory;
    file = stateDirectory.resolve(FILE_NAME);
    byte[] pathBytes = stateDirectory.toString().getBytes(StandardCharsets.UTF_8);
    markerFile =
        machine.memoryDirectory.resolve("sowatch-viewer-" + UUID.nameUUIDFromBytes(pathBytes));
    this.machine = machine;
    offlineMs = Math.max(0, readOfflineMs());
  }

  /** Returns a lower bound on the time from the last offer of an earlier process to this start. */
  public long getOfflineMs() {
    return offlineMs;
  }

  /** Returns whether slots may be offered now: no record would mislead the next process. */
  public boolean isOfferAllowed() {
    return machine.uptimeMs.getAsLong() < recordedUntilMs;
  }

  /** Blocks on the disk. No sync is needed, since only a reboot loses the page cache. */
  public synchronized void extendRecord() {
    if (isClosed) {
      return;
    }
    long untilMs = machine.uptimeMs.getAsLong() + LEAD_MS;
    writeMarker(untilMs);
    try {
      try (Writer writer =
          Files.newBufferedWriter(
              file,
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              StandardOpenOption.TRUNCATE_EXISTING,
              LinkOption.NOFOLLOW_LINKS)) {
        // Read after the file's creation, which changes the directory.
        String version = readDirectoryVersion();
        writer.write(
            machine.machineId + " " + machine.bootId + " " + untilMs + " " + version + "\n");
      } catch (IOException e) {
        if (Files.isRegularFile(file)) {
          Files.delete(file);
        }
      }
      recordedUntilMs = untilMs;
    } catch (IOException e) {
      LOGGER.debug("Offering no slots, because {} can be neither written nor deleted", file, e);
    }
  }

  /** Waits for a write in progress, since the next process may lock the directory. */
  public synchronized void close() {
    isClosed = true;
  }

  /** A failure leaves no marker that matches a record, so the next start is held. */
  private void writeMarker(long untilMs) {
    if (machine.bootId.isEmpty()) {
      return;
    }
    try {
      // Any user can create files there, so an existing one is never opened.
      Files.deleteIfExists(markerFile);
      Files.setLastModifiedTime(Files.createFile(markerFile), FileTime.fromMillis(untilMs));
    } catch (IOException e) {
      LOGGER.debug(
          "The next start offers its slots late, because {} cannot be written", markerFile, e);
    }
  }

  /** Returns whether no later record of this boot was lost in a rollback of the file system. */
  private boolean matchesMarker(long untilMs) {
    try {
      return Files.getLastModifiedTime(markerFile, LinkOption.NOFOLLOW_LINKS).toMillis() == untilMs;
    } catch (IOException e) {
      return false;
    }
  }

  private long readOfflineMs() {
    Matcher record = RECORD.matcher(readSmallFile(file));
    if (machine.bootId.isEmpty() || !record.matches()) {
      return 0;
    }
    long offeredUntilMs;
    if (record.group(2).equals(machine.bootId)) {
      offeredUntilMs = Long.parseLong(record.group(3));
      if (!matchesMarker(offeredUntilMs)) {
        return 0;
      }
    } else if (!machine.machineId.isEmpty() && record.group(1).equals(machine.machineId)) {
      // A marker is from a process of this boot, whose record has been rolled back.
      if (Files.exists(markerFile, LinkOption.NOFOLLOW_LINKS)) {
        return 0;
      }
      offeredUntilMs = 0;
    } else {
      return 0;
    }
    try {
      if (!record.group(4).equals(readDirectoryVersion())) {
        return 0;
      }
      // A restored copy has an old record, but a recent change time. This can only lengthen the
      // hold.
      long changedMs = ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
      return Math.min(
          machine.uptimeMs.getAsLong() - offeredUntilMs,
          machine.wallClockMs.getAsLong() - changedMs - LEAD_MS);
    } catch (IOException e) {
      return 0;
    }
  }

  /**
   * Returns the directory's change time. It differs in a copy, and after any later start, also by a
   * release that keeps no record.
   */
  private String readDirectoryVersion() throws IOException {
    return machine.bootId.isEmpty()
        ? "unknown"
        : Files.getAttribute(stateDirectory, "unix:ctime").toString();
  }

  /** Returns an empty text if the file is missing or unreadable. */
  private static String readSmallFile(Path path) {
    if (!Files.isRegularFile(path)) {
      return "";
    }
    try (InputStream input = Files.newInputStream(path)) {
      return new String(input.readNBytes(MAX_FILE_BYTES), StandardCharsets.US_ASCII);
    } catch (IOException e) {
      return "";
    }
  }
}
