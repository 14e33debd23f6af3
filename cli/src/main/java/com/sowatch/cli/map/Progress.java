package com.sowatch.cli.map;

import java.io.PrintWriter;
import java.time.Duration;

/** Prints the byte count of a long transfer at intervals. A short transfer prints nothing. */
final class Progress {
  private static final long INTERVAL_NS = Duration.ofSeconds(2).toNanos();

  private final String label;
  private final long totalByteCount;
  private final PrintWriter writer;
  private long byteCount;
  private long lastReportNs;

  /** {@code totalByteCount} is 0 if it is unknown. */
  Progress(String label, long totalByteCount, PrintWriter writer) {
    this.label = label;
    this.totalByteCount = totalByteCount;
    this.writer = writer;
  }

  void addBytes(int count) {
    long nowNs = System.nanoTime();
    if (byteCount == 0) {
      lastReportNs = nowNs;
    }
    byteCount += count;
    if (nowNs - lastReportNs >= INTERVAL_NS) {
      lastReportNs = nowNs;
      String share = totalByteCount == 0 ? "" : " (" + 100 * byteCount / totalByteCount + "%)";
      writer.println(label + ": " + byteCount / 1_000_000 + " MB" + share);
    }
  }
}
