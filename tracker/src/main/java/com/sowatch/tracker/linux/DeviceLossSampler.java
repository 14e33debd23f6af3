package com.sowatch.tracker.linux;

import com.sowatch.core.admission.SendThrottle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a {@link SendThrottle} how many outgoing packets the busiest network device has dropped. A
 * virtual device drops them after the send call has succeeded, and whatever their priority.
 */
public final class DeviceLossSampler {
  public static final Path COUNTER_FILE = Path.of("/proc/net/dev");

  // Among the columns that follow a device's name.
  private static final int SENT_COLUMN = 9;
  private static final int DROPPED_COLUMN = 11;

  /** Lower than the throttle's, so that bulk transfers yield before replies do. */
  private static final double MIN_CONGESTED_LOSS = 0.005;

  private record Counts(long sentCount, long droppedCount) {
    /** A device that was created again counts from 0. */
    Counts subtract(Counts earlier) {
      return new Counts(
          Math.max(0, sentCount - earlier.sentCount),
          Math.max(0, droppedCount - earlier.droppedCount));
    }
  }

  private final Path counterFile;
  private final SendThrottle throttle;
  private final Runnable congestionListener;
  private Map<String, Counts> countsByDevice = Map.of();

  public DeviceLossSampler(Path counterFile, SendThrottle throttle, Runnable congestionListener) {
    this.congestionListener = congestionListener;
    this.counterFile = counterFile;
    this.throttle = throttle;
  }

  /** Call once in each of the throttle's periods. */
  public void sampleLoss() throws IOException {
    Map<String, Counts> earlier = countsByDevice;
    countsByDevice = readCounts();
    Counts busiest =
        countsByDevice.entrySet().stream()
            .map(each ->
                each.getValue().subtract(earlier.getOrDefault(each.getKey(), each.getValue())))
            .max(Comparator.comparingLong(counts -> counts.sentCount + counts.droppedCount))
            .orElse(new Counts(0, 0));
    throttle.recordLoss(busiest.sentCount, busiest.droppedCount);
    if (busiest.droppedCount > MIN_CONGESTED_LOSS * busiest.sentCount) {
      congestionListener.run();
    }
  }

  private Map<String, Counts> readCounts() throws IOException {
    Map<String, Counts> counts = new HashMap<>();
    // A sandbox or systemd's ProcSubset may hide the file.
    if (Files.isReadable(counterFile)) {
      for (String line : Files.readAllLines(counterFile)) {
        int nameEnd = line.lastIndexOf(':');
        if (nameEnd >= 0) {
          String[] columns = line.substring(nameEnd + 1).strip().split(" +", -1);
          counts.put(
              line.substring(0, nameEnd),
              new Counts(
                  Long.parseLong(columns[SENT_COLUMN]), Long.parseLong(columns[DROPPED_COLUMN])));
        }
      }
    }
    return counts;
  }
}
