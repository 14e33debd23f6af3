package com.sowatch.client.logic;

import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.TitleMove;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.source.TrackerClient;
import com.sowatch.source.TrackerLink;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Which shards a viewer talks to. The primary link serves the title being watched. Other links
 * offer cached titles and are dormant until a shard wakes them, drain after a move to another
 * shard, or probe a shard that was unreachable.
 */
final class SwarmMembership {
  /** Together, this many dormant links send a datagram about every 30 s. */
  private static final int MAX_CACHE_LINK_COUNT = 8;

  /** Each awake link costs the trackers a heartbeat stream, and has or expects a lease. */
  private static final int MAX_AWAKE_CACHE_LINK_COUNT = 4;

  /** A title below this retention value has so many copies that no shard would wake this one. */
  private static final int MIN_SHARED_VALUE = 128;

  /** Spreads the dormant links' datagrams after a join, and those after a move to a fallback. */
  private static final int ANNOUNCE_SPREAD_MS = 5_000;

  private static final int FALLBACK_ANNOUNCE_SPREAD_MS = 240_000;

  /** Keeps even the most fragmented holdings within what a shard accepts from one peer. */
  private static final int MAX_SHARED_TITLE_COUNT = 128;

  /** The former shard's viewers keep their leases this long, while they move too. */
  private static final int DRAIN_MS = 45_000;

  private static final int PRIMARY_PRIORITY = 2;

  private final TrackerClient client;
  private final PieceInventory inventory;
  private final LeaseTable leaseTable;
  private final boolean sharesCachedTitles;

  private int titleId = -1;
  private @Nullable TrackerLink primary;

  /** While the primary is a fallback, the link to return to. */
  private @Nullable TrackerLink unreachableHome;

  private int fallbackRank;
  private @Nullable TrackerLink draining;
  private long drainEndMs;

  /** While no title is watched, the link whose heartbeats let other shards wake the peer. */
  private @Nullable TrackerLink standby;

  /** Whether some link does not yet name the shard that gets the heartbeats. */
  private boolean isAnnouncementDue;

  private boolean hasWakeRequest;
  private @Nullable TrackerLink copyLink;
  private @Nullable LongConsumer copyEndListener;

  SwarmMembership(
      TrackerClient client,
      PieceInventory inventory,
      LeaseTable leaseTable,
      boolean sharesCachedTitles) {
    this.client = client;
    this.inventory = inventory;
    this.leaseTable = leaseTable;
    this.sharesCachedTitles = sharesCachedTitles;
  }

  @Nullable TrackerLink getPrimary() {
    return primary;
  }

  int getTitleId() {
    return titleId;
  }

  /**
   * Returns a link to a random shard for a {@link Copier}, or null if that shard's link is in use.
   * {@code endListener} gets the time at which the link is taken back.
   */
  @Nullable TrackerLink openCopyLink(RandomGenerator random, LongConsumer endListener, long nowMs) {
    TrackerDirectory directory = client.getDirectory();
    int shardId = random.nextInt(directory.getShardCount());
    TrackerLink link = client.findLink(shardId);
    if (primary == null
        || !primary.hasStamp()
        || isInFallback()
        || client.getSlotCount() == 0
        || (link == null
            ? client.getLinks().size() > MAX_CACHE_LINK_COUNT
            : !link.getDormancy().isDormant())) {
      return null;
    }
    link = client.openLink(directory.getRoute(shardId), nowMs);
    link.getDormancy().disable(nowMs);
    link.setPriority(0);
    link.setCopier(true);
    copyLink = link;
    copyEndListener = endListener;
    return link;
  }

  void registerCopiedTitle(int copiedTitleId) {
    registerTitle(Objects.requireNonNull(copyLink), copiedTitleId);
  }

  void closeCopyLink(long nowMs) {
    TrackerLink link = copyLink;
    if (link == null) {
      return;
    }
    copyLink = null;
    Objects.requireNonNull(copyEndListener).accept(nowMs);
    link.setCopier(false);
    if (link.getScopes().isEmpty()) {
      closeLink(link, nowMs);
    } else {
      link.setPriority(1);
      isAnnouncementDue = true;
    }
  }

  boolean isInFallback() {
    return unreachableHome != null;
  }

  /** Joins the swarm of {@code newTitleId}, or none if it is negative. */
  void joinTitle(int newTitleId, long nowMs) {
    closeCopyLink(nowMs);
    endDrain(nowMs);
    if (unreachableHome != null && primary != null) {
      withdrawTitle(primary, nowMs);
    } else if (primary != null) {
      primary.setPriority(1);
      standby = primary;
      primary.requestExchange(nowMs);
    }
    titleId = newTitleId;
    primary = null;
    unreachableHome = null;
    fallbackRank = 0;
    if (titleId >= 0) {
      // A cached title may be registered with a partition's shard, which is then the likelier home.
      TrackerLink known = findLinkWithTitle(titleId);
      setPrimary(known != null ? known : openLink(titleId, 0, nowMs), nowMs);
    }
    updateCacheLinks(nowMs);
  }

  /** Withdraws from every shard. */
  void leave(long nowMs) {
    closeCopyLink(nowMs);
    titleId = -1;
    primary = null;
    unreachableHome = null;
    standby = null;
    draining = null;
    client.getLinks().forEach(link -> closeLink(link, nowMs));
  }

  void followRedirect(Route route, long nowMs) {
    closeCopyLink(nowMs);
    moveTo(client.openLink(route, nowMs), nowMs);
  }

  /** Returns whether the primary link changed. */
  boolean onAcknowledged(TrackerLink link, long nowMs) {
    if (hasWakeRequest && link == (primary != null ? primary : standby)) {
      wakeRequestedLink(nowMs);
    }
    if (isAnnouncementDue && link == (primary != null ? primary : standby)) {
      announceWakeShard(link, nowMs);
    }
    if (link == draining
        && !link.hasReservedSlots()
        && leaseTable.getEarliestExpiryMs(link.getShardId()) == Long.MAX_VALUE) {
      endDrain(nowMs);
    } else if (link == unreachableHome) {
      unreachableHome = null;
      moveTo(link, nowMs);
      if (draining != null) {
        // Every viewer of the shard is returning, so two full heartbeat streams would be too many.
        draining.setHalfRate(draining.getScopes().size() <= 1);
      }
      return true;
    } else if (link == primary && unreachableHome == null) {
      fallbackRank = 0;
    } else if (link != primary
        && link != draining
        && link != copyLink
        && link.getScopes().isEmpty()) {
      closeLink(link, nowMs);
      if (link == standby) {
        updateCacheLinks(nowMs);
      }
    }
    return false;
  }

  void applyAdvice(CacheAdvice advice, long nowMs) {
    advice.retentionValues().forEach(inventory::blendRetentionValue);
    if (advice.titleMove() != null) {
      moveTitle(advice.titleMove(), nowMs);
    }
    TrackerLink link = advice.wakeShardId() == null ? null : client.findLink(advice.wakeShardId());
    if (link != null) {
      link.getDormancy().recordWakeRequest(nowMs);
      hasWakeRequest = true;
      wakeLink(link, nowMs);
    }
  }

  private void moveTitle(TitleMove move, long nowMs) {
    TrackerLink former = findLinkWithTitle(move.titleId());
    TrackerDirectory directory = client.getDirectory();
    if (former == null
        || move.shardId() == former.getShardId()
        || move.shardId() >= directory.getShardCount()) {
      return;
    }
    if (move.titleId() == titleId) {
      // Without a demand, a viewer gets no redirect. While two links have its title, it has moved.
      if (draining == null && !isInFallback()) {
        followRedirect(directory.getRoute(move.shardId()), nowMs);
      }
      return;
    }
    former.putHolding(move.titleId(), RangeSet.EMPTY);
    TrackerLink link = client.findLink(move.shardId());
    if (link == null || link.isClosing()) {
      boolean isNew = link == null;
      link = client.openLink(directory.getRoute(move.shardId()), nowMs);
      if (isNew) {
        link.getDormancy().awaitWakeShard();
      }
    }
    registerTitle(link, move.titleId());
    for (TrackerLink changed : List.of(former, link)) {
      if (changed.getDormancy().isDormant() && changed.hasStamp()) {
        changed.getDormancy().renewWithin(ANNOUNCE_SPREAD_MS, nowMs);
      }
    }
    updateCacheLinks(nowMs);
  }

  private void wakeLink(TrackerLink link, long nowMs) {
    if (client.getLinks().stream().filter(other -> other.getDormancy().isAwake()).count()
        < MAX_AWAKE_CACHE_LINK_COUNT) {
      link.getDormancy().wakeIfIdle(nowMs);
    }
  }

  /** Serves one of the requests that came while the peer was busy. */
  private void wakeRequestedLink(long nowMs) {
    List<TrackerLink> requested =
        client.getLinks().stream()
            .filter(link -> link.getDormancy().isWakeRequested(nowMs))
            .toList();
    hasWakeRequest = !requested.isEmpty();
    if (hasWakeRequest) {
      wakeLink(requested.get(0), nowMs);
    }
  }

  /** Ends a drain or falls back to another shard when due. Returns whether the primary changed. */
  boolean poll(long nowMs) {
    if (draining != null && nowMs >= drainEndMs) {
      endDrain(nowMs);
    }
    if (leaveRemovedShards(nowMs)) {
      return true;
    }
    TrackerDirectory directory = client.getDirectory();
    if (primary == null || !primary.isShardDown(nowMs) || directory.getShardCount() == 1) {
      return false;
    }
    closeCopyLink(nowMs);
    TrackerLink home = unreachableHome;
    if (home != null) {
      // Every shard may be down. Viewers that waited at home need not move when all return.
      withdrawTitle(primary, nowMs);
      unreachableHome = null;
      home.stopProbing();
      setPrimary(home, nowMs);
      return true;
    }
    do {
      fallbackRank++;
    } while (directory.findShard(titleId, fallbackRank) == primary.getShardId());
    unreachableHome = primary;
    primary.startProbing();
    setPrimary(openLink(titleId, fallbackRank, nowMs), nowMs);
    return true;
  }

  /** Moves the titles of shards that no longer exist. Returns whether there was such a shard. */
  private boolean leaveRemovedShards(long nowMs) {
    boolean hasRemovedShard = false;
    for (TrackerLink link : client.getLinks()) {
      if (client.isShardRemoved(link) && !link.isClosing()) {
        closeLink(link, nowMs);
        hasRemovedShard = true;
      }
    }
    if (hasRemovedShard) {
      primary = primary != null && primary.isClosing() ? null : primary;
      joinTitle(titleId, nowMs);
    }
    return hasRemovedShard;
  }

  void onReportedPiecesChanged(int changedTitleId) {
    for (TrackerLink link : client.getLinks()) {
      if ((link == primary && changedTitleId == titleId) || link.containsScope(changedTitleId)) {
        registerTitle(link, changedTitleId);
      }
    }
  }

  private void moveTo(TrackerLink link, long nowMs) {
    if (link == draining) {
      draining = null;
    }
    endDrain(nowMs);
    draining = primary;
    drainEndMs = nowMs + DRAIN_MS;
    setPrimary(link, nowMs);
    if (draining != null && !draining.hasStamp()) {
      endDrain(nowMs);
    } else if (draining != null) {
      draining.setPriority(draining.getScopes().size() > 1 ? 1 : 0);
    }
  }

  private void setPrimary(TrackerLink link, long nowMs) {
    if (link == draining) {
      draining = null;
    }
    primary = link;
    link.setPriority(PRIMARY_PRIORITY);
    link.getDormancy().disable(nowMs);
    standby = null;
    isAnnouncementDue = true;
    link.setHalfRate(false);
    registerTitle(link, titleId);
    leaseTable.carryFailedPairs(link.getShardId(), nowMs);
    link.requestExchange(nowMs);
  }

  private void endDrain(long nowMs) {
    if (draining != null) {
      withdrawTitle(draining, nowMs);
      draining = null;
    }
  }

  private void withdrawTitle(TrackerLink link, long nowMs) {
    link.putHolding(titleId, RangeSet.EMPTY);
    if (link.getScopes().isEmpty()) {
      closeLink(link, nowMs);
    } else {
      link.setPriority(1);
      isAnnouncementDue = true;
    }
  }

  /** Offers the most recent cached titles, and closes the links that have nothing to offer. */
  void updateCacheLinks(long nowMs) {
    Set<Integer> sharedTitleIds = new HashSet<>(List.of(titleId));
    Set<TrackerLink> cacheLinks = new LinkedHashSet<>();
    for (int cachedTitleId :
        sharesCachedTitles && client.getSlotCount() > 0
            ? inventory.getTitleIds().stream()
                .filter(id -> !inventory.isValuedBelow(id, MIN_SHARED_VALUE))
                .limit(MAX_SHARED_TITLE_COUNT)
                .toList()
            : List.<Integer>of()) {
      TrackerLink link = findLinkWithTitle(cachedTitleId);
      link =
          link != null ? link : client.findLink(client.getDirectory().findShard(cachedTitleId, 0));
      boolean isPrimary = link != null && link == primary;
      if (isPrimary || cacheLinks.contains(link) || cacheLinks.size() < MAX_CACHE_LINK_COUNT) {
        if (!isPrimary) {
          boolean isNew = link == null;
          if (link == null || !link.containsScope(cachedTitleId)) {
            link = openLink(cachedTitleId, 0, nowMs);
          }
          if (isNew) {
            link.getDormancy().awaitWakeShard();
          }
          cacheLinks.add(link);
        }
        registerTitle(Objects.requireNonNull(link), cachedTitleId);
        sharedTitleIds.add(cachedTitleId);
      }
    }
    for (TrackerLink link : client.getLinks()) {
      link.getScopes().stream()
          .filter(scope -> !sharedTitleIds.contains(scope))
          .forEach(scope -> link.putHolding(scope, RangeSet.EMPTY));
      if (link != primary
          && link != unreachableHome
          && link != draining
          && link != copyLink
          && !cacheLinks.contains(link)) {
        closeLink(link, nowMs);
      }
    }
    if (primary == null && !cacheLinks.contains(standby)) {
      standby = cacheLinks.stream().findFirst().orElse(null);
    }
    if (standby != null) {
      standby.getDormancy().disable(nowMs);
    }
    isAnnouncementDue = true;
  }

  /** Waits for an acknowledgement on {@code awake}, so a viewer that was shed adds no load. */
  private void announceWakeShard(TrackerLink awake, long nowMs) {
    isAnnouncementDue = false;
    for (TrackerLink link : client.getLinks()) {
      if (link != awake
          && link != copyLink
          && link != draining
          && link != unreachableHome
          && !link.getScopes().isEmpty()) {
        link.getDormancy()
            .setWakeShard(
                awake.getShardId(),
                Math.max(nowMs, client.getHoldEndMs()),
                isInFallback() ? FALLBACK_ANNOUNCE_SPREAD_MS : ANNOUNCE_SPREAD_MS);
      }
    }
  }

  private void registerTitle(TrackerLink link, int registeredTitleId) {
    link.putHolding(
        registeredTitleId,
        inventory
            .getReportedPieces(registeredTitleId)
            .keepLongestRanges(Limits.MAX_PEER_RANGE_COUNT));
  }

  private @Nullable TrackerLink findLinkWithTitle(int cachedTitleId) {
    return client.getLinks().stream()
        .filter(link -> link.containsScope(cachedTitleId))
        .findFirst()
        .orElse(null);
  }

  private TrackerLink openLink(int routedTitleId, int rank, long nowMs) {
    TrackerDirectory directory = client.getDirectory();
    return client.openLink(directory.getRoute(directory.findShard(routedTitleId, rank)), nowMs);
  }

  private void closeLink(TrackerLink link, long nowMs) {
    leaseTable.forgetShard(link.getShardId());
    client.closeLink(link, nowMs);
  }
}
