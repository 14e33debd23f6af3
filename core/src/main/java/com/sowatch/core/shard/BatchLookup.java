package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.Sender;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.state.MemberTables;

/**
 * Looks up a batch of senders, and brings what their exchanges will read into the CPU's caches. An
 * exchange goes from an id to a row, a lease and its source, and each miss would wait for the one
 * before it. Taking one step for all senders in one loop lets those misses overlap.
 */
final class BatchLookup {
  private static final int MAX_COUNT = 64;

  private final MemberTables tables;
  private final Rows rows;
  private final Members members;
  private final Holdings holdings;
  private final Leases leases;
  private final SwarmRegistry swarms;
  private final Locator locator;
  private final int[] senders = new int[MAX_COUNT];
  private final int[] viewers = new int[MAX_COUNT];
  private final int[] sources = new int[MAX_COUNT];

  /** Stored so that the compiler keeps the reads. */
  @SuppressWarnings("unused")
  private long checksum;

  BatchLookup(MemberTables tables, Indexes indexes) {
    this.tables = tables;
    rows = tables.rows;
    members = tables.members;
    holdings = tables.holdings;
    leases = tables.leases;
    swarms = indexes.swarms();
    locator = indexes.locator();
  }

  void prefetchMembers(long[] peerIds, int idCount) {
    int count = members.guessMembers(peerIds, Math.min(idCount, MAX_COUNT), senders);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rows.touchRow(senders[i]) + (tables.sessions.findSender(senders[i]) == null ? 0 : 1);
    }
    int viewerCount = 0;
    for (int i = 0; i < count; i++) {
      int sender = senders[i];
      sum += holdings.touchRanges(sender) + swarms.touchPositions(sender);
      sum += tables.slots.touchCounts(sender) + touchSender(sender);
      if (leases.getFirst(sender) != NONE) {
        sum += leases.getRows().touchRow(leases.getFirst(sender));
        viewers[viewerCount++] = sender;
      }
    }
    for (int i = 0; i < viewerCount; i++) {
      sources[i] = leases.getSource(leases.getFirst(viewers[i]));
      sum += rows.touchRow(sources[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += swarms.touchEntry(senders[i]);
    }
    for (int i = 0; i < viewerCount; i++) {
      sum += holdings.touchRanges(sources[i]) + locator.touchCost(sources[i], viewers[i]);
    }
    checksum += sum;
  }

  private long touchSender(int member) {
    Sender sender = tables.sessions.findSender(member);
    return sender == null ? 0 : sender.getPeerId() + sender.getTicketSubject();
  }
}
