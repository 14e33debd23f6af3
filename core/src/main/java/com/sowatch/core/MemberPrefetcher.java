package com.sowatch.core;

import com.sowatch.core.index.HolderIndex;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * Loads into the CPU's caches what the next exchanges will read. One exchange follows a chain of
 * about six pointers, and each cache miss waits for the one before it. Reading one link of many
 * chains in one loop lets their misses overlap. See journal/tracker-speed.md.
 */
public final class MemberPrefetcher {
  private final MemberRegistry registry;
  private final SwarmRegistry swarms;
  private final Locator locator;
  private final Member placeholder = new Member(0, 0);

  /** Stored so that the JIT compiler keeps the reads. */
  @SuppressWarnings("unused")
  private long checksum;

  MemberPrefetcher(MemberRegistry registry, SwarmRegistry swarms, Locator locator) {
    this.registry = registry;
    this.swarms = swarms;
    this.locator = locator;
  }

  void prefetchMembers(long[] peerIds, int count) {
    // A local array, because storing into an old one costs a collector barrier for each element.
    Member[] members = new Member[count];
    for (int i = 0; i < count; i++) {
      Member member = registry.findMember(peerIds[i]);
      members[i] = member == null ? placeholder : member;
    }
    long sum = 0;
    for (Member member : members) {
      sum += readFields(member);
    }
    for (Member member : members) {
      Swarm swarm = swarms.findSwarm(member.watchedTitleId);
      sum +=
          readReferences(member)
              + member.account.leases.length
              + (swarm == null ? 0 : swarm.joinCount);
      sum += member.index.indexEntries == null ? 0 : member.index.indexEntries.length;
    }
    for (Member member : members) {
      for (Lease lease : member.account.leases) {
        sum += lease.id + (lease.isRetired ? 1 : 0);
      }
      sum += readIndexEntries(member, 0);
    }
    for (Member member : members) {
      for (Lease lease : member.account.leases) {
        sum += readFields(lease.source);
      }
      sum += readIndexEntries(member, 1);
    }
    for (Member member : members) {
      for (Lease lease : member.account.leases) {
        sum += readReferences(lease.source) + readCost(lease.source, member);
      }
      sum += readIndexEntries(member, 2);
    }
    checksum = sum;
  }

  /** An outdated group may lie outside the map. */
  private int readCost(Member source, Member viewer) {
    int version = locator.getLocationsVersion();
    return source.location.locationsVersion == version
            && viewer.location.locationsVersion == version
        ? (int) locator.getTopology().getCost(source.location.group, viewer.location.group)
        : 0;
  }

  /** Reads one field of each part that an exchange uses. */
  private static long readFields(Member member) {
    return member.session.incarnation
        + (member.path.reachability == Reachability.OPEN ? 1 : 0)
        + member.location.group
        + member.record.holdingsIncarnation
        + member.supply.listableUntilMs
        + member.account.leaseCount
        + (member.cache.reachability == Reachability.OPEN ? 1 : 0)
        + member.playback.originMs
        + (member.claims.claim == null ? 0 : 1);
  }

  private static long readReferences(Member member) {
    return member.record.ranges.length
        + member.supply.budget.getMinCount()
        + member.supply.leaseLimit.getMinCount()
        + member.account.leased.getMinCount()
        + (member.session.sender == null
            ? 0
            : member.session.sender.getPeerId() + getRoleCode(member.session.sender))
        + (member.reputation != null && member.reputation.isOnProbation() ? 1 : 0);
  }

  private static int getRoleCode(Sender sender) {
    return sender.getRole() == Role.SERVER ? 1 : 0;
  }

  private static int readIndexEntries(Member member, int depth) {
    HolderIndex.@Nullable Entry[] entries = member.index.indexEntries;
    return entries == null || entries.length == 0
        ? 0
        : HolderIndex.readEntry(entries[entries.length - 1], depth);
  }
}
