package com.sowatch.core.index;

import com.sowatch.core.hint.UpgradeCandidates;
import com.sowatch.core.member.HeartbeatScheduler;
import com.sowatch.core.member.Member;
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

  /** A playing viewer sends about one exchange in this time, unless it idles. */
  private static final int EXCHANGE_PERIOD_MS = 4_000;

  final int titleId;

  // A cache for ServerIndex.
  int sitesVersion;
  ServerIndex.Site[] sites = {};

  /** The group of each of {@code sites}, so that a scan skips a distant site without reading it. */
  public int[] siteGroups = {};

  // Since the last load report.
  int exchangeCount;

  /** The viewing time that those exchanges stand for. */
  long viewingMs;

  public int joinCount;
  long lastDemandMs = Member.NEVER;

  /** Free and claimable holders of each address family and class; null until first used. */
  private final @Nullable HolderIndex[] holders = new HolderIndex[12];

  private long @Nullable [] sampleKeys;
  @Nullable Shortages shortages;
  public @Nullable RelayCandidates relayCandidates;
  public @Nullable UpgradeCandidates upgradeCandidates;

  private final LockstepDetector lockstep = new LockstepDetector();

  public Swarm(int titleId) {
    this.titleId = titleId;
  }

  /** Returns null if there has been no such holder. Unclassified ones count as open. */
  public @Nullable HolderIndex findHolders(
      AddressFamily family, Reachability reachability, boolean isClaimable) {
    return holders[computeIndex(family, reachability, isClaimable)];
  }

  private static int computeIndex(
      AddressFamily family, Reachability reachability, boolean isClaimable) {
    int classIndex =
        switch (reachability) {
          case UNKNOWN, OPEN -> 0;
          case INDEPENDENT_MAPPING -> 1;
          case DEPENDENT_MAPPING -> 2;
          case UDP_BLOCKED ->
              throw new IllegalArgumentException(
                  "reachability is UDP_BLOCKED; expected the class of a source");
        };
    return (family == AddressFamily.IPV4 ? 0 : 6) + (isClaimable ? 3 : 0) + classIndex;
  }

  HolderIndex getHolders(AddressFamily family, Reachability reachability, boolean isClaimable) {
    int index = computeIndex(family, reachability, isClaimable);
    HolderIndex found = holders[index];
    if (found == null) {
      found = new HolderIndex();
      holders[index] = found;
    }
    return found;
  }

  boolean hasHolders() {
    return Arrays.stream(holders).anyMatch(index -> index != null && !index.isEmpty());
  }

  /** {@code elapsedMs} is the time since the viewer's previous exchange. */
  public void recordExchange(long localityKey, boolean isJoin, long elapsedMs, long nowMs) {
    viewingMs += Math.clamp(elapsedMs, EXCHANGE_PERIOD_MS, HeartbeatScheduler.MAX_INTERVAL_MS);
    lastDemandMs = nowMs;

    joinCount += isJoin ? 1 : 0;
    int sampleIndex = exchangeCount++ - SAMPLE_THRESHOLD;
    if (sampleIndex >= 0 && sampleIndex < SAMPLE_SIZE) {
      if (sampleKeys == null) {
        sampleKeys = new long[SAMPLE_SIZE];
      }
      sampleKeys[sampleIndex] = localityKey;
    }
  }

  List<Long> getSampleKeys() {
    int keyCount = Math.clamp(exchangeCount - (long) SAMPLE_THRESHOLD, 0, SAMPLE_SIZE);
    return sampleKeys == null ? List.of() : Arrays.stream(sampleKeys, 0, keyCount).boxed().toList();
  }

  /**
   * Returns whether a viewer with {@code slotCount} slots, for which no peer has {@code piece},
   * should fetch ahead from its server. Call before {@link #recordShortage}.
   */
  public boolean trySendAhead(int piece, int slotCount, long nowMs) {
    return lockstep.trySendAhead(piece, slotCount, nowMs);
  }

  /**
   * Notes that no peer, or no near one, could serve {@code piece} to a viewer in {@code ispName}.
   */
  public void recordShortage(
      long viewerId, String ispName, int piece, boolean hasNoPeer, long nowMs) {
    if (shortages == null) {
      shortages = new Shortages();
    }
    shortages.recordShortage(viewerId, ispName, piece, hasNoPeer, nowMs);
    if (hasNoPeer) {
      lockstep.recordShortage(piece, nowMs);
    }
  }
}
