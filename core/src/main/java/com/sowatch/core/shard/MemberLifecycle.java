package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.ExpiryWheel;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.retention.CacheService;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Timing;
import java.util.function.IntConsumer;
import org.agrona.collections.IntHashSet;

/** Adds members, and removes the silent ones from every table and index. */
final class MemberLifecycle {
  /**
   * A member without a record is kept until every stamp that its delayed exchanges could echo has
   * expired. Otherwise one of them could restore a budget that the source has moved.
   */
  private static final int TOMBSTONE_MS = Timing.STAMP_VALIDITY_MS + 5_000;

  /** A peer that is reported as corrupt cannot clear its record by a shorter silence. */
  private static final int OFFENDER_RETENTION_MS = 86_400_000;

  /** Bounds the memory of silent offenders. Further ones expire like any source. */
  private static final int MAX_SILENT_OFFENDER_COUNT = 20_000;

  private static final int MAX_EXPIRIES_PER_TICK = 1_000;

  private final MemberTables tables;
  private final Members members;
  private final Sessions sessions;
  private final Holdings holdings;
  private final SwarmRegistry swarms;
  private final ServerIndex servers;
  private final CacheService caches;
  private final ExpiryWheel expiries;
  private final IntHashSet silentOffenders = new IntHashSet();

  // The inherited members whose expiry is not scheduled yet.
  private int nextInheritedMember = NONE + 1;
  private final int endInheritedMember;

  /** Call once {@code tables} has been loaded. */
  MemberLifecycle(MemberTables tables, Indexes indexes, CacheService caches, long nowMs) {
    this.tables = tables;
    members = tables.members;
    sessions = tables.sessions;
    holdings = tables.holdings;
    swarms = indexes.swarms();
    servers = indexes.servers();
    this.caches = caches;
    expiries = new ExpiryWheel(tables.rows, nowMs);
    endInheritedMember = tables.rows.getEndRow();
  }

  int addMember(long peerId, long nowMs) {
    int member = members.addMember(peerId);
    sessions.setLastExchangeMs(member, nowMs);
    expiries.schedule(member, nowMs + TOMBSTONE_MS);
    return member;
  }

  /**
   * Schedules the expiry of some more inherited members, and passes each to {@code listener}. A
   * pass over all of them would delay the start of the term.
   */
  void scheduleInheritedMembers(IntConsumer listener) {
    int end = Math.min(endInheritedMember, nextInheritedMember + MAX_EXPIRIES_PER_TICK);
    while (nextInheritedMember < end) {
      int member = nextInheritedMember++;
      expiries.schedule(member, sessions.getLastExchangeMs(member) + TOMBSTONE_MS);
      listener.accept(member);
    }
  }

  void removeSilentMembers(long nowMs) {
    tables.epoch.logDuration(nowMs);
    expiries.visitDueRows(nowMs, MAX_EXPIRIES_PER_TICK, member -> removeIfSilent(member, nowMs));
  }

  /** Discards what a viewer with a server's id has reported. Its leases stay until they end. */
  void convertToServer(int member, long serverIncarnation) {
    // Tickets reveal that incarnation, and the viewer's sequence must not supersede the server's.
    sessions.setIncarnation(member, ~serverIncarnation);
    caches.forgetPeer(member);
    swarms.removeFromIndexes(member);
    deleteRecords(member);
    tables.reputations.forgetFailures(member);
    tables.supplies.setListableUntilMs(member, NEVER);
    members.setServer(member, true);
  }

  private void removeIfSilent(int member, long nowMs) {
    if (!tables.availability.isListable(member, nowMs)) {
      swarms.removeFromIndexes(member);
    }
    long lastExchangeMs = sessions.getLastExchangeMs(member);
    // An empty record is an acknowledged eviction, which a delayed exchange must not undo.
    long removalMs =
        lastExchangeMs + (holdings.hasRecord(member) ? Timing.HOLDINGS_RETENTION_MS : TOMBSTONE_MS);
    if (nowMs < removalMs
        || tables.slots.isLeased(member)
        || tables.leases.getFirst(member) != NONE) {
      expiries.schedule(member, Math.max(removalMs, nowMs + 5_000));
    } else if (nowMs < lastExchangeMs + OFFENDER_RETENTION_MS && tryRetainOffender(member)) {
      expiries.schedule(member, lastExchangeMs + OFFENDER_RETENTION_MS);
    } else {
      removeMember(member);
    }
  }

  /** The index is used again, so nothing may keep it. */
  private void removeMember(int member) {
    swarms.removeFromIndexes(member);
    servers.removeServer(member);
    caches.forgetPeer(member);
    tables.endpoints.removeSource(member);
    tables.paths.removeMember(member);
    deleteRecords(member);
    members.removeMember(member);
  }

  private void deleteRecords(int member) {
    silentOffenders.remove(member);
    tables.claims.withdrawClaim(member);
    tables.failureRecords.deleteRecord(member);
    tables.histories.deleteRecords(member);
    holdings.deleteRecord(member);
  }

  private boolean tryRetainOffender(int member) {
    return (holdings.isBanned(member) || tables.histories.isReportedAsCorrupt(member))
        && (silentOffenders.contains(member)
            || (silentOffenders.size() < MAX_SILENT_OFFENDER_COUNT && silentOffenders.add(member)));
  }
}
