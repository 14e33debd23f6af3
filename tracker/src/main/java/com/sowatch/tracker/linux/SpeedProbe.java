package com.sowatch.tracker.linux;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Measures the machine's speed: the share of this process's runnable time in which it runs, despite
 * a hypervisor's steal and other processes. A tracker that leads nothing still replicates, so it
 * has a speed too. Confined to one thread.
 */
public final class SpeedProbe {
  private static final int MAX_INTERVAL_MS = 5_000;
  private static final Splitter FIELD_SPLITTER = Splitter.on(' ').omitEmptyStrings().trimResults();

  /** The times for which something has run, and has waited for a processor, in any one unit. */
  private record Times(long runTime, long waitTime) {
    static final Times ZERO = new Times(0, 0);

    Times addInterval(Times start, Times end) {
      return new Times(
          runTime + end.runTime - start.runTime, waitTime + end.waitTime - start.waitTime);
    }

    double computeRunShare() {
      return runTime <= 0 || waitTime <= 0 ? 1 : (double) runTime / (runTime + waitTime);
    }
  }

  private record Reading(long timeMs, Times machine, Map<Path, Times> threads) {}

  private final Path procDirectory;
  private @Nullable Reading previous;
  private @Nullable Times previousMachine;

  public SpeedProbe(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /**
   * Returns the speed since the previous call, in (0, 1]. It is empty if that call was not recent,
   * or if the system does not count these times. Reads a file for each thread.
   */
  public OptionalDouble measureSpeed(long nowMs) {
    Reading start = previous;
    Reading end;
    try {
      end = new Reading(nowMs, readMachineTimes(), readThreadTimes());
    } catch (IOException | IndexOutOfBoundsException | NumberFormatException e) {
      return OptionalDouble.empty();
    }
    previous = end;
    if (start == null || nowMs - start.timeMs > MAX_INTERVAL_MS) {
      return OptionalDouble.empty();
    }
    Times process = Times.ZERO;
    for (Map.Entry<Path, Times> thread : end.threads.entrySet()) {
      Times startTimes = start.threads.getOrDefault(thread.getKey(), Times.ZERO);
      process = process.addInterval(startTimes, thread.getValue());
    }
    Times machine = Times.ZERO.addInterval(start.machine, end.machine);
    return OptionalDouble.of(process.computeRunShare() * machine.computeRunShare());
  }

  /**
   * Returns the share of the machine's runnable time that was stolen since the previous call, or 0.
   * Reads one file.
   */
  public double measureStealShare() {
    Times start = previousMachine;
    try {
      Times end = readMachineTimes();
      previousMachine = end;
      return start == null ? 0 : 1 - Times.ZERO.addInterval(start, end).computeRunShare();
    } catch (IOException | IndexOutOfBoundsException | NumberFormatException e) {
      return 0;
    }
  }

  /** The fields are user, nice, system, idle, iowait, irq, softirq and steal. */
  private Times readMachineTimes() throws IOException {
    String line = Files.readAllLines(procDirectory.resolve("stat")).get(0);
    long[] ticks = FIELD_SPLITTER.splitToStream(line).skip(1).mapToLong(Long::parseLong).toArray();
    return new Times(ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[7]);
  }

  private Map<Path, Times> readThreadTimes() throws IOException {
    Map<Path, Times> times = new HashMap<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(procDirectory.resolve("self/task"))) {
      for (Path thread : threads) {
        try {
          List<String> fields =
              FIELD_SPLITTER.splitToList(Files.readString(thread.resolve("schedstat")));
          times.put(
              thread, new Times(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1))));
        } catch (IOException _) {
          // The thread has ended, or the kernel keeps no such statistics.
        }
      }
    }
    return times;
  }
}
