package com.sowatch.launcher;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The CPUs that a process may run on. Applying it needs Linux and util-linux's taskset. */
public record CpuSet(Set<Integer> cpus) {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");
  private static final String STATUS_KEY = "Cpus_allowed_list:";

  /** Parses a list such as {@code 0,4-7}. */
  public static CpuSet parse(String text) {
    Set<Integer> cpus = new TreeSet<>();
    for (String range : Splitter.on(',').split(text)) {
      Matcher matcher = RANGE.matcher(range);
      int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
      int last = first < 0 || matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      if (first < 0 || last < first) {
        throw new IllegalArgumentException(
            "the CPU list is '" + text + "'; expected numbers and ranges, such as 0,4-7");
      }
      IntStream.rangeClosed(first, last).forEach(cpus::add);
    }
    return new CpuSet(cpus);
  }

  /** Returns the affinity of a process's main thread. */
  public static CpuSet readAffinity(long processId) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + processId + "/status")).stream()
        .filter(line -> line.startsWith(STATUS_KEY))
        .map(line -> parse(line.substring(STATUS_KEY.length()).strip()))
        .findFirst()
        .orElseThrow(() -> new IOException("process " + processId + " has no " + STATUS_KEY));
  }

  /** Returns the CPUs that are in none of {@code subsets}, which must leave at least one. */
  public CpuSet subtractSubsets(Collection<CpuSet> subsets) {
    Set<Integer> rest = new TreeSet<>(cpus);
    for (CpuSet subset : subsets) {
      rest.removeAll(subset.cpus);
      if (!cpus.containsAll(subset.cpus) || rest.isEmpty()) {
        throw new IllegalArgumentException(
            "the CPU lists %s must be within %s, and leave at least one of those CPUs"
                .formatted(subsets, this));
      }
    }
    return new CpuSet(rest);
  }

  /** Confines all threads of a running process. */
  public void confineProcess(long processId) throws IOException {
    // taskset fails if a thread exits meanwhile, and misses one that starts meanwhile.
    for (int i = 0; i < 2; i++) {
      new ProcessBuilder("taskset", "-apc", toString(), Long.toString(processId))
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    }
    if (!readAffinity(processId).equals(this)) {
      throw new IOException("taskset could not confine process " + processId + " to CPUs " + this);
    }
  }

  /** Returns a command that runs its further arguments on these CPUs. */
  List<String> createWrapperCommand() {
    return List.of("taskset", "-c", toString());
  }

  @Override
  public String toString() {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
