package com.sowatch.core.index;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.Rows;
import com.sowatch.core.hint.UpgradeCandidates;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.core.routing.SplitPlanner;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Reachability;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One title's holders and viewers in one shard. */
public final class Swarm {
  private static final int SAMPLE_SIZE = 512;

  /** Keys are sampled only in swarms that exceed this many exchanges between load reports. */
  private static final int SAMPLE_THRESHOLD = 32;

  final int titleId;

  private static final int CLASS_COUNT = 4;

  /** The tries of free and claimable holders, for each address family and class. */
  private final int[] roots = new int[4 * CLASS_COUNT];

  private final LockstepDetector lockstep = new LockstepDetector();
  private ServerIndex.TitleSites sites = ServerIndex.TitleSites.UNKNOWN;
  private @Nullable Shortages shortages;
  private @Nullable RecipientCandidates recipientCandidates;
  private @Nullable UpgradeCandidates upgradeCandidates;
  private long lastDemandMs = NEVER;

  // Since the last load report.
  private int exchangeCount;
  private long viewingMs;
  private long refusedMs;
  private int joinCount;
  private long @Nullable [] sampleKeys;

  public Swarm(int titleId) {
    this.titleId = titleId;
  }

  /**
   * Returns the root of such holders' trie, or {@link Rows#NONE} if there has been none.
   * Unclassified ones count as open.
   */
  public int findHolders(AddressFamily family, Reachability reachability, boolean isClaimable) {
    return roots[computeIndex(family, reachability, isClaimable)];
  }

  public @Nullable RecipientCandidates findRecipientCandidates() {
    return recipientCandidates;
  }

  public @Nullable UpgradeCandidates findUpgradeCandidates() {
    return upgradeCandidates;
  }

  public UpgradeCandidates getOrAddUpgradeCandidates(Rows memberRows) {
    if (upgradeCandidates == null) {
      upgradeCandidates = new UpgradeCandidates(memberRows);
    }
    return upgradeCandidates;
  }

  /** {@code exchangeViewingMs} is the viewing time that the exchange stands for. */
  public void recordExchange(long localityKey, boolean isJoin, long exchangeViewingMs, long nowMs) {
    viewingMs += exchangeViewingMs;
    joinCount += isJoin ? 1 : 0;
    recordDemand(localityKey, nowMs);
  }

  /** The refused viewer waits for {@code retryMs}. */
  public void recordRefusedJoin(long localityKey, int retryMs, long nowMs) {
    refusedMs += retryMs;
    recordDemand(localityKey, nowMs);
  }

  private void recordDemand(long localityKey, long nowMs) {
    lastDemandMs = nowMs;
    int sampleIndex = exchangeCount++ - SAMPLE_THRESHOLD;
    if (sampleIndex >= 0 && sampleIndex < SAMPLE_SIZE) {
      if (sampleKeys == null) {
        sampleKeys = new long[SAMPLE_SIZE];
      }
      sampleKeys[sampleIndex] = localityKey;
    }
  }

  /**
   * Returns whether a viewer with {@code slotCount} slots, for which no peer has {@code piece},
   * should fetch ahead from its server. Call before {@link #recordShortage}.
   */
  public boolean trySendAhead(int piece, int slotCount, long nowMs) {
    return lockstep.trySendAhead(piece, slotCount, nowMs);
  }

  public boolean isInLockstep(int piece, long nowMs) {
    return lockstep.isInLockstep(piece, nowMs);
  }

  /** Notes that no peer, or no near one, could serve {@code piece} to a viewer in an ISP. */
  public void recordShortage(long viewerId, int ispId, int piece, boolean hasNoPeer, long nowMs) {
    if (shortages == null) {
      shortages = new Shortages();
    }
    shortages.recordShortage(viewerId, ispId, piece, hasNoPeer, nowMs);
    if (hasNoPeer) {
      lockstep.recordShortage(piece, nowMs);
    }
  }

  public void addRecipientCandidate(Members members, Playbacks playbacks, int viewer, int ispId) {
    if (recipientCandidates == null) {
      recipientCandidates = new RecipientCandidates(members, playbacks);
    }
    recipientCandidates.addViewer(viewer, ispId);
  }

  @Nullable Shortages findShortages() {
    return shortages;
  }

  ServerIndex.TitleSites getSites() {
    return sites;
  }

  void setSites(ServerIndex.TitleSites newSites) {
    sites = newSites;
  }

  int getOrAddHolders(
      HolderIndex holders, AddressFamily family, Reachability reachability, boolean isClaimable) {
    int index = computeIndex(family, reachability, isClaimable);
    if (roots[index] == NONE) {
      roots[index] = holders.addTrie(titleId);
    }
    return roots[index];
  }

  /** Removes the swarm's tries if it has no holder, and has had no demand since {@code timeMs}. */
  boolean tryRetire(HolderIndex holders, long timeMs) {
    if (lastDemandMs >= timeMs) {
      return false;
    }
    for (int root : roots) {
      if (root != NONE && !holders.isEmpty(root)) {
        return false;
      }
    }
    Arrays.stream(roots).filter(root -> root != NONE).forEach(holders::removeTrie);
    Arrays.fill(roots, NONE);
    return true;
  }

  int getExchangeCount() {
    return exchangeCount;
  }

  long getViewingMs() {
    return viewingMs;
  }

  int getJoinCount() {
    return joinCount;
  }

  ShardLoad.TitleLoad createLoad(boolean isSplit, double windowMs) {
    int viewerCount = (int) (viewingMs / windowMs);
    int refusedCount = (int) (refusedMs / windowMs);
    double joinsPerSecond = joinCount * 1_000.0 / windowMs;
    boolean needsKeys =
        isSplit || SplitPlanner.isSplittable(viewerCount + refusedCount, joinsPerSecond);
    return new ShardLoad.TitleLoad(
        titleId,
        viewerCount,
        joinsPerSecond,
        needsKeys ? getSampleKeys() : List.of(),
        refusedCount);
  }

  private List<Long> getSampleKeys() {
    int keyCount = Math.clamp(exchangeCount - (long) SAMPLE_THRESHOLD, 0, SAMPLE_SIZE);
    return sampleKeys == null ? List.of() : Arrays.stream(sampleKeys, 0, keyCount).boxed().toList();
  }

  void resetLoad() {
    exchangeCount = 0;
    viewingMs = 0;
    refusedMs = 0;
    joinCount = 0;
  }

  private static int computeIndex(
      AddressFamily family, Reachability reachability, boolean isClaimable) {
    int classIndex =
        switch (reachability) {
          case UNKNOWN, OPEN -> 0;
          case INDEPENDENT_MAPPING -> 1;
          case DEPENDENT_MAPPING -> 2;
          case WEBRTC -> 3;
          case UDP_BLOCKED, SERVERS_ONLY ->
              throw new IllegalArgumentException(
                  "reachability is " + reachability + "; expected the class of a source");
        };
    return ((family == AddressFamily.IPV4 ? 0 : 2) + (isClaimable ? 1 : 0)) * CLASS_COUNT
        + classIndex;
  }
}
