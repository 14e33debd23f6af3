package com.sowatch.tracker.control;

import com.sowatch.http.HttpError;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets at most one table become the first of the seeds. Each seed has a nonce, which a founding
 * replaces by its own id. It needs the nonces of all seeds, and commits only if that of its own
 * tracker is still its id. So a later founding either finds the table or cancels the earlier one,
 * and a restart cancels it too. Thread-safe.
 */
final class Seeds {
  private static final NodeRpc.Method<Boolean, State> DESCRIBE =
      new NodeRpc.Method<>("seed.describe", Boolean.class, State.class, Duration.ofSeconds(4));
  private static final NodeRpc.Method<Reservation, Boolean> RESERVE =
      new NodeRpc.Method<>("seed.reserve", Reservation.class, Boolean.class, Duration.ofSeconds(4));

  private static final NodeRpc.Method<String, Boolean> IS_ABANDONED =
      new NodeRpc.Method<>("seed.is-abandoned", String.class, Boolean.class, Duration.ofSeconds(1));

  private final ControlSettings settings;
  private final ControlStore store;
  private final NodeRpc rpc;
  private final DataDetector detector;
  private final Set<String> runningFoundingIds = ConcurrentHashMap.newKeySet();
  private String nonce = UUID.randomUUID().toString();

  /** Describes the data or the running cluster that rules out a founding, or returns null. */
  @FunctionalInterface
  interface DataDetector {
    @Nullable String findData() throws IOException, InterruptedException;
  }

  /** What a seed says about itself. {@code data} is null if it is empty. */
  record State(
      TrackerNode node,
      Set<Integer> seedIds,
      int shardCount,
      String nonce,
      @Nullable String data) {}

  /** Earlier releases send no {@code founderId}. */
  private record Reservation(String expectedNonce, String newNonce, @Nullable Integer founderId) {}

  Seeds(ControlSettings settings, ControlStore store, NodeRpc rpc, DataDetector detector) {
    this.settings = settings;
    this.store = store;
    this.rpc = rpc;
    this.detector = detector;
    // In this order, since a founding ends after its commit.
    rpc.registerHandler(
        IS_ABANDONED,
        foundingId ->
            !runningFoundingIds.contains(foundingId)
                && !foundingId.equals(store.getServer().findFoundingId()));
    rpc.registerHandler(DESCRIBE, _ -> describeSelf());
    rpc.registerHandler(
        RESERVE, reservation -> detector.findData() == null && replaceNonce(reservation));
  }

  /**
   * Returns the states by node id. Throws {@link ReplicationException} if a seed does not answer,
   * unless another has data.
   */
  List<State> collectStates() throws IOException, InterruptedException {
    State self = describeSelf();
    if (self.data != null) {
      return List.of(self);
    }
    Set<Integer> seedIds = new TreeSet<>(settings.seedIds());
    if (!seedIds.contains(self.node.id())) {
      throw new ReplicationException("node " + self.node.id() + " is not among its seeds");
    }
    SortedMap<Integer, State> states = rpc.callNodes(seedIds, DESCRIBE, true);
    if (states.values().stream().allMatch(state -> state.data == null)) {
      for (int nodeId : seedIds) {
        if (!states.containsKey(nodeId)) {
          states.put(nodeId, describeSeed(nodeId));
        }
      }
    }
    return List.copyOf(states.values());
  }

  /** Makes {@code table} this tracker's copy, unless a seed has changed since {@code states}. */
  void commitTable(List<State> states, ControlTable.Page table)
      throws IOException, InterruptedException {
    String ownNonce = String.valueOf(TermOpening.findFoundingId(table));
    runningFoundingIds.add(ownNonce);
    try {
      // In the order of the ids, so that one of two concurrent foundings gets all seeds.
      for (State state : states) {
        if (!rpc.callNode(
            state.node.id(),
            RESERVE,
            new Reservation(state.nonce, ownNonce, settings.self().id()))) {
          throw describeChange();
        }
      }
      synchronized (this) {
        if (!nonce.equals(ownNonce) || !store.createCopy(table)) {
          throw describeChange();
        }
      }
    } finally {
      runningFoundingIds.remove(ownNonce);
    }
  }

  /** Ends the reservations that are fulfilled or abandoned. A silent founder may have committed. */
  void releaseReservations() throws IOException, InterruptedException {
    FoundingReservation reservation = store.getReservation();
    for (Map.Entry<String, Integer> founding : reservation.getFounderIds().entrySet()) {
      if (store.getCopy().getRevision() > 0) {
        store.saveCopy();
        reservation.removeFounding(founding.getKey());
      } else if (rpc.callNodes(List.of(founding.getValue()), IS_ABANDONED, founding.getKey())
          .containsValue(true)) {
        reservation.removeFounding(founding.getKey());
      }
    }
    if (!reservation.getFounderIds().isEmpty()) {
      throw new IOException(
          "waiting for the `cluster init` of nodes %s; if they are gone, empty the data directory"
              .formatted(reservation.getFounderIds().values()));
    }
  }

  static HttpError describeChange() {
    return new HttpError(
        409, "a seed has restarted or got another init since this request was sent", true);
  }

  /** A second attempt, whose failure names the cause. */
  private State describeSeed(int nodeId) throws InterruptedException {
    try {
      return rpc.callNode(nodeId, DESCRIBE, true);
    } catch (ReplicationException e) {
      throw new ReplicationException("every seed must answer, but " + e.getMessage(), e);
    }
  }

  private State describeSelf() throws IOException, InterruptedException {
    // First, so that a table that is committed meanwhile is found.
    String currentNonce = getNonce();
    return new State(
        settings.self(),
        settings.seedIds(),
        settings.shardCount(),
        currentNonce,
        detector.findData());
  }

  private synchronized String getNonce() {
    return nonce;
  }

  private synchronized boolean replaceNonce(Reservation reservation) throws IOException {
    // The nonce of an earlier release is not its founding's id, so it could match no table.
    if (!nonce.equals(reservation.expectedNonce)
        || (reservation.founderId != null
            && !store.reserveFounding(reservation.newNonce, reservation.founderId))) {
      return false;
    }
    nonce = reservation.newNonce;
    return true;
  }
}
