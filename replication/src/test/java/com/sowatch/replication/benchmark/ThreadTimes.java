package com.sowatch.replication.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The CPU time and wake-ups of some processes' threads at one instant, from Linux's /proc. */
record ThreadTimes(Map<Path, Usage> usages) {
  record Usage(String name, long cpuNanos, long wakeUpCount) {
    Usage add(Usage other, int sign) {
      return new Usage(
          name, cpuNanos + sign * other.cpuNanos, wakeUpCount + sign * other.wakeUpCount);
    }
  }

  static ThreadTimes read(List<Long> processIds) throws IOException {
    Map<Path, Usage> usages = new HashMap<>();
    for (long processId : processIds) {
      try (Stream<Path> tasks = Files.list(Path.of("/proc/" + processId + "/task"))) {
        for (Path task : tasks.toList()) {
          try {
            String name =
                Files.readString(task.resolve("comm")).strip().replaceAll("[-#]?\\d*$", "");
            String[] fields = Files.readString(task.resolve("schedstat")).strip().split(" ", -1);
            usages.put(task, new Usage(name, Long.parseLong(fields[0]), Long.parseLong(fields[2])));
          } catch (IOException _) {
            // The thread has ended.
          }
        }
      }
    }
    return new ThreadTimes(usages);
  }

  /** Sums the usage since {@code earlier} by thread name. */
  Map<String, Usage> subtract(ThreadTimes earlier) {
    Map<String, Usage> totals = new TreeMap<>();
    usages.forEach((task, usage) ->
        totals.merge(
            usage.name(),
            usage.add(earlier.usages.getOrDefault(task, new Usage("", 0, 0)), -1),
            (first, second) -> first.add(second, 1)));
    return totals;
  }
}
