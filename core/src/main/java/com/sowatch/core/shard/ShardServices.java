package com.sowatch.core.shard;

import com.sowatch.core.Authenticator;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.assignment.Assigner;
import com.sowatch.core.assignment.HeartbeatScheduler;
import com.sowatch.core.assignment.LeaseLedger;
import com.sowatch.core.assignment.ListService;
import com.sowatch.core.assignment.NoticeIssuer;
import com.sowatch.core.assignment.PeerCutoff;
import com.sowatch.core.assignment.UpgradeFinder;
import com.sowatch.core.assignment.UsageProcessor;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.member.ContactMonitor;
import com.sowatch.core.member.SessionGuard;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.RankingInspector;
import com.sowatch.core.ranking.ServerInspector;
import com.sowatch.core.ranking.SourceSearch;
import com.sowatch.core.retention.CacheService;
import com.sowatch.core.state.MemberTables;
import com.sowatch.core.table.ShardTable;
import java.util.random.RandomGenerator;

/** Builds the logic of one term over its loaded tables. */
final class ShardServices {
  final int shardId;
  final SessionGuard guard;
  final HoldingsUpdater updater;
  final LeaseLedger ledger;
  final UsageProcessor usageProcessor;
  final NoticeIssuer notices;
  final PeerCutoff cutoff;
  final Ranker ranker;
  final ListService listService;
  final HeartbeatScheduler scheduler;
  final UpgradeFinder upgrades;
  final CacheService caches;
  final ContactMonitor contactMonitor;
  final MemberLifecycle lifecycle;
  final RankingInspector inspector;
  final ServerInspector serverInspector;

  ShardServices(
      int shardId,
      long term,
      ShardTable table,
      MemberTables tables,
      Indexes indexes,
      Authenticator authenticator,
      ShardObserver observer,
      RandomGenerator random,
      long nowMs) {
    this.shardId = shardId;
    guard =
        new SessionGuard(
            term,
            tables.rows,
            tables.members,
            tables.sessions,
            tables.holdings,
            authenticator,
            nowMs);
    updater = new HoldingsUpdater(tables, indexes);
    ledger = new LeaseLedger(shardId, term, tables, indexes.swarms(), nowMs);
    usageProcessor = new UsageProcessor(tables, indexes, ledger, observer);
    notices = new NoticeIssuer(tables, authenticator);
    ranker = new Ranker(tables, indexes);
    var search = new SourceSearch(tables, indexes, ranker);
    var assigner = new Assigner(tables, indexes.swarms(), ranker, search, ledger, authenticator);
    cutoff = new PeerCutoff(tables, indexes.swarms());
    listService = new ListService(table, tables, indexes.locator(), ranker, assigner, cutoff);
    scheduler = new HeartbeatScheduler(tables, ranker, indexes.servers(), random);
    upgrades = new UpgradeFinder(tables, indexes, ranker, listService);
    caches = new CacheService(shardId, table, tables, indexes, ranker, search, nowMs);
    int inheritedSenderCount = Math.min(tables.members.getCount(), ledger.getLeaseCount());
    contactMonitor = new ContactMonitor(tables.rows, inheritedSenderCount, nowMs);
    lifecycle = new MemberLifecycle(tables, indexes, caches, nowMs);
    inspector = new RankingInspector(tables, indexes, ranker, search);
    serverInspector = new ServerInspector(tables, indexes, ranker);
  }
}
