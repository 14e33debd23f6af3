package com.sowatch.lab.bytes;

import com.google.errorprone.annotations.FormatMethod;
import com.sowatch.launcher.NetworkNamespace;
import java.io.IOException;
import java.util.Locale;

/** Configures the network namespace of this process. */
final class Commands {
  /** A link buffers this much of its rate before it drops packets. */
  private static final int BUFFER_MS = 50;

  /** Above the largest segmentation-offloaded packet. */
  private static final int MIN_BUFFER_BYTES = 96 * 1_024;

  private final StringBuilder ipBatch = new StringBuilder();
  private final StringBuilder tcBatch = new StringBuilder();

  /** Adds a line for {@code ip}. */
  @FormatMethod
  void addIpCommand(String format, Object... arguments) {
    ipBatch.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  /** Adds a line for {@code tc}. */
  @FormatMethod
  void addTcCommand(String format, Object... arguments) {
    tcBatch.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  /** Lets {@code device} have rate limits. Packets that match no filter have none. */
  void addShaper(String device) {
    addTcCommand("qdisc add dev %s root handle 1: htb direct_qlen 10000", device);
  }

  /** Creates or changes the rate limit {@code classId}, which is 2 to 65,534. */
  void setRate(String device, int classId, double mbitPerSecond) {
    long bitsPerSecond = Math.max(8_000, Math.round(mbitPerSecond * 1e6));
    // Two packets, or 2 ms of the rate, so that a late timer costs no throughput.
    long burstBytes = Math.max(3_100, bitsPerSecond / 4_000);
    addTcCommand(
        "class replace dev %s parent 1: classid 1:%x htb rate %dbit burst %d cburst %d quantum"
            + " 1514",
        device, classId, bitsPerSecond, burstBytes, burstBytes);
  }

  /** Adds a rate limit with a tail-drop queue. */
  void addLink(String device, int classId, double mbitPerSecond) {
    setRate(device, classId, mbitPerSecond);
    addTcCommand(
        "qdisc add dev %s parent 1:%x bfifo limit %d",
        device,
        classId,
        Math.clamp(
            Math.round(mbitPerSecond * 125 * BUFFER_MS), MIN_BUFFER_BYTES, Integer.MAX_VALUE));
  }

  /** Sends the packets that match a u32 {@code selector} through {@code classId}. */
  void addFilter(String device, int classId, String selector) {
    addTcCommand(
        "filter add dev %s parent 1: protocol ip prio 1 u32 %s flowid 1:%x",
        device, selector, classId);
  }

  /** Runs the {@code ip} lines, then the {@code tc} lines. */
  void runBatches() throws IOException, InterruptedException {
    if (!ipBatch.isEmpty()) {
      NetworkNamespace.runWithInput(ipBatch.toString(), "ip", "-batch", "-");
    }
    if (!tcBatch.isEmpty()) {
      NetworkNamespace.runWithInput(tcBatch.toString(), "tc", "-batch", "-");
    }
  }
}
