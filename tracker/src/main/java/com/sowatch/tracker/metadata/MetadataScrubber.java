package com.sowatch.tracker.metadata;

import com.sowatch.admin.MetadataFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Verifies every stored file again and again, so that a damaged one is replaced in time. */
public record MetadataScrubber(MetadataStore store) {
  public static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);

  /** The share of one core and of the disk's time is one over this number. */
  private static final int TIME_DIVISOR = 100;

  private static final long MIN_BATCH_NS = Duration.ofMillis(20).toNanos();

  /** A batch may have taken long only because the process was paused. */
  private static final long MAX_SLEEP_NS = Duration.ofMinutes(1).toNanos();

  /** Verifies each file once, the manifests first. */
  public void verifyFiles() throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    List<MetadataFile> files =
        store.listNames().stream()
            .map(MetadataFile::parseName)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(MetadataFile::isTree))
            .toList();
    for (MetadataFile file : files) {
      var _ = store.verifyFile(file);
      long elapsedNs = System.nanoTime() - startNs;
      if (elapsedNs >= MIN_BATCH_NS) {
        Thread.sleep(Duration.ofNanos(Math.min(MAX_SLEEP_NS, TIME_DIVISOR * elapsedNs)));
        startNs = System.nanoTime();
      }
    }
  }
}
