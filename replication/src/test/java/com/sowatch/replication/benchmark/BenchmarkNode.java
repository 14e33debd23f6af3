package com.sowatch.replication.benchmark;

import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationHost;
import com.sowatch.replication.StateMachine;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * One process of {@link ReplicationBenchmark}. Proposes to each group that it leads, on a timer.
 */
final class BenchmarkNode {
  private static final long BATCH_INTERVAL_NANOS = 10_000_000;
  private static final int MIN_ENTRY_BYTES = 5_000;
  private static final int MAX_ENTRY_BYTES = 50_000;
  private static final int SNAPSHOT_BYTES = 16 << 20;
  private static final Recorder LATENCY_MICROS = new Recorder(3);

  private BenchmarkNode() {}

  /** Arguments: node id, data directory, group count, and the ports of nodes 0, 1 and 2. */
  static void main(String[] arguments) throws IOException {
    int nodeId = Integer.parseInt(arguments[0]);
    List<InetSocketAddress> addresses =
        Arrays.stream(arguments, 3, 6)
            .map(Integer::parseInt)
            .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .toList();
    var identity = ClusterIdentity.deriveFromSecrets(List.of(new byte[32]));
    var host =
        ReplicationHost.start(
            new HostSettings(
                "benchmark",
                nodeId,
                Path.of(arguments[1]),
                addresses.get(nodeId),
                identity,
                addresses::get,
                HostSettings.DEFAULT_ELECTION_TIMEOUT,
                HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES));
    List<Group> groups = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      var group = new Group(index);
      group.replica = host.startGroup("group-" + index, Set.of(0, 1, 2), group);
      groups.add(group);
    }
    Thread.ofPlatform().daemon().name("proposer").start(() -> proposeForever(groups));
    for (String command = IO.readln(); command != null; command = IO.readln()) {
      IO.println("reply " + runCommand(command, nodeId, host, groups));
    }
    Runtime.getRuntime().halt(0); // The driver has exited.
  }

  private static String runCommand(
      String command, int nodeId, ReplicationHost host, List<Group> groups) {
    return switch (command) {
      case "balance" -> {
        for (Group group : groups) {
          if (group.term != 0 && group.index % 3 != nodeId) {
            group.replica.transferLeadership(group.index % 3);
          }
        }
        yield String.valueOf(
            host.getStatuses().stream().allMatch(status -> status.detail().isEmpty())
                && groups.stream().allMatch(each -> each.replica.getLeaderId() == each.index % 3));
      }
      case "latency" -> {
        Histogram latency = LATENCY_MICROS.getIntervalHistogram();
        yield "%d %d %d"
            .formatted(
                latency.getTotalCount(),
                latency.getValueAtPercentile(50),
                latency.getValueAtPercentile(99));
      }
      case "memory" -> {
        System.gc();
        yield "%d MB heap, %d threads"
            .formatted(
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
                ManagementFactory.getThreadMXBean().getThreadCount());
      }
      case "counts" -> String.join(" ", groups.stream().map(g -> "" + g.appliedCount).toList());
      default -> throw new IllegalArgumentException(command);
    };
  }

  /** The groups take turns, so that their entries do not share thread wake-ups. */
  private static void proposeForever(List<Group> groups) {
    var random = new Random();
    byte[] content = new byte[MAX_ENTRY_BYTES];
    random.nextBytes(content);
    long dueNanos = System.nanoTime();
    while (true) {
      dueNanos = Math.max(dueNanos, System.nanoTime() - BATCH_INTERVAL_NANOS);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      for (Group group : groups) {
        dueNanos += BATCH_INTERVAL_NANOS / groups.size();
        if (group.term != 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
          group.propose(Arrays.copyOf(content, random.nextInt(MIN_ENTRY_BYTES, MAX_ENTRY_BYTES)));
        }
      }
    }
  }

  /** Each entry carries its number, so a gap or a repetition quarantines the replica. */
  private static final class Group implements StateMachine {
    final int index;
    Replica replica;
    volatile long term;
    volatile long appliedCount;
    private long proposedCount;

    Group(int index) {
      this.index = index;
    }

    synchronized void propose(byte[] entry) {
      long startNanos = System.nanoTime();
      ByteBuffer.wrap(entry).putLong(proposedCount++);
      replica.propose(
          entry,
          term,
          committed -> {
            if (committed) {
              LATENCY_MICROS.recordValue((System.nanoTime() - startNanos) / 1000);
            }
          });
    }

    @Override
    public void applyEntry(ByteBuffer entry) {
      if (entry.getLong() != appliedCount++) {
        throw new IllegalStateException("entry " + appliedCount + " is out of order");
      }
    }

    @Override
    public Snapshot captureSnapshot() {
      long count = appliedCount;
      return output -> {
        new DataOutputStream(output).writeLong(count);
        byte[] block = new byte[4096];
        for (int written = 0; written < SNAPSHOT_BYTES; written += block.length) {
          output.write(block);
        }
      };
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
      appliedCount = new DataInputStream(input).readLong();
    }

    @Override
    public synchronized void onLeaderStart(long newTerm) {
      proposedCount = appliedCount;
      term = newTerm;
      IO.println("leader " + index + " " + appliedCount);
    }

    @Override
    public void onLeaderStop() {
      term = 0;
    }
  }
}
