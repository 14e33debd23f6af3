package com.sowatch.tracker.control;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.ReplicationHost;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers other trackers' reads and writes of the control table. */
final class ControlServer {
  static final NodeRpc.Method<FetchRequest, FetchResponse> FETCH =
      new NodeRpc.Method<>(
          "control.fetch", FetchRequest.class, FetchResponse.class, Duration.ofMillis(2_500));

  /**
   * For pages that may be large, since no revision is divided. A transfer that stalls fails within
   * seconds, when the transport closes the silent connection.
   */
  static final NodeRpc.Method<FetchRequest, FetchResponse> BULK_FETCH =
      new NodeRpc.Method<>(
          FETCH.name(), FetchRequest.class, FetchResponse.class, Duration.ofMinutes(10));

  static final NodeRpc.Method<CommitRequest, Boolean> COMMIT =
      new NodeRpc.Method<>(
          "control.commit", CommitRequest.class, Boolean.class, Duration.ofSeconds(3));

  private static final Logger LOG = LoggerFactory.getLogger(ControlServer.class);
  private static final int PAGE_CHAR_COUNT = 256 << 10;
  private static final int LONG_POLL_MS = 1_000;

  private final ControlTable copy;
  private final AtomicReference<CompletableFuture<Boolean>> nextChange =
      new AtomicReference<>(new CompletableFuture<>());
  private volatile @Nullable Voter voter;
  private volatile @Nullable ReplicationHost guardedHost;

  /**
   * {@code featureVersion} is the sender's; null from dc6fd203, which sends only the transaction.
   */
  record CommitRequest(@JsonUnwrapped Transaction transaction, @Nullable Integer featureVersion) {}

  /** With {@code waitsForChange}, a leader that has nothing new holds the request for a while. */
  record FetchRequest(long afterRevision, boolean waitsForChange) {}

  /**
   * One page of a node's table.
   *
   * @param history that of the page's table; null from dc6fd203
   * @param quorumAgeMs a leader's {@link Replica#getQuorumAgeMs} at the request's arrival; null
   *     from earlier releases
   */
  record FetchResponse(
      boolean isLeader,
      ControlTable.Page page,
      @Nullable TermHistory history,
      @Nullable Long quorumAgeMs) {
    FetchResponse withQuorumAge(long ageMs) {
      return new FetchResponse(isLeader, page, history, ageMs);
    }

    /** Returns whether the table is known to lack a write that {@code other} has. */
    boolean excludes(TermHistory other) {
      return history != null
          && (history.revision() < other.revision() || history.divergesFrom(other));
    }

    static FetchResponse fromTable(boolean isLeader, ControlTable table, long afterRevision) {
      synchronized (table) {
        return new FetchResponse(
            isLeader,
            table.readPage(afterRevision, PAGE_CHAR_COUNT),
            TermHistory.fromTable(table, afterRevision),
            null);
      }
    }
  }

  /** {@code openTerm} is the last term in which {@link #openLeadership} completed. */
  private record Voter(ControlMachine machine, Replica replica, long openTerm) {
    boolean isOpen() {
      return openTerm != 0 && openTerm == machine.getLeaderTerm();
    }
  }

  ControlServer(NodeRpc rpc, ControlTable copy) {
    this.copy = copy;
    rpc.registerHandler(FETCH, this::handleFetch);
    rpc.registerHandler(COMMIT, this::handleCommit);
  }

  /** Returns whether the leader {@code nodeId} has applied {@code transaction}. */
  static boolean sendCommit(NodeRpc rpc, int nodeId, Transaction transaction)
      throws InterruptedException {
    return rpc.callNode(nodeId, COMMIT, new CommitRequest(transaction, FeatureVersion.CURRENT));
  }

  /** Makes {@code host} refuse the nodes of another founding, once this node knows its own. */
  void guardHost(ReplicationHost host) {
    guardedHost = host;
    publishFoundingId();
  }

  void publishFoundingId() {
    ReplicationHost host = guardedHost;
    String id = findFoundingId();
    if (host != null && id != null) {
      host.setFoundingId(id);
    }
  }

  /** The replica's id counts first, because its log must never meet that of another founding. */
  @Nullable String findFoundingId() {
    Voter current = voter;
    String id =
        current == null
            ? null
            : current.machine.getTable().getEntry(TermOpening.FOUNDING_ID_KEY).value();
    return id != null ? id : TermOpening.findFoundingId(copy);
  }

  synchronized Replica startReplica(ReplicationHost host, Set<Integer> founderIds) {
    var machine = new ControlMachine(this::signalChange);
    Replica replica = host.startGroup(Layout.CONTROL_GROUP_ID, founderIds, machine);
    voter = new Voter(machine, replica, 0);
    return replica;
  }

  synchronized void removeReplica(ReplicationHost host) throws IOException {
    voter = null;
    host.removeGroup(Layout.CONTROL_GROUP_ID);
  }

  /** Returns whether this node leads the control group and accepts writes. */
  boolean isLeader() {
    return getOpenTerm() != 0;
  }

  /** Returns the term in which this node accepts writes, or 0. */
  long getOpenTerm() {
    Voter current = voter;
    return current != null && current.isOpen() ? current.openTerm : 0;
  }

  /** Returns whether this node leads the control group, with or without accepting writes yet. */
  boolean isElected() {
    Voter current = voter;
    return current != null && current.machine.getLeaderTerm() != 0;
  }

  int getLeaderId() {
    Voter current = voter;
    return current == null ? Replica.NO_LEADER : current.replica.getLeaderId();
  }

  /** Returns the table of this node's replica, which must be running. */
  ControlTable getReplicatedTable() {
    return requireNonNull(voter).machine.getTable();
  }

  /**
   * Lets a new leader accept writes, after the entries of {@link TermOpening}.
   *
   * @param continuesCopy whether the table is empty and no member has more than {@code bestCopy},
   *     so that its revisions continue without a new epoch
   */
  void openLeadership(ControlTable bestCopy, boolean continuesCopy, @Nullable String recoveryId)
      throws InterruptedException {
    Voter current = requireNonNull(voter);
    long term = current.machine.getLeaderTerm();
    ControlTable table = current.machine.getTable();
    if (table.getRevision() == 0 && bestCopy.getRevision() == 0) {
      throw new ReplicationException("no tracker that answers has a copy of the control table");
    }
    for (ControlTable.Page page :
        continuesCopy
            ? TermOpening.planContinuation(bestCopy, PAGE_CHAR_COUNT)
            : TermOpening.planAdoption(table, bestCopy, PAGE_CHAR_COUNT)) {
      LOG.warn(
          "restoring {} keys from control revision {}",
          page.entries().size(),
          bestCopy.getRevision());
      NodeRpc.awaitResult(current.machine.proposePage(current.replica, term, page));
    }
    Transaction opening = TermOpening.createTransaction(table, term, recoveryId);
    NodeRpc.awaitResult(current.machine.proposeTransaction(current.replica, term, opening));
    synchronized (this) {
      if (current.equals(voter)) { // The replica may have been restarted meanwhile.
        voter = new Voter(current.machine, current.replica, term);
      }
    }
  }

  private FetchResponse handleFetch(FetchRequest request) throws InterruptedException {
    CompletableFuture<Boolean> change = requireNonNull(nextChange.get());
    Voter current = voter;
    if (current == null || !current.isOpen()) {
      return FetchResponse.fromTable(false, copy, request.afterRevision);
    }
    ControlTable table = current.machine.getTable();
    long quorumAgeMs = current.replica.getQuorumAgeMs();
    if (request.waitsForChange && table.getRevision() <= request.afterRevision) {
      NodeRpc.awaitResult(
          change.copy().completeOnTimeout(false, LONG_POLL_MS, TimeUnit.MILLISECONDS));
    }
    return FetchResponse.fromTable(true, table, request.afterRevision).withQuorumAge(quorumAgeMs);
  }

  private boolean handleCommit(CommitRequest request) throws InterruptedException {
    Voter current = voter;
    if (current == null || !current.isOpen()) {
      throw new ReplicationException("not the leader of the control group");
    }
    Transaction transaction = request.transaction;
    // Such a tracker writes records without their history, so no follower would get them.
    if (request.featureVersion == null) {
      if (current.machine.getTable().getEntry(FeatureVersion.KEY).revision() > 0) {
        throw new ReplicationException("the cluster has been upgraded; upgrade this tracker too");
      }
      transaction = transaction.withExpectedRevision(FeatureVersion.KEY, 0);
    }
    return NodeRpc.awaitResult(
        current.machine.proposeTransaction(current.replica, current.openTerm, transaction));
  }

  private void signalChange() {
    publishFoundingId();
    nextChange.getAndSet(new CompletableFuture<>()).complete(true);
  }
}
