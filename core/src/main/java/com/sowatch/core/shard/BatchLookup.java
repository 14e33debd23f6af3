package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.Sender;
import com.sowatch.core.assignment.LeaseLedger;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a batch of senders, and brings what their exchanges will read into the CPU's caches. An
 * exchange goes from an id to a row, a lease and its source, and each miss would wait for the one
 * before it. Taking one step for all senders in one loop lets those misses overlap.
 */
final class BatchLookup {
  private static final int MAX_COUNT = 64;

  /** A viewer may refresh this much before its list is {@link Timing#REFRESH_MS} old. */
  private static final int REFRESH_MARGIN_MS = 3_000;

  private final MemberTables tables;
  private final Rows rows;
  private final Members members;
  private final Holdings holdings;
  private final Leases leases;
  private final SwarmRegistry swarms;
  private final Locator locator;
  private final int[] senders = new int[MAX_COUNT];
  private final int[] viewers = new int[MAX_COUNT];
  private final int[] senderLeases = new int[3 * MAX_COUNT];
  private final int[] sources = new int[senderLeases.length];

  /** The sources for which a ticket will probably be signed. */
  private final int[] dueSources = new int[senderLeases.length];

  private final @Nullable Swarm[] viewerSwarms = new Swarm[MAX_COUNT];
  private final int[] trieNodes = new int[6 * MAX_COUNT];
  private final long[] trieKeys = new long[6 * MAX_COUNT];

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

  void prefetchMembers(long[] peerIds, int idCount, long nowMs) {
    int count = members.guessMembers(peerIds, Math.min(idCount, MAX_COUNT), senders);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rows.touchRow(senders[i]) + (tables.sessions.findSender(senders[i]) == null ? 0 : 1);
    }
    for (int i = 0; i < count; i++) {
      int sender = senders[i];
      sum += holdings.touchRanges(sender) + swarms.touchPositions(sender);
      sum += tables.slots.touchCounts(sender) + touchSender(sender);
    }
    sum += touchSources(collectLeases(count), nowMs);
    sum += swarms.touchEntries(senders, count);
    if (MODE > 0) sum += touchSwarms(count, nowMs);
    checksum += sum;
  }

  static final int MODE = 2;

  /** Fills {@link #senderLeases}, one link of every sender's list at a time. */
  private int collectLeases(int senderCount) {
    int count = 0;
    for (int i = 0; i < senderCount; i++) {
      senderLeases[count] = leases.getFirst(senders[i]);
      count += Integer.signum(senderLeases[count]);
    }
    int sum = 0;
    for (int start = 0, end = count; start < end; start = end, end = count) {
      for (int i = start; i < end; i++) {
        sum += leases.getRows().touchRow(senderLeases[i]);
      }
      for (int i = start; i < end && count < senderLeases.length; i++) {
        senderLeases[count] = leases.getNext(senderLeases[i]);
        count += Integer.signum(senderLeases[count]);
      }
    }
    checksum += sum;
    return count;
  }

  private long touchSources(int leaseCount, long nowMs) {
    long sum = 0;
    int dueCount = 0;
    for (int i = 0; i < leaseCount; i++) {
      sources[i] = leases.getSource(senderLeases[i]);
      dueSources[dueCount] = sources[i];
      dueCount += isRefreshDue(senderLeases[i], nowMs) ? 1 : 0;
    }
    for (int i = 0; i < leaseCount; i++) {
      sum += rows.touchRow(sources[i]);
    }
    for (int i = 0; i < dueCount; i++) {
      sum += tables.sessions.findSender(dueSources[i]) == null ? 0 : 1;
    }
    for (int i = 0; i < leaseCount; i++) {
      sum += holdings.touchRanges(sources[i]);
    }
    for (int i = 0; i < leaseCount; i++) {
      sum += locator.touchCost(sources[i], leases.getViewer(senderLeases[i]));
    }
    for (int i = 0; i < dueCount; i++) {
      sum += touchSender(dueSources[i]);
    }
    return sum;
  }

  private long touchSwarms(int senderCount, long nowMs) {
    long sum = 0;
    int count = 0;
    for (int i = 0; i < senderCount; i++) {
      viewers[count] = senders[i];
      count += members.getWatchedTitleId(senders[i]) == Members.NO_TITLE ? 0 : 1;
    }
    for (int i = 0; i < count; i++) {
      viewerSwarms[i] = swarms.findSwarm(members.getWatchedTitleId(viewers[i]));
    }
    for (int i = 0; i < count; i++) {
      Swarm swarm = viewerSwarms[i];
      sum += swarm == null ? 0 : swarm.touchState();
    }
    if (MODE < 2) return sum;
    int trieCount = 0;
    for (int i = 0; i < count; i++) {
      int viewer = viewers[i];
      Swarm swarm = viewerSwarms[i];
      int lease = leases.getFirst(viewer);
      if (swarm == null || lease == NONE) continue;
      int source = leases.getSource(lease);
      boolean isCostly =
          members.isServer(source) || locator.findIspId(source) != locator.findIspId(viewer);
      if (!isCostly && !isRefreshDue(lease, nowMs)) continue;
      long key = locator.findLocalityKey(viewer);
      var family = members.getFamily(viewer);
      var viewerClass = tables.paths.getReachability(viewer);
      for (var c : CLASSES) {
        boolean can = viewerClass.canFetchFrom(c);
        if (isCostly || can) {
          trieKeys[trieCount] = key;
          trieNodes[trieCount] = swarm.findHolders(family, c, false);
          trieCount += Integer.signum(trieNodes[trieCount]);
        }
        if (isCostly && can) {
          trieKeys[trieCount] = key;
          trieNodes[trieCount] = swarm.findHolders(family, c, true);
          trieCount += Integer.signum(trieNodes[trieCount]);
        }
      }
    }
    return sum + swarms.getHolders().touchLeaves(trieNodes, trieKeys, trieCount);
  }

  static final com.sowatch.protocol.Reachability[] CLASSES = {
    com.sowatch.protocol.Reachability.OPEN,
    com.sowatch.protocol.Reachability.INDEPENDENT_MAPPING,
    com.sowatch.protocol.Reachability.DEPENDENT_MAPPING
  };

  private boolean isRefreshDue(int lease, long nowMs) {
    long issuedMs = leases.getExpiryMs(lease) - LeaseLedger.CHARGED_MS;
    return nowMs > issuedMs + Timing.REFRESH_MS - REFRESH_MARGIN_MS;
  }

  private long touchSender(int member) {
    Sender sender = tables.sessions.findSender(member);
    return sender == null ? 0 : sender.getPeerId() + sender.getTicketSubject();
  }
}
