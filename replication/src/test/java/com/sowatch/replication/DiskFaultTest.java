package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sowatch.replication.ReplicaStatus.Role;
import com.sowatch.replication.TestCluster.Node;
import com.sowatch.replication.raft.RaftReplicas;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {"vote", "log/\\d+", "snapshot/snapshot_.*/data", "snapshot/snapshot_.*/.*_meta"})
  void corruptReplicaIsSetAsideAndRebuilt(String filePattern) throws Exception {
    startWithSnapshots();
    // Damage in the last batch of a log is a torn write, so another batch must follow. The restart
    // keeps a late snapshot from deleting the first.
    cluster.stopNodes(2);
    cluster.useRareSnapshots();
    cluster.startNodes(2);
    cluster.waitForConvergence(2);
    appendBatch(2);
    appendBatch(2);
    cluster.stopNodes(2);
    corruptFiles(2, filePattern);

    cluster.startNodes(2);

    cluster.waitForConvergence(2);
    assertThat(cluster.getGroupDirectory(2).resolveSibling("shard.corrupt")).isDirectory();
  }

  @Test
  void groupWhoseDisksAreAllCorruptDoesNotStartOver() throws Exception {
    startWithSnapshots();
    cluster.stopNodes(1, 2, 3);
    for (int nodeId : TestCluster.FOUNDER_IDS) {
      corruptFiles(nodeId, "vote");
    }

    cluster.startNodes(1, 2, 3);

    cluster.assertNoLeaderIsElected();
  }

  @Test
  void leaderQuarantinesItselfInsteadOfSendingCorruptSnapshot() throws Exception {
    startWithSnapshots();
    cluster.stopNodes(1, 2, 3);
    cluster.useRareSnapshots();
    cluster.startNodes(1, 2);
    cluster.eraseDisk(3);
    corruptFiles(1, "snapshot/snapshot_.*/data");
    corruptFiles(2, "snapshot/snapshot_.*/data");

    cluster.startNodes(3);

    cluster.waitUntil(
        "the leader is quarantined",
        () -> Stream.of(1, 2).anyMatch(id -> cluster.getStatus(id).detail().contains("corrupt")));
    assertThat(cluster.getStatus(3).role()).isEqualTo(Role.RECOVERING);
  }

  /** JRaft throws under a replicator's lock if it cannot read the term for a probe. */
  @Test
  void leaderThatCannotReadItsLogCanRestart() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.moveLeadership(1);
    cluster.waitForConvergence(1, 2, 3);
    cluster.stopNodes(3);
    cluster.commitEntries(10);

    Path segment = cluster.listSegments(1)[0].toPath();
    Files.write(segment, new byte[(int) Files.size(segment)], StandardOpenOption.WRITE);
    cluster.waitUntil("node 1 fails", () -> cluster.getStatus(1).role() == Role.QUARANTINED);

    assertTimeoutPreemptively(TestCluster.WAIT_TIMEOUT, () -> cluster.stopNodes(1));
    cluster.startNodes(1, 3);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  /** Opening a named pipe blocks like a hung disk, and JRaft writes a vote under its lock. */
  @Test
  void statusDoesNotWaitForHungWrite() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.moveLeadership(1);
    cluster.waitForConvergence(1, 2, 3);
    Path voteFile = cluster.getGroupDirectory(2).resolve("vote");
    Files.delete(voteFile);
    assertThat(new ProcessBuilder("mkfifo", voteFile.toString()).start().waitFor()).isZero();
    try {
      cluster.moveLeadership(3);
      Thread.sleep(TestCluster.ELECTION_TIMEOUT);

      assertThat(
              assertTimeoutPreemptively(Duration.ofSeconds(5), () -> cluster.getStatus(2))
                  .memberIds())
          .containsExactly(1, 2, 3);
    } finally {
      try (var _ = FileChannel.open(voteFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        cluster.stopNodes(2);
      }
    }
  }

  /** A pre-vote and a vote read the last log id through the queue of their group's log. */
  @Test
  void electionDoesNotWaitForTheWritesOfOtherGroups() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.moveLeadership(1);
    cluster.waitForConvergence(1, 2, 3);
    var writeEnd = new CompletableFuture<Boolean>();
    try {
      for (int nodeId : List.of(2, 3)) {
        var state = new RecordingStateMachine();
        Replica other = cluster.getNode(nodeId).host().startGroup("other", Set.of(nodeId), state);
        cluster.waitUntil("the other group has a leader", () -> other.getLeaderId() == nodeId);
        RaftReplicas.blockLogThread(other, writeEnd);
      }

      cluster.stopNodes(1);

      cluster.waitUntil(
          "a survivor has won an election",
          () ->
              Stream.of(2, 3)
                  .anyMatch(id -> RaftReplicas.isElected(cluster.getNode(id).replica())));
    } finally {
      writeEnd.complete(true);
    }
    cluster.commitEntries(1);
    cluster.waitForConvergence(2, 3);
  }

  /** The new leader's heartbeats need the lock under which node 2 stores the term. */
  @Test
  void slowVoteWriteDoesNotBlockTheEventLoop() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.moveLeadership(1);
    cluster.waitForConvergence(1, 2, 3);
    Messenger receiver = cluster.getNode(2).host().getMessenger();
    receiver.registerHandler("echo", (_, request) -> CompletableFuture.completedFuture(request));
    var writeEnd = new CompletableFuture<Boolean>();
    RaftReplicas.blockVoteWrites(cluster.getNode(2).replica(), writeEnd);
    try {
      cluster.moveLeadership(3);
      Thread.sleep(TestCluster.ELECTION_TIMEOUT);

      Messenger sender = cluster.getNode(3).host().getMessenger();
      assertThat(sender.sendRequest(2, "echo", new byte[1], TestCluster.WAIT_TIMEOUT).join())
          .hasSize(1);
    } finally {
      writeEnd.complete(true);
    }
  }

  @Test
  void writeFailureQuarantinesLeaderAndOthersContinue() throws Exception {
    startWithSnapshots();
    cluster.moveLeadership(1);
    Path logDirectory = cluster.getGroupDirectory(1).resolve("log");

    Files.move(logDirectory, logDirectory.resolveSibling("unavailable"));
    cluster.commitEntries(100);

    cluster.waitUntil("node 1 fails", () -> cluster.getStatus(1).role() == Role.QUARANTINED);
    assertThat(cluster.getStatus(1).detail()).contains("storage failure", logDirectory.toString());
    cluster.commitEntries(1);
    cluster.waitForConvergence(2, 3);
  }

  @Test
  void stateMachineFailureQuarantinesReplica() throws Exception {
    var state =
        new RecordingStateMachine() {
          @Override
          public void applyEntry(ByteBuffer entry) {
            throw new IllegalStateException("unknown record type");
          }
        };
    cluster.startNode(1, Set.of(1), state);
    Node node = cluster.waitForLeader();

    assertThat(TestCluster.proposeValue(node, state.getLeaderTerm(), 0).join()).isFalse();

    assertThat(cluster.getStatus(1).detail()).contains("unknown record type");
    assertThat(cluster.findLeaders()).isEmpty();
  }

  @Test
  void snapshotThatStateMachineRefusesIsKept() throws Exception {
    startWithSnapshots();
    cluster.stopNodes(1);
    var state =
        new RecordingStateMachine() {
          @Override
          public void restoreSnapshot(InputStream input) throws IOException {
            throw new IOException("unknown table format 9");
          }
        };

    assertThatThrownBy(() -> cluster.startNode(1, TestCluster.FOUNDER_IDS, state))
        .hasMessageContaining("unknown table format 9");

    assertThat(findFiles(1, "snapshot/snapshot_.*/data")).isNotEmpty();
  }

  @Test
  void diskUseLevelsOff() throws Exception {
    startWithSnapshots();

    cluster.commitEntries(1000);

    // Entries of 1 MB in all. Each step gives a snapshot that was skipped another chance.
    cluster.waitUntil(
        "the log is compacted",
        () -> {
          cluster.commitEntries(10);
          return measureLogBytes(1) < 250_000;
        });
  }

  private void startWithSnapshots() throws IOException {
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitUntilCompacted(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
  }

  /** A follower can apply an entry before writing it, so this waits for the file to grow. */
  private void appendBatch(int nodeId) {
    long expectedBytes = measureLogBytes(nodeId) + TestCluster.ENTRY_BYTES;
    cluster.commitEntries(1);
    cluster.waitUntil("the entry is written", () -> measureLogBytes(nodeId) >= expectedBytes);
  }

  private long measureLogBytes(int nodeId) {
    return Stream.of(cluster.listSegments(nodeId)).mapToLong(File::length).sum();
  }

  private void corruptFiles(int nodeId, String filePattern) throws IOException {
    List<Path> files = findFiles(nodeId, filePattern);
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      content[Math.min(content.length / 2, 100)] ^= 1;
      Files.write(file, content);
    }
  }

  private List<Path> findFiles(int nodeId, String filePattern) throws IOException {
    Path directory = cluster.getGroupDirectory(nodeId);
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> directory.relativize(file).toString().matches(filePattern))
          .toList();
    }
  }
}
