package com.sowatch.lab.bytes;

import com.sowatch.lab.workload.Geography;
import com.sowatch.launcher.NetworkNamespace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces netem: returns each packet of a device to it after half the round trip of its path. */
final class DelayLine {
  private static final Logger LOGGER = LoggerFactory.getLogger(DelayLine.class);

  /** Polling takes far fewer wake-ups than a timer for each packet. */
  private static final long TICK_NS = 500_000;

  /** Keeps a long backlog from delaying the packets that are due. */
  private static final int MAX_READS_PER_PASS = 256;

  private static final int SOURCE_ADDRESS_OFFSET = TunQueue.HEADER_BYTES + 12;
  private static final int DESTINATION_ADDRESS_OFFSET = TunQueue.HEADER_BYTES + 16;

  private record Packet(long dueNs, ByteBuffer bytes) {}

  private final TunQueue deviceQueue;
  private final Topology topology;

  /** A proximity has one delay, so each queue is in order of time. */
  private final Map<Geography.Proximity, Queue<Packet>> queues =
      new EnumMap<>(Geography.Proximity.class);

  DelayLine(TunQueue deviceQueue, Topology topology) {
    this.deviceQueue = deviceQueue;
    this.topology = topology;
  }

  /** Runs until the thread is interrupted. */
  void forwardPackets() throws IOException, InterruptedException {
    raisePriority();
    while (!Thread.currentThread().isInterrupted()) {
      int readCount = 0;
      for (byte[] packet;
          readCount < MAX_READS_PER_PASS && (packet = deviceQueue.readPacket()) != null;
          readCount++) {
        addPacket(ByteBuffer.wrap(packet));
      }
      long nowNs = System.nanoTime();
      for (Queue<Packet> queue : queues.values()) {
        while (!queue.isEmpty() && queue.element().dueNs() - nowNs <= 0) {
          deviceQueue.writePacket(queue.remove().bytes().array());
        }
      }
      if (readCount < MAX_READS_PER_PASS) {
        LockSupport.parkNanos(TICK_NS);
      }
    }
  }

  /** In the kernel, this work would not wait behind the hosts' threads either. */
  private static void raisePriority() throws IOException, InterruptedException {
    String threadId = Path.of("/proc/thread-self").toRealPath().getFileName().toString();
    try {
      NetworkNamespace.runCommand("renice", "--priority", "-10", "--pid", threadId);
    } catch (IOException e) {
      LOGGER.warn("The delay runs at normal priority: {}", e.getMessage());
    }
  }

  /** Drops what is not between two groups, such as the kernel's IPv6 solicitations. */
  private void addPacket(ByteBuffer packet) {
    Geography.Proximity proximity =
        topology.findProximity(
            packet.getInt(SOURCE_ADDRESS_OFFSET), packet.getInt(DESTINATION_ADDRESS_OFFSET));
    if (proximity == null) {
      return;
    }
    Queue<Packet> queue = queues.computeIfAbsent(proximity, _ -> new ArrayDeque<>());
    if (queue.size() < CoreNetwork.MAX_DELAYED_PACKET_COUNT) {
      // On average a packet waits half a tick to be read, and half a tick to be written.
      long delayNs = topology.geography.getRoundTripMs(proximity) * 500_000L - TICK_NS;
      queue.add(new Packet(System.nanoTime() + delayNs, packet));
    }
  }
}
