package com.sowatch.tracker.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Reads a process's CPU quota from its control groups, of either version. The JDK reports it only
 * in whole processors, and only for the group in which the process started.
 *
 * @param membershipFile lists the process's groups
 * @param mountDirectory has the hierarchy of version 2, or a directory for each of version 1
 */
record CpuQuota(Path membershipFile, Path mountDirectory) {
  static final CpuQuota PROCESS =
      new CpuQuota(Path.of("/proc/self/cgroup"), Path.of("/sys/fs/cgroup"));

  /** Returns the lowest quota of the process's group and its ancestors, or infinity. */
  double readCoreCount() throws IOException {
    double coreCount = Double.POSITIVE_INFINITY;
    for (String line : Files.readAllLines(membershipFile)) {
      String[] fields = line.split(":", 3);
      boolean isVersion1 = List.of(fields[1].split(",", -1)).contains("cpu");
      if (isVersion1 || fields[1].isEmpty()) {
        Path root = isVersion1 ? mountDirectory.resolve("cpu") : mountDirectory;
        // A container may see its own group at the root, and none under its full name.
        for (Path group = Path.of(fields[2]); group != null; group = group.getParent()) {
          coreCount = Math.min(coreCount, readGroup(root.resolve("." + group)));
        }
      }
    }
    return coreCount;
  }

  private static double readGroup(Path directory) throws IOException {
    String limit = "max";
    if (Files.exists(directory.resolve("cpu.max"))) {
      limit = readValue(directory, "cpu.max");
    } else if (Files.exists(directory.resolve("cpu.cfs_quota_us"))) {
      limit =
          readValue(directory, "cpu.cfs_quota_us")
              + " "
              + readValue(directory, "cpu.cfs_period_us");
    }
    String[] quotaAndPeriod = limit.split(" ", -1);
    return quotaAndPeriod[0].equals("max") || quotaAndPeriod[0].equals("-1")
        ? Double.POSITIVE_INFINITY
        : Double.parseDouble(quotaAndPeriod[0]) / Double.parseDouble(quotaAndPeriod[1]);
  }

  private static String readValue(Path directory, String name) throws IOException {
    return Files.readString(directory.resolve(name)).strip();
  }
}
