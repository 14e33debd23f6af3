package com.sowatch.launcher;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts a JVM in a network namespace of its own, and lets it configure that. The namespace has no
 * name, so the kernel removes it when its processes end.
 */
public final class NetworkNamespace {
  /**
   * The next hop of every route. No interface has this address: links have ARP off, and one MAC
   * address at both ends.
   */
  public static final String GATEWAY = "198.18.0.1";

  public static final String NEXT_HOP = "via " + GATEWAY + " onlink";
  public static final String MAC_ADDRESS = "02:00:00:00:00:01";
  public static final String LINK_OPTIONS = "address " + MAC_ADDRESS + " arp off up";

  /** Lets packets with local and loopback addresses cross the links that are created later. */
  static final String FORWARDING_SCRIPT =
      """
      cd /proc/sys/net/ipv4
      echo 1 >ip_forward
      # Early demultiplexing makes the kernel drop a packet for a local socket that it forwards.
      echo 0 >ip_early_demux
      for scope in all default; do
        echo 0 >conf/$scope/rp_filter
        echo 1 >conf/$scope/accept_local
        echo 1 >conf/$scope/route_localnet
      done
      ip link set dev lo up
      """;

  private static final String PARENT_PROPERTY = "sowatch.parent_network_namespace";

  private NetworkNamespace() {}

  /** Like {@link ChildProcess#start}; {@code unshareCommand} must create a network namespace. */
  public static ChildProcess startProcess(
      List<String> unshareCommand,
      Class<?> mainClass,
      List<String> jvmOptions,
      List<String> arguments,
      Path logFile)
      throws IOException {
    List<String> options = new ArrayList<>(jvmOptions);
    options.add("-D" + PARENT_PROPERTY + "=" + readId());
    return ChildProcess.start(unshareCommand, mainClass.getName(), options, arguments, logFile);
  }

  /** Throws unless {@link #startProcess} has given this process a namespace of its own. */
  public static void checkIsolated() throws IOException {
    String parentId = System.getProperty(PARENT_PROPERTY);
    if (parentId == null || parentId.equals(readId())) {
      throw new IOException("this process must have a network namespace of its own");
    }
  }

  /** Makes this process's namespace a router. Call before creating its links. */
  public static void enableForwarding() throws IOException, InterruptedException {
    checkIsolated();
    runCommand("sh", "-ec", FORWARDING_SCRIPT);
  }

  /** Runs a program, and throws with its output if it fails. */
  public static void runCommand(String... command) throws IOException, InterruptedException {
    runWithInput("", command);
  }

  /** Like {@link #runCommand}, with {@code input} as the standard input. */
  public static void runWithInput(String input, String... command)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    // A separate thread, so that neither pipe can block the other.
    Thread.startVirtualThread(() -> {
      try (Writer writer = process.outputWriter(StandardCharsets.UTF_8)) {
        writer.write(input);
      } catch (IOException _) {
        process.destroy();
      }
    });
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(command[0] + " failed: " + output.strip());
    }
  }

  private static String readId() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }
}
