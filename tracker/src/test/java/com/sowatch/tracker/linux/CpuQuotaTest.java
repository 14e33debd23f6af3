package com.sowatch.tracker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
  @TempDir private Path directory;

  @Test
  void version2TakesTheLowestQuotaOfTheAncestors() throws IOException {
    writeFile("slice/service/cpu.max", "max 100000");
    assertThat(readCoreCount("0::/slice/service")).isInfinite();

    writeFile("slice/cpu.max", "25000 100000");
    assertThat(readCoreCount("0::/slice/service")).isEqualTo(0.25);
  }

  @Test
  void version1FindsAContainersGroupAtTheRoot() throws IOException {
    String membership = "3:cpuset:/other\n2:cpu,cpuacct:/docker/a:b\n0::/";
    writeFile("cpu/cpu.cfs_period_us", "20000");
    writeFile("cpu/cpu.cfs_quota_us", "-1");
    assertThat(readCoreCount(membership)).isInfinite();

    writeFile("cpu/cpu.cfs_quota_us", "2000");
    assertThat(readCoreCount(membership)).isEqualTo(0.1);
  }

  private double readCoreCount(String membership) throws IOException {
    return new CpuQuota(writeFile("cgroup", membership), directory).readCoreCount();
  }

  private Path writeFile(String name, String line) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, line + "\n");
  }
}
