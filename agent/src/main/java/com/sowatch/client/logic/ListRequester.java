package com.sowatch.client.logic;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.source.TrackerClient;
import com.sowatch.source.TrackerLink;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides what each of a viewer's exchanges asks for, and applies the replies. */
final class ListRequester implements TrackerClient.Delegate {
  /**
   * A heartbeat asks to cover the pieces whose playback times come before the reply to the next
   * one.
   */
  private static final int HEARTBEAT_HORIZON_MS = 5_000;

  /** A viewer holds leases only from this long before it may fetch its next missing piece. */
  private static final int LEASE_ADVANCE_MS = 14_000;

  /** A blocked viewer asks for less, so that a holder only just ahead qualifies. */
  private static final int REPAIR_HORIZON_MS = 2_500;

  /** A refresh rides on a heartbeat, so it becomes due half an interval early. */
  private static final int REFRESH_AGE_MS = Timing.REFRESH_MS - 2_000;

  /** A sparse link's shard shortens intervals to spread its load, but wants no extra exchange. */
  private static final int SPARSE_REFRESH_AGE_MS = 13_000;

  /** With this little of its leases left, a refresh can no longer be deferred. */
  private static final int MIN_LEASE_REMAINDER_MS = Timing.PIECE_DEADLINE_MS + 2_000;

  /** A refresh is sent at least this long before it would become a repair. */
  private static final int REFRESH_SLACK_MS = 1_500;

  /** Spaces repair requests whose lists did not help. */
  private static final int REPAIR_SPACING_MS = 500;

  /** A shard relists its only server, which may refuse each connection at once. */
  private static final int MAX_IMMEDIATE_REPEAT_COUNT = 5;

  /** The wait for another list after a map version could not be stored. */
  private static final int STORAGE_RETRY_MS = 10_000;

  /** After a join delay, a viewer that gets no new descriptor in this time joins without it. */
  private static final int DESCRIPTOR_TIMEOUT_MS = 2_000;

  /** An acknowledgement that is this late ends an outage. */
  private static final int MIN_OUTAGE_MS = 10_000;

  private final Fetcher fetcher;
  private final LeaseTable leaseTable;
  private final ConnectivityReporter connectivity;
  private final ViewerEnvironment environment;
  private final TrackerClient client;
  private final SwarmMembership membership;
  private final RandomGenerator random;
  private long mapVersion;
  private long storedMapVersion;

  private @Nullable Title title;
  private @Nullable Copier copier;

  /** Whether a shard has admitted the viewer for this title. */
  private boolean isJoined;

  /** The viewer came to the primary link by a move, and has not yet had a list there. */
  private boolean isMoving;

  private long listNotBeforeMs = Long.MIN_VALUE;
  private boolean isListRefused;
  private long joinNotBeforeMs = Long.MIN_VALUE;
  private long descriptorDueMs = Long.MAX_VALUE;

  /** When the primary link's next exchange was due, by its latest acknowledgement. */
  private long exchangeDueMs = Long.MAX_VALUE;

  /**
   * Until then, the viewer is recovering from an outage and asks for a ranking in each exchange.
   */
  private long recoveryEndMs = Long.MIN_VALUE;

  /** That of the latest exchange on the primary link, or 0 if it had no demand. */
  private int demandedSlotCount;

  /** It gets the last report of a closed title. */
  private int lastPrimaryShardId = -1;

  // What the latest list request was about, so that the same need is not asked for twice.
  private int requestedPiece = -1;
  private int requestedDiscardCount;
  private int repeatCount;
  private long requestedMs;
  private boolean isListRequestPending;

  ListRequester(
      ViewerSettings settings,
      ViewerAgent.Start start,
      TrackerDirectory directory,
      PieceInventory inventory,
      Fetcher fetcher,
      LeaseTable leaseTable,
      ConnectivityReporter connectivity,
      ViewerEnvironment environment,
      RandomGenerator random,
      long nowMs) {
    this.fetcher = fetcher;
    this.random = random;
    this.leaseTable = leaseTable;
    this.connectivity = connectivity;
    this.environment = environment;
    mapVersion = start.mapVersion();
    storedMapVersion = mapVersion;
    client =
        new TrackerClient(
            start.incarnation(),
            settings.uploadPort(),
            settings.slotCount(),
            start.isRestart(),
            directory,
            connectivity,
            this,
            random,
            nowMs);
    client.addCapabilities(Capabilities.TITLE_MOVES | Capabilities.HINTS);
    if (start.isRestart()) {
      client.startRestartHold(nowMs - start.offlineMs());
    }
    membership = new SwarmMembership(client, inventory, leaseTable, settings.sharesCachedTitles());
  }

  TrackerClient getClient() {
    return client;
  }

  SwarmMembership getMembership() {
    return membership;
  }

  void setSlotCount(int slotCount, long nowMs) {
    boolean hadSlots = client.getSlotCount() > 0;
    client.setSlotCount(slotCount, nowMs);
    if (!hadSlots && slotCount > 0) {
      membership.updateCacheLinks(nowMs);
    }
  }

  void setCopier(Copier newCopier) {
    copier = newCopier;
  }

  void setTitle(@Nullable Title newTitle, long nowMs) {
    requestedPiece = -1;
    if (!Objects.equals(newTitle, title)) {
      title = newTitle;
      isJoined = false;
      isMoving = false;
      isListRefused = false;
      listNotBeforeMs = Long.MIN_VALUE;
      leaseTable.setOriginEndMs(Long.MIN_VALUE);
      membership.joinTitle(newTitle == null ? -1 : newTitle.id(), nowMs);
    }
  }

  /** The stored version stays, because it belongs to the stored peer id. */
  void resetMapVersion() {
    mapVersion = 0;
  }

  void delayJoin(int delayMs, long nowMs) {
    descriptorDueMs = delayMs == 0 ? Long.MAX_VALUE : nowMs + delayMs;
    joinNotBeforeMs = delayMs == 0 ? Long.MIN_VALUE : descriptorDueMs + DESCRIPTOR_TIMEOUT_MS;
  }

  /** Withdraws from every shard, until the next title is set. */
  void leave(long nowMs) {
    title = null;
    membership.leave(nowMs);
  }

  /** Call after the fetcher's poll. Returns when to poll next at the latest. */
  long poll(long nowMs) {
    if (membership.poll(nowMs)) {
      onMoved();
    }
    if (nowMs >= descriptorDueMs) {
      descriptorDueMs = Long.MAX_VALUE;
      if (title != null && !isJoined) {
        environment.requestDescriptor();
      }
    }
    long nextMs = descriptorDueMs;
    TrackerLink primary = membership.getPrimary();
    if (connectivity.takeDueReport() && primary != null) {
      primary.requestExchange(nowMs);
    }
    if (leaseTable.takeDirectStart() && primary != null && nowMs >= getListNotBeforeMs()) {
      primary.requestExchange(nowMs);
    }
    if (primary != null
        && (leaseTable.hasNews(primary.getShardId())
            || (demandedSlotCount != 0 && demandedSlotCount != fetcher.getSlotCount()))) {
      primary.hastenHeartbeat(nowMs);
    }
    if (primary != null && leaseTable.getBlockedPiece() >= 0) {
      boolean isNewNeed =
          leaseTable.getBlockedPiece() != requestedPiece
              || (leaseTable.getDiscardCount() != requestedDiscardCount
                  && repeatCount < MAX_IMMEDIATE_REPEAT_COUNT);
      long requestMs =
          Math.max(
              getListNotBeforeMs(),
              isNewNeed || isListRefused ? nowMs : requestedMs + REPAIR_SPACING_MS);
      if (isNewNeed || !isListRequestPending) {
        if (nowMs >= requestMs) {
          primary.requestSource(nowMs);
        } else {
          nextMs = Math.min(nextMs, requestMs);
        }
      }
    }
    return Math.min(nextMs, client.poll(nowMs));
  }

  @Override
  public TrackerClient.@Nullable Request buildRequest(TrackerLink link, long nowMs) {
    if (copier != null && copier.isUsing(link)) {
      return copier.buildRequest(link.getShardId(), mapVersion, nowMs);
    }
    int shardId = link.getShardId();
    int blockedPiece = leaseTable.getBlockedPiece();
    int firstPiece =
        blockedPiece >= 0
            ? blockedPiece
            : fetcher.findNextPiece(nowMs + leaseTable.getLeadMs() + LEASE_ADVANCE_MS);
    boolean isPrimary = link == membership.getPrimary();
    Purpose purpose = Purpose.HEARTBEAT;
    Demand demand = null;
    if (title == null || !isPrimary || firstPiece < 0) {
      leaseTable.dropUselessLeases(shardId, title == null ? -1 : title.id(), firstPiece, nowMs);
    } else {
      purpose = choosePurpose(link, blockedPiece >= 0, nowMs);
      if (isJoined || purpose == Purpose.JOIN) {
        int pieceCount =
            fetcher.countDuePieces(
                firstPiece, nowMs + (blockedPiece >= 0 ? REPAIR_HORIZON_MS : HEARTBEAT_HORIZON_MS));
        demand =
            new Demand(
                title.id(),
                firstPiece,
                pieceCount,
                fetcher.getSlotCount(),
                mapVersion,
                leaseTable.isBlockedPieceCritical(),
                isMoving || membership.isInFallback(),
                fetcher.buildCadence(leaseTable.timing, firstPiece, nowMs));
      } else if (!link.hasStamp()) {
        // A heartbeat must not bring in a viewer whose join was shed.
        return null;
      }
    }
    if (isPrimary) {
      lastPrimaryShardId = shardId;
      demandedSlotCount = demand == null ? 0 : demand.slotCount();
      isListRequestPending = purpose.isListRequest();
      if (isListRequestPending) {
        repeatCount = firstPiece == requestedPiece ? repeatCount + 1 : 0;
        requestedPiece = firstPiece;
        requestedDiscardCount = leaseTable.getDiscardCount();
        requestedMs = nowMs;
        isListRefused = false;
      }
    }
    List<ViewingReport> reports =
        isPrimary || (title == null && shardId == lastPrimaryShardId)
            ? fetcher.viewing.listReports(link, nowMs)
            : List.of();
    return new TrackerClient.Request(
        purpose, demand, leaseTable.takeUsage(shardId, fetcher.takeUsage(), reports, nowMs));
  }

  private long getListNotBeforeMs() {
    return isJoined ? listNotBeforeMs : Math.max(listNotBeforeMs, joinNotBeforeMs);
  }

  private Purpose choosePurpose(TrackerLink link, boolean isBlocked, long nowMs) {
    if (nowMs < getListNotBeforeMs()) {
      return Purpose.HEARTBEAT;
    }
    if (!isJoined) {
      return Purpose.JOIN;
    }
    long expiryMs = leaseTable.getEarliestExpiryMs(link.getShardId());
    if (isBlocked || expiryMs < nowMs + MIN_LEASE_REMAINDER_MS) {
      return Purpose.REPAIR;
    }
    int refreshAgeMs =
        nowMs < recoveryEndMs ? 0 : link.isSparse() ? SPARSE_REFRESH_AGE_MS : REFRESH_AGE_MS;
    return isMoving || expiryMs - Timing.LEASE_MS <= nowMs - refreshAgeMs
        ? Purpose.REFRESH
        : Purpose.HEARTBEAT;
  }

  /** Handles any authenticated reply, also one to an exchange that the viewer has abandoned. */
  void receiveReply(Reply reply, long nowMs) {
    // A list that is no longer needed has still been served, so no later one may be older.
    mapVersion = Math.max(mapVersion, reply.list() == null ? 0 : reply.list().mapVersion());
    boolean isUsable = reply.list() == null || tryStoreMapVersion();
    client.onReply(isUsable ? reply : removeList(reply), nowMs);
  }

  private static Reply removeList(Reply reply) {
    return new Reply(
        reply.shardId(),
        reply.incarnation(),
        reply.sequence(),
        reply.acknowledgement(),
        null,
        new Refusal(RefusalReason.DEFERRED, STORAGE_RETRY_MS),
        reply.route(),
        reply.paceMs(),
        reply.cacheAdvice());
  }

  private boolean tryStoreMapVersion() {
    try {
      if (storedMapVersion < mapVersion) {
        environment.persistMapVersion(mapVersion);
        storedMapVersion = mapVersion;
      }
      return true;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  @Override
  public void onReply(
      TrackerLink link, Exchange exchange, long firstSentMs, Reply reply, long nowMs) {
    leaseTable.timing.setTrackerRoundTripMs(fetcher.recordTrackerRoundTrip(nowMs - firstSentMs));
    Demand demand = exchange.demand();
    boolean isCurrent =
        link == membership.getPrimary()
            && demand != null
            && title != null
            && demand.titleId() == title.id();
    Acknowledgement acknowledgement = reply.acknowledgement();
    boolean isConnecting = reply.list() != null;
    leaseTable.paths.setTrackerRoundTrip(nowMs - firstSentMs);
    boolean isWithdrawn =
        reply.refusal() != null && reply.refusal().reason() == RefusalReason.TITLE_WITHDRAWN;
    if (acknowledgement != null || isWithdrawn) {
      fetcher.viewing.removeAcknowledged(link, exchange.usage().viewingReports());
    }
    if (acknowledgement != null) {
      leaseTable.applyAcknowledgement(link.getShardId(), exchange, acknowledgement, firstSentMs);
      if (connectivity.onAcknowledged(link.getShardId(), acknowledgement, reply.paceMs(), nowMs)) {
        leaseTable.reopenIdlePaths(nowMs);
        isConnecting = true;
      }
    }
    if (reply.cacheAdvice() != null) {
      membership.applyAdvice(reply.cacheAdvice(), nowMs);
    }
    if (copier != null && copier.isUsing(link)) {
      copier.onReply(exchange, firstSentMs, reply, mapVersion, nowMs);
    }
    if (isCurrent) {
      applyAnswer(link, exchange, firstSentMs, reply, nowMs);
      // A new leader does not know how old the list is.
      link.hastenHeartbeat(
          leaseTable.getEarliestExpiryMs(link.getShardId())
              - MIN_LEASE_REMAINDER_MS
              - REFRESH_SLACK_MS);
    }
    // The shard sends no notice until the viewer has echoed its stamp and its mapping.
    if (acknowledgement != null && isCurrent && leaseTable.paths.needsRendezvous()) {
      boolean isUnproved = acknowledgement.mapping() != null || !acknowledgement.isEchoFresh();
      leaseTable.paths.setNoticesWithheld(isUnproved, nowMs);
      if (isUnproved && isConnecting) {
        link.requestExchange(nowMs);
      }
    }
    if (acknowledgement != null && link == membership.getPrimary()) {
      detectRecovery(acknowledgement, reply.paceMs(), nowMs);
    }
    if (reply.acknowledgement() != null && membership.onAcknowledged(link, nowMs)) {
      onMoved();
    }
  }

  /**
   * After an outage every viewer is matched at once, before most peers are back, and only refreshes
   * improve that. They add no datagram, and their random end spreads the later ones.
   */
  private void detectRecovery(Acknowledgement acknowledgement, int paceMs, long nowMs) {
    if (paceMs == 0 && exchangeDueMs < nowMs - MIN_OUTAGE_MS) {
      recoveryEndMs = nowMs + SPARSE_REFRESH_AGE_MS + random.nextInt(Timing.REFRESH_MS);
    }
    exchangeDueMs = nowMs + Math.max(paceMs, acknowledgement.intervalMs());
  }

  private void applyAnswer(
      TrackerLink link, Exchange exchange, long firstSentMs, Reply reply, long nowMs) {
    isListRequestPending = false;
    isJoined |= reply.acknowledgement() != null;
    SourceList list = reply.list();
    if (list != null && list.mapVersion() >= mapVersion) {
      leaseTable.applyList(link.getShardId(), list, firstSentMs, nowMs);
      isMoving = false;
    }
    if (reply.refusal() != null && reply.refusal().reason() == RefusalReason.USE_ORIGIN) {
      leaseTable.setOriginEndMs(nowMs + reply.refusal().retryAfterMs());
      isMoving = false;
    } else if (reply.refusal() != null && exchange.purpose().isListRequest()) {
      listNotBeforeMs = nowMs + reply.refusal().retryAfterMs();
      isListRefused = true;
      if (!isJoined && reply.refusal().reason() == RefusalReason.OVERLOADED) {
        // The next attempt passes the account service, which spares the tracker most of them.
        delayJoin(reply.refusal().retryAfterMs(), nowMs);
      }
    }
    if (title != null
        && reply.refusal() != null
        && reply.refusal().reason() == RefusalReason.TITLE_WITHDRAWN) {
      environment.onTitleWithdrawn(title.id());
    }
    Route route = reply.route();
    if (route != null && route.shardId() != link.getShardId()) {
      membership.followRedirect(route, nowMs);
      onMoved();
    }
  }

  private void onMoved() {
    isMoving = true;
    requestedPiece = -1;
    listNotBeforeMs = Long.MIN_VALUE;
  }
}
