package com.sowatch.tracker.map;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the replica to the latest committed version. Activation and fetching are called from
 * separate threads, so an unresponsive peer cannot delay a version that is already staged.
 */
final class MapSynchronizer {
  private static final Logger LOG = LoggerFactory.getLogger(MapSynchronizer.class);
  private static final long PROBE_INTERVAL_NS = Duration.ofSeconds(1).toNanos();

  /** A fetch would duplicate the candidate that is arriving, unless its sender has died. */
  private static final long STAGING_PROBE_INTERVAL_NS = Duration.ofSeconds(6).toNanos();

  /** A tracker that was not among the first to stage a full-size map needs about this long. */
  private static final long MAX_LAG_NS = Duration.ofSeconds(5).toNanos();

  private final MapReplica replica;
  private final CandidateReceiver receiver;
  private final MapCluster cluster;
  private final ReplicaClient peerClient;
  private final MapPublisher publisher;
  private volatile boolean hasCaughtUp;
  private long lastProbeNs = System.nanoTime() - PROBE_INTERVAL_NS;
  private volatile String lastFailure = "";

  // Confined to the thread that calls reportHealth.
  private boolean hasBeenCurrent;
  private long awaitedVersion;
  private long awaitedDeadlineNs;

  MapSynchronizer(
      MapReplica replica,
      CandidateReceiver receiver,
      MapCluster cluster,
      ReplicaClient peerClient,
      MapPublisher publisher) {
    this.publisher = publisher;
    this.peerClient = peerClient;
    this.replica = replica;
    this.receiver = receiver;
    this.cluster = cluster;
  }

  /**
   * Returns the active version once it is the latest that this tracker knows of. The first call
   * asks the control group, since the tracker may have started from an old or empty disk.
   */
  MapVersion awaitLocalHead() throws IOException, InterruptedException {
    MapVersion version =
        replica.awaitHead(
            hasCaughtUp ? readLocalHead() : cluster.readLatestValue(MapPublisher.HEAD_KEY));
    hasCaughtUp = true;
    return publisher.hasAmbiguousCosts(version)
        ? replica.awaitRequiredVersion(version.getVersion() + 1)
        : version;
  }

  private @Nullable String readLocalHead() {
    return cluster.readLocalValues(MapPublisher.HEAD_KEY).get(MapPublisher.HEAD_KEY);
  }

  void activateHead() throws IOException {
    String head = readLocalHead();
    if (head != null) {
      replica.activateStagedVersion(head);
    }
  }

  /**
   * Asks one random peer for later versions: at once if the head is missing here, and at intervals
   * without the control group. A peer's active version is committed.
   */
  void fetchUpdates() {
    String head = readLocalHead();
    boolean isHeadMissing = head != null && !replica.hasVersion(head);
    // A version beyond a current head is from a history that the control group has lost.
    if (!isHeadMissing && cluster.isFollowingLeader()) {
      return;
    }
    List<URI> peers = cluster.getPeerUrls();
    long intervalNs = isHeadMissing ? 0 : PROBE_INTERVAL_NS;
    if (receiver.isStagingNextVersion()) {
      intervalNs = STAGING_PROBE_INTERVAL_NS;
    }
    if (peers.isEmpty() || System.nanoTime() - lastProbeNs < intervalNs) {
      return;
    }
    lastProbeNs = System.nanoTime();
    URI peer = selectPeer(peers);
    try {
      boolean hasAdvanced = true;
      while (hasAdvanced) {
        try (InputStream update =
            peerClient.fetchUpdateOfOwnHistory(peer, replica.getActive().getVersion())) {
          hasAdvanced = update != null && replica.receiveUpdate(update);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot fetch a map update from {}: {}", peer, e.toString());
      if (isHeadMissing) {
        lastFailure = " (" + peer + ": " + e + ")";
      }
    }
  }

  /** Reports a committed version that stays missing, or else {@code otherProblem}. */
  void reportHealth(String otherProblem) {
    boolean isHeadConfirmed = cluster.hasConfirmedLocalValues();
    long headVersion = VersionInfo.parseVersion(readLocalHead());
    long activeVersion = replica.getActive().getVersion();
    long nowNs = System.nanoTime();
    if (activeVersion >= awaitedVersion) {
      awaitedDeadlineNs = nowNs + MAX_LAG_NS;
      awaitedVersion = headVersion;
      lastFailure = "";
    }
    // A tracker on a new disk gets no grace period: once it is ready, the next disk may be
    // replaced.
    hasBeenCurrent |= isHeadConfirmed && activeVersion >= headVersion;
    cluster.reportProblem(
        activeVersion < awaitedVersion && (!hasBeenCurrent || nowNs - awaitedDeadlineNs >= 0)
            ? "has map version %d of %d%s".formatted(activeVersion, headVersion, lastFailure)
            : otherProblem);
  }

  private static URI selectPeer(List<URI> peers) {
    return peers.get(ThreadLocalRandom.current().nextInt(peers.size()));
  }
}
