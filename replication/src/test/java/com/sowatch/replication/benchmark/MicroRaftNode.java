package com.sowatch.replication.benchmark;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.storage.DataDirectory;
import com.sowatch.replication.storage.ReplicaStorage;
import com.sowatch.replication.transport.Lane;
import com.sowatch.replication.transport.Transport;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RaftStore;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.statemachine.StateMachine;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.Serializable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.lang3.SerializationUtils;

/**
 * {@link BenchmarkNode} on MicroRaft, with this module's transport and write-ahead log. It measures
 * only the steady state: it stores no vote or snapshot, and cannot restart. All groups run and apply
 * on the event loop. Since MicroRaft's flush blocks, it does nothing, and acknowledgements wait for
 * the group commit instead.
 */
@SuppressWarnings("all") // A prototype.
final class MicroRaftNode {
  /** MicroRaft's periods are whole seconds, so its clock runs this much faster. */
  private static final int CLOCK_FACTOR = 8;

  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  private static final Map<Integer, Group> GROUPS = new ConcurrentHashMap<>();
  private static final Map<Group, List<LogEntry>> BATCH = new LinkedHashMap<>();
  private static final ExecutorService LOG_THREAD =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("replication-log").factory());
  private static Transport transport;
  private static EventLoop loop;
  private static CompletableFuture<Void> batchSync = new CompletableFuture<>();
  private static java.util.concurrent.Future<?> batchTimer;

  record Member(Integer getId) implements RaftEndpoint, Serializable {}

  static void main(String[] arguments) throws IOException {
    int nodeId = Integer.parseInt(arguments[0]);
    List<InetSocketAddress> addresses =
        Arrays.stream(arguments, 3, arguments.length)
            .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port)))
            .toList();
    Path path = Path.of(arguments[1]);
    var identity = ClusterIdentity.deriveFromSecrets(List.of(new byte[32]));
    transport =
        new Transport(
            new HostSettings("benchmark", nodeId, path, addresses.get(nodeId), identity,
                addresses::get, Duration.ofMillis(500), 16 << 20));
    loop = (EventLoop) transport.getRaftLoop();
    transport.registerHandler("append", MicroRaftNode::handleAppend);
    transport.registerHandler("other", (_, bytes) -> {
      RaftMessage message = SerializationUtils.deserialize(bytes);
      GROUPS.get((Integer) message.getGroupId()).node.handle(message);
      return CompletableFuture.completedFuture(new byte[0]);
    });
    DataDirectory directory = DataDirectory.open(path, "benchmark", nodeId);
    int shardCount = Integer.parseInt(arguments[2]);
    for (int index = 0; index <= shardCount; index++) {
      if (Placement.getMemberIds(index).contains(nodeId)) {
        ReplicaStorage storage = directory.openReplica("group-" + index, 2 << 20);
        var group = new Group(index, nodeId, storage, index < shardCount);
        GROUPS.put(index, group);
        group.node.start();
        if (group.isLoaded && Placement.getLeaderId(index) == nodeId) {
          Proposer.startThread(group::propose);
        }
      }
    }
    for (String command = IO.readln(); command != null; command = IO.readln()) {
      String[] words = command.split(" ", -1);
      IO.println("reply " + switch (words[0]) {
        case "balance" -> GROUPS.values().stream().filter(group -> !group.balance()).count() == 0;
        case "load" -> Proposer.setLoad(words);
        case "latency" -> Proposer.drainLatencies();
        default -> "not measured";
      });
    }
    Runtime.getRuntime().halt(0);
  }

  private static CompletableFuture<byte[]> handleAppend(int senderId, byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    Group group = GROUPS.get(input.getInt());
    var request = MODELS.createAppendEntriesRequestBuilder().setGroupId(group.index)
        .setSender(new Member(senderId)).setTerm(input.getInt()).setPreviousLogTerm(input.getInt())
        .setPreviousLogIndex(input.getLong()).setCommitIndex(input.getLong())
        .setQuerySequenceNumber(input.getLong()).setFlowControlSequenceNumber(input.getLong());
    List<LogEntry> entries = new ArrayList<>();
    while (input.hasRemaining()) {
      var entry = MODELS.createLogEntryBuilder().setIndex(input.getLong()).setTerm(input.getInt());
      byte[] data = new byte[input.getInt()];
      input.get(data);
      entries.add(entry.setOperation(data).build());
    }
    group.node.handle(request.setLogEntries(entries).build());
    var response = new CompletableFuture<byte[]>();
    loop.execute(() -> {
      byte[] result = group.response;
      group.response = new byte[0];
      group.lastSync.thenRun(() -> response.complete(result));
    });
    return response;
  }

  private static void commitBatch() {
    batchTimer.cancel(false);
    var entriesByGroup = new LinkedHashMap<>(BATCH);
    CompletableFuture<Void> sync = batchSync;
    BATCH.clear();
    batchSync = new CompletableFuture<>();
    LOG_THREAD.execute(() -> {
      var converted = new LinkedHashMap<Group, List<com.alipay.sofa.jraft.entity.LogEntry>>();
      entriesByGroup.forEach((group, entries) ->
          converted.put(group, entries.stream().map(MicroRaftNode::convertEntry).toList()));
      converted.forEach((group, entries) -> group.storage.stageEntries(entries));
      converted.forEach((group, entries) -> {
        if (group.log.appendEntries(entries) != entries.size()) {
          System.err.println("an append failed");
          Runtime.getRuntime().halt(1);
        }
      });
      loop.execute(() -> sync.complete(null));
    });
  }

  private static com.alipay.sofa.jraft.entity.LogEntry convertEntry(LogEntry entry) {
    var result = new com.alipay.sofa.jraft.entity.LogEntry(EntryType.ENTRY_TYPE_DATA);
    result.setId(new LogId(entry.getIndex(), entry.getTerm()));
    result.setData(ByteBuffer.wrap((byte[]) entry.getOperation()));
    return result;
  }

  private static final class FastClock extends Clock {
    @Override public ZoneId getZone() { return ZoneOffset.UTC; }
    @Override public Clock withZone(ZoneId zone) { return this; }
    @Override public Instant instant() { return Instant.ofEpochMilli(millis()); }
    @Override public long millis() { return System.nanoTime() / (1_000_000 / CLOCK_FACTOR); }
  }

  private static final class Group
      implements RaftStore, StateMachine, RaftNodeExecutor, io.microraft.transport.Transport {
    final int index;
    final int nodeId;
    final boolean isLoaded;
    final ReplicaStorage storage;
    final LogStorage log;
    final RaftNode node;
    final Map<Object, Long> sendNanosByNodeId = new HashMap<>();
    CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
    byte[] response = new byte[0];

    Group(int index, int nodeId, ReplicaStorage storage, boolean isLoaded) {
      this.index = index;
      this.nodeId = nodeId;
      this.storage = storage;
      this.isLoaded = isLoaded;
      log = storage.createLogStorage("", null);
      List<RaftEndpoint> members =
          Placement.getMemberIds(index).stream().sorted().<RaftEndpoint>map(Member::new).toList();
      node = RaftNode.newBuilder().setGroupId(index).setLocalEndpoint(new Member(nodeId))
          .setInitialGroupMembers(members).setExecutor(this).setTransport(this)
          .setStateMachine(this).setStore(this).setClock(new FastClock())
          .setConfig(RaftConfig.newBuilder().setLeaderHeartbeatPeriodSecs(1)
              .setLeaderHeartbeatTimeoutSecs(48).setLeaderElectionTimeoutMillis(20000)
              .setCommitCountToTakeSnapshot(3000).setRaftNodeReportPublishPeriodSecs(600).build())
          .build();
    }

    boolean balance() {
      var leader = new Member(Placement.getLeaderId(index));
      if (leader.getId() != nodeId && node.getReport().join().getResult().getRole() == RaftRole.LEADER) {
        node.transferLeadership(leader);
      }
      return leader.equals(node.getTerm().getLeaderEndpoint());
    }

    void propose(byte[] entry) {
      long startNanos = System.nanoTime();
      node.replicate(entry).thenRun(() -> Proposer.recordLatency(startNanos));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
      if (BATCH.isEmpty()) {
        batchTimer = loop.schedule(MicroRaftNode::commitBatch, 4, TimeUnit.MILLISECONDS);
      }
      BATCH.computeIfAbsent(this, _ -> new ArrayList<>()).addAll(entries);
      lastSync = batchSync;
      if (BATCH.size() >= GROUPS.values().stream().filter(group -> group.isLoaded).count()) {
        commitBatch();
      }
    }

    @Override
    public void truncateLogEntriesUntil(long logIndex) {
      LOG_THREAD.execute(() -> log.truncatePrefix(logIndex));
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      int targetId = (Integer) target.getId();
      switch (message) {
        case AppendEntriesRequest request -> sendAppend(targetId, request);
        case AppendEntriesSuccessResponse success ->
            response = ByteBuffer.allocate(28).putInt(success.getTerm())
                .putLong(success.getLastLogIndex()).putLong(success.getQuerySequenceNumber())
                .putLong(success.getFlowControlSequenceNumber()).array();
        default -> transport.sendRequest(targetId, Lane.CONTROL, "other",
            SerializationUtils.serialize((Serializable) message), Duration.ofSeconds(5));
      }
    }

    private void sendAppend(int targetId, AppendEntriesRequest request) {
      long nowNanos = System.nanoTime();
      if (request.getLogEntries().isEmpty() && request.getFlowControlSequenceNumber() == 0
          && nowNanos - sendNanosByNodeId.getOrDefault(targetId, 0L) < 50_000_000) {
        return; // MicroRaft broadcasts each new commit index, which would double the messages.
      }
      sendNanosByNodeId.put(targetId, nowNanos);
      int byteCount = 44;
      for (LogEntry entry : request.getLogEntries()) {
        byteCount += 16 + ((byte[]) entry.getOperation()).length;
      }
      ByteBuffer output = ByteBuffer.allocate(byteCount).putInt(index).putInt(request.getTerm())
          .putInt(request.getPreviousLogTerm()).putLong(request.getPreviousLogIndex())
          .putLong(request.getCommitIndex()).putLong(request.getQuerySequenceNumber())
          .putLong(request.getFlowControlSequenceNumber());
      for (LogEntry entry : request.getLogEntries()) {
        byte[] data = (byte[]) entry.getOperation();
        output.putLong(entry.getIndex()).putInt(entry.getTerm()).putInt(data.length).put(data);
      }
      transport.sendRequest(targetId, Lane.LOG, "append", output.array(), Duration.ofSeconds(5),
          new Transport.Callback() {
            @Override
            public void onResponse(byte[] bytes) {
              if (bytes.length > 0) {
                ByteBuffer input = ByteBuffer.wrap(bytes);
                RaftMessage success = MODELS.createAppendEntriesSuccessResponseBuilder()
                    .setGroupId(index).setSender(new Member(targetId)).setTerm(input.getInt())
                    .setLastLogIndex(input.getLong()).setQuerySequenceNumber(input.getLong())
                    .setFlowControlSequenceNumber(input.getLong()).build();
                lastSync.thenRun(() -> node.handle(success));
              }
            }

            @Override
            public void onFailure(ReplicationException failure) {}
          });
    }

    @Override public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}
    @Override public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}
    @Override public void persistAndFlushTerm(RaftTermPersistentState state) {}
    @Override public void persistSnapshotChunk(SnapshotChunk chunk) {}
    @Override public void deleteSnapshotChunks(long logIndex, int chunkCount) {}
    @Override public void truncateLogEntriesFrom(long logIndex) {
      commitBatch();
      LOG_THREAD.execute(() -> log.truncateSuffix(logIndex - 1));
    }
    @Override public void flush() {}
    @Override public boolean isReachable(RaftEndpoint endpoint) { return true; }
    @Override public void execute(Runnable task) { loop.execute(task); }
    @Override public void submit(Runnable task) { loop.execute(task); }

    /** Delays under a second are MicroRaft's fixed retransmission timers, which stay as they are. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      long delayMs = unit.toMillis(delay);
      loop.schedule(task, delayMs < 1000 ? delayMs : delayMs / CLOCK_FACTOR, TimeUnit.MILLISECONDS);
    }

    @Override public Object runOperation(long commitIndex, Object operation) { return commitIndex; }
    @Override public void takeSnapshot(long commitIndex, Consumer<Object> chunks) { chunks.accept(new byte[1]); }
    @Override public void installSnapshot(long commitIndex, List<Object> chunks) {}
    @Override public Object getNewTermOperation() { return new byte[0]; }
  }
}
