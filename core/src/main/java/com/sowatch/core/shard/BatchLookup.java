package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.Sender;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.state.MemberTables;

/**
 * Looks up a batch of senders, and brings what their exchanges will read into the CPU's caches. An
 * exchange goes from an id to a row, a lease and its source, and each miss would wait for the one
 * before it. Taking one step for all senders in one loop lets those misses overlap.
 */
final class BatchLookup {
  private static final int MAX_COUNT = 64;
  private static final Swarm NO_SWARM = new Swarm(0);

  private final MemberTables tables;
  private final Rows rows;
  private final Members members;
  private final Holdings holdings;
  private final Leases leases;
  private final SwarmRegistry swarms;
  private final Locator locator;
  private final int[] senders = new int[MAX_COUNT];
  private final Swarm[] watchedSwarms = new Swarm[MAX_COUNT];
  private final int[] heldLeases = new int[2 * MAX_COUNT];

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
    for (int i = 0; i < count; i++) {
      int sender = senders[i];
      sum += holdings.touchRanges(sender) + swarms.touchPositions(sender);
      sum += tables.slots.touchCounts(sender) + touchSender(sender);
      Swarm swarm = swarms.findSwarm(members.getWatchedTitleId(sender));
      watchedSwarms[i] = swarm == null ? NO_SWARM : swarm;
    }
    int leaseCount = findLeases(count);
    for (int i = 0; i < count; i++) {
      sum += swarms.touchNode(senders[i]) + watchedSwarms[i].touchParts();
    }
    for (int i = 0; i < leaseCount; i++) {
      int source = leases.getSource(heldLeases[i]);
      sum += rows.touchCells(source, MemberLayout.SOURCE_CELL_COUNT);
      sum += tables.sessions.findSender(source) == null ? 0 : 1;
    }
    for (int i = 0; i < count; i++) {
      sum += swarms.touchEntry(senders[i]) + watchedSwarms[i].touchEntries(senders[i]);
    }
    for (int i = 0; i < leaseCount; i++) {
      int source = leases.getSource(heldLeases[i]);
      sum += holdings.touchRanges(source) + touchSender(source);
      sum += locator.touchCost(source, leases.getViewer(heldLeases[i]));
    }
    checksum = sum;
  }

  /** Collects the senders' first leases, then their second ones, and so on. */
  private int findLeases(int senderCount) {
    int count = 0;
    for (int i = 0; i < senderCount; i++) {
      heldLeases[count] = leases.getFirst(senders[i]);
      count += heldLeases[count] == NONE ? 0 : 1;
    }
    for (int start = 0; start < count; ) {
      int end = count;
      for (int i = start; i < end; i++) {
        checksum += leases.getRows().touchRow(heldLeases[i]);
      }
      for (int i = start; i < end && count < heldLeases.length; i++) {
        heldLeases[count] = leases.getNext(heldLeases[i]);
        count += heldLeases[count] == NONE ? 0 : 1;
      }
      start = end;
    }
    return count;
  }

  private long touchSender(int member) {
    Sender sender = tables.sessions.findSender(member);
    return sender == null ? 0 : sender.getPeerId() + sender.getTicketSubject();
  }
}
