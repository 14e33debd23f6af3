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
import java.util.Optional;

/**
 * One process of {@link ReplicationBenchmark}. Proposes to each group that it leads, on a timer.
 */
final class BenchmarkNode {
  private static final int SNAPSHOT_BYTES = 16 << 20;

  private BenchmarkNode() {}

  /** Arguments: node id, data directory, shard count, and the ports of all nodes. */
  static void main(String[] arguments) throws IOException {
    int nodeId = Integer.parseInt(arguments[0]);
    List<InetSocketAddress> addresses =
        Arrays.stream(arguments, 3, arguments.length)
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
    int shardCount = Integer.parseInt(arguments[2]);
    // The last group stands for the control group, which is idle.
    for (int index = 0; index <= shardCount; index++) {
      if (Placement.getMemberIds(index).contains(nodeId)) {
        var group = new Group(index, index < shardCount);
        group.replica = host.startGroup("group-" + index, Placement.getMemberIds(index), group);
        group.replica.setSuccessor(Placement.getSuccessorId(index));
        groups.add(group);
      }
    }
    for (String command = IO.readln(); command != null; command = IO.readln()) {
      IO.println("reply " + runCommand(command, nodeId, host, groups));
    }
    Runtime.getRuntime().halt(0); // The driver has exited.
  }

  private static String runCommand(
      String command, int nodeId, ReplicationHost host, List<Group> groups) {
    String[] words = command.split(" ", -1);
    return switch (words[0]) {
      case "balance" -> {
        for (Group group : groups) {
          if (group.term != 0 && Placement.getLeaderId(group.index) != nodeId) {
            group.replica.transferLeadership(Placement.getLeaderId(group.index));
          }
        }
        yield String.valueOf(
            host.getStatuses().stream().allMatch(status -> status.detail().isEmpty())
                && groups.stream()
                    .allMatch(
                        each -> each.replica.getLeaderId() == Placement.getLeaderId(each.index)));
      }
      case "load" -> Proposer.setLoad(words);
      case "latency" -> Proposer.drainLatencies();
      case "memory" -> {
        System.gc();
        yield "%d MB heap, %d threads"
            .formatted(
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
                ManagementFactory.getThreadMXBean().getThreadCount());
      }
      case "counts" ->
          String.join(" ", groups.stream().map(g -> g.index + " " + g.appliedCount).toList());
      default -> throw new IllegalArgumentException(command);
    };
  }

  /** Each entry carries its number, so a gap or a repetition quarantines the replica. */
  private static final class Group implements StateMachine {
    final int index;
    Replica replica;
    volatile long term;
    volatile long appliedCount;
    private long proposedCount;

    private final boolean isLoaded;
    private Optional<Thread> proposer = Optional.empty();

    Group(int index, boolean isLoaded) {
      this.isLoaded = isLoaded;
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
              Proposer.recordLatency(startNanos);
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
      if (isLoaded) {
        proposer = Optional.of(Proposer.startThread(this::propose));
      }
      IO.println("leader " + index + " " + appliedCount);
    }

    @Override
    public void onLeaderStop() {
      term = 0;
      proposer.ifPresent(Thread::interrupt);
    }
  }
}
