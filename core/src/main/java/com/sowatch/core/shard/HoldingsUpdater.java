package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.LargeRecordLimiter;
import com.sowatch.core.member.Members;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import org.agrona.collections.IntHashSet;

/** Checks the holdings in an offer against the limits, and stores and indexes them. */
final class HoldingsUpdater {
  private record RecordSize(int titleCount, int rangeCount) {}

  private final Members members;
  private final Holdings holdings;
  private final SwarmRegistry swarms;
  private final ServerIndex servers;
  private long maxRangeCount = Long.MAX_VALUE;

  HoldingsUpdater(MemberTables tables, Indexes indexes) {
    members = tables.members;
    holdings = tables.holdings;
    swarms = indexes.swarms();
    servers = indexes.servers();
  }

  /** Sets the most ranges in all peers' records. */
  void setMaxRangeCount(long count) {
    maxRangeCount = count;
  }

  /**
   * Returns whether {@code update} fits the sender's role and the size limits. A stored record that
   * exceeds them may shrink.
   *
   * @param member {@link com.sowatch.core.flat.Rows#NONE} for a new sender
   */
  boolean isUpdateValid(int member, boolean isServer, HoldingsUpdate update) {
    int byteCount = 0;
    for (int i = 0; i < update.holdings().size(); i++) {
      Holding holding = update.holdings().get(i);
      RangeSet items = holding.items();
      boolean isValid =
          isServer
              ? holding.scope() < Limits.MAX_SCOPE_COUNT
                  && (items.isEmpty()
                      || items.getEnd(items.getRangeCount() - 1) <= Limits.TITLES_PER_SCOPE)
              : items.getRangeCount() <= Limits.MAX_PEER_RANGE_COUNT;
      if (!isValid) {
        return false;
      }
      byteCount += holding.getEncodedLength();
    }
    if (byteCount > Limits.MAX_HOLDINGS_BYTES) {
      return false;
    }
    int storedCount = member == NONE ? 0 : holdings.getRangeCount(member);
    if (isServer || storedCount + getMaxAddedRangeCount(update) <= Limits.MAX_SCOPE_COUNT) {
      return true;
    }
    RecordSize size = computeUpdatedSize(member, update);
    int storedTitleCount = member == NONE ? 0 : holdings.countTitles(member);
    return size.rangeCount <= Math.max(Limits.MAX_PEER_RANGE_TOTAL, storedCount)
        && size.titleCount <= Math.max(Limits.MAX_SCOPE_COUNT, storedTitleCount);
  }

  /**
   * Stores {@code update} unless it is a replay or follows a gap.
   *
   * @return false if the shard has no room for it. It is then not acknowledged, so the peer repeats
   *     it
   */
  boolean applyUpdate(int source, long incarnation, HoldingsUpdate update) {
    long storedSequence = holdings.getSequence(source, incarnation);
    // A process's first update replaces what its predecessor reported, whatever its number.
    boolean isFirstUpdate =
        holdings.hasRecord(source)
            ? holdings.getIncarnation(source) != incarnation
            : !update.holdings().isEmpty();
    if ((update.sequence() <= storedSequence && !isFirstUpdate)
        || update.baseSequence() > storedSequence) {
      return true;
    }
    if (members.isServer(source)) {
      holdings.updateServer(source, incarnation, update);
      if (!update.holdings().isEmpty()) {
        servers.addTitles(source);
      }
      return true;
    }
    if (!hasRoom(source, update)) {
      return false;
    }
    swarms.updateIndexedRanges(source, update);
    holdings.updatePeer(source, incarnation, update);
    return true;
  }

  /** Large records get half of the capacity, so that a few peers cannot displace all others. */
  private boolean hasRoom(int peer, HoldingsUpdate update) {
    long totalCount = holdings.getTotalRangeCount();
    if (totalCount + getMaxAddedRangeCount(update) <= maxRangeCount / 2) {
      return true;
    }
    int newCount = computeUpdatedSize(peer, update).rangeCount;
    int addedCount = newCount - holdings.getRangeCount(peer);
    boolean isLarge = newCount > LargeRecordLimiter.MAX_ORDINARY_RANGE_COUNT;
    return addedCount <= 0
        || totalCount + addedCount <= (isLarge ? maxRangeCount / 2 : maxRangeCount);
  }

  private static int getMaxAddedRangeCount(HoldingsUpdate update) {
    return update.holdings().size() * Limits.MAX_PEER_RANGE_COUNT;
  }

  private RecordSize computeUpdatedSize(int peer, HoldingsUpdate update) {
    boolean isIncrement = peer != NONE && update.baseSequence() != 0;
    int titleCount = isIncrement ? holdings.countTitles(peer) : 0;
    int totalCount = isIncrement ? holdings.getRangeCount(peer) : 0;
    var titleIds = new IntHashSet();
    for (Holding holding : update.holdings().reversed()) {
      if (titleIds.add(holding.scope())) {
        int oldCount = isIncrement ? holdings.countRanges(peer, holding.scope()) : 0;
        int newCount = holding.items().getRangeCount();
        titleCount += Integer.signum(newCount) - Integer.signum(oldCount);
        totalCount += newCount - oldCount;
      }
    }
    return new RecordSize(titleCount, totalCount);
  }
}
