package com.sowatch.core.shard;

import com.sowatch.core.index.SearchPrefetcher;
import com.sowatch.core.index.Swarm;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import java.util.List;
import com.sowatch.protocol.X;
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
  private final SearchPrefetcher searches;
  private final int[] heldLeases = new int[2 * MAX_COUNT];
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
    searches = new SearchPrefetcher(swarms.getHolders(), locator);
  }

  void prefetchMembers(long[] peerIds, int idCount) {
    int count = members.guessMembers(peerIds, Math.min(idCount, MAX_COUNT), senders);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rows.touchRow(senders[i]) + (tables.sessions.findSender(senders[i]) == null ? 0 : 1);
    }
    if (X.is(2)) { //X
      for (int i = 0; i < count; i++) {
        int sender = senders[i];
        sum += holdings.touchRanges(sender) + swarms.touchPositions(sender);
        sum += tables.slots.touchCounts(sender) + touchSender(sender);
      }
      int leaseCount = findLeases(count);
      for (int i = 0; i < leaseCount; i++) {
        int source = leases.getSource(heldLeases[i]);
        sum += rows.touchRow(source) + (tables.sessions.findSender(source) == null ? 0 : 1);
      }
      for (int i = 0; i < count; i++) {
        sum += swarms.touchEntry(senders[i]);
      }
      for (int i = 0; i < leaseCount; i++) {
        int source = leases.getSource(heldLeases[i]);
        sum += holdings.touchRanges(source) + touchSender(source) + tables.slots.touchCounts(source);
        sum += locator.touchCost(source, leases.getViewer(heldLeases[i]));
      }
      checksum += sum;
      return;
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

  /** Prefetches the swarm of each demand, and the first leaves of each expected search. */
  void prefetchDemands(long[] peerIds, List<Exchange> exchanges) {
    if (!X.is(3) && !X.is(4)) return; //X
    int count = Math.min(exchanges.size(), MAX_COUNT);
    Swarm[] demanded = new Swarm[count];
    for (int i = 0; i < count; i++) {
      Demand demand = exchanges.get(i).demand();
      senders[i] = members.findMember(peerIds[i]);
      demanded[i] = demand == null || senders[i] == NONE ? null : swarms.findSwarm(demand.titleId());
    }
    long sum = 0;
    for (int i = 0; X.is(3) && i < count; i++) {
      sum += demanded[i] == null ? 0 : demanded[i].touchParts();
    }
    for (int i = 0; X.is(3) && i < count; i++) {
      sum += demanded[i] == null ? 0 : demanded[i].touchEntries(senders[i]);
    }
    for (int i = 0; X.is(4) && i < count; i++) {
      Exchange exchange = exchanges.get(i);
      if (demanded[i] != null && exchange.demand() != null && exchange.purpose().isListRequest()
          && (leases.getFirst(senders[i]) == NONE || !leases.isSearchSkipped(leases.getFirst(senders[i]), locator.getTopology().getVersion()))) {
        int root = demanded[i].findHolders(members.getFamily(senders[i]), Reachability.OPEN, false);
        searches.addSearch(root, senders[i], exchange.demand());
      }
    }
    checksum += sum + searches.touchLeaves();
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
