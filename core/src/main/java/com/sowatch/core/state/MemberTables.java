package com.sowatch.core.state;

import com.sowatch.core.Authenticator;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.EndpointLedger;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.RelayWindows;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.reachability.FailedPairs;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.core.reachability.Paths;
import com.sowatch.core.reachability.Relays;
import com.sowatch.core.reputation.FailureRecords;
import com.sowatch.core.reputation.LeaseHistories;
import com.sowatch.core.reputation.Reputations;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.RetentionEpoch;
import com.sowatch.core.table.ShardTable;
import java.util.ArrayList;
import java.util.List;

/** The owners of members' and leases' columns. Its users copy the ones that they need. */
public final class MemberTables {
  public final RecordWriter writer;
  public final RetentionEpoch epoch;
  public final Rows rows;
  public final Members members;
  public final Sessions sessions;
  public final Holdings holdings;
  public final Supplies supplies;
  public final Playbacks playbacks;
  public final FailedPairs failedPairs;
  public final Paths paths;
  public final Relays relays;
  public final PairRules pairRules;
  public final Reputations reputations;
  public final FailureRecords failureRecords;
  public final LeaseHistories histories;
  public final SlotAccounts slots;
  public final EndpointLedger endpoints;
  public final Leases leases;
  public final Claims claims;
  public final Availability availability;
  public final RelayWindows relayWindows;
  public final HintQueue hints;

  /** See {@link Members#getReference}. These are the servers of earlier terms' records. */
  public final List<Long> inheritedServerReferences = new ArrayList<>();

  /** Creates empty tables for a term that starts from {@code table}. See {@link TableLoader}. */
  public MemberTables(
      int shardId, ShardTable table, RecordWriter writer, Authenticator authenticator, long nowMs) {
    this.writer = writer;
    epoch = new RetentionEpoch(table, writer, nowMs);
    rows = new Rows(MemberLayout.ROW, nowMs);
    int sourceCount = table.getRecordCount(ShardTable.Kind.SOURCE);
    members = new Members(rows, Math.max(sourceCount, table.getRecordCount(ShardTable.Kind.LEASE)));
    sessions = new Sessions(rows);
    holdings = new Holdings(rows, members, writer, epoch);
    supplies = new Supplies(rows, members);
    playbacks = new Playbacks(rows);
    failedPairs = new FailedPairs(rows);
    paths = new Paths(rows, members, failedPairs, authenticator);
    relays = new Relays(rows);
    pairRules = new PairRules(members, supplies, paths, relays, failedPairs);
    reputations = new Reputations(rows, members, paths);
    failureRecords = new FailureRecords(rows, members, reputations, failedPairs, relays, writer);
    histories = new LeaseHistories(rows, members, writer);
    slots = new SlotAccounts(rows);
    endpoints = new EndpointLedger(rows, members, slots, writer);
    leases = new Leases(rows, members, sessions, slots, relays, writer, nowMs);
    claims = new Claims(rows, leases, slots);
    availability = new Availability(members, holdings, supplies, reputations, slots);
    relayWindows = new RelayWindows(supplies, relays, slots);
    hints = new HintQueue(shardId, rows, sessions, nowMs);
  }

  /** See {@link Rows#advanceTime}. */
  public void advanceTime(long nowMs) {
    rows.advanceTime(nowMs);
    leases.getRows().advanceTime(nowMs);
  }
}
