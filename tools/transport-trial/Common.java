import java.nio.file.*;

class Common {
  static String usage() throws Exception {
    String rss =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(l -> l.startsWith("VmRSS") || l.startsWith("Threads"))
            .map(l -> l.replaceAll("\\s+", " "))
            .toList()
            .toString();
    return "cpu_ms="
        + ProcessHandle.current().info().totalCpuDuration().get().toMillis()
        + " "
        + rss;
  }
}
