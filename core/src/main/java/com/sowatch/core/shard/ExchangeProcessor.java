package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.Sender;
import com.sowatch.core.assignment.HeartbeatScheduler;
import com.sowatch.core.assignment.ListService;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies an exchange that the {@link Shard} has accepted, and composes its reply. */
final class ExchangeProcessor {
  /** A playing viewer sends about one exchange in this time, unless it idles. */
  private static final int EXCHANGE_PERIOD_MS = 4_000;

  private final MemberTables tables;
  private final Members members;
  private final Sessions sessions;
  private final Holdings holdings;
  private final Supplies supplies;
  private final SlotAccounts slots;
  private final Locator locator;
  private final SwarmRegistry swarms;
  private final ServerIndex servers;
  private final ShardServices services;
  private final UnheardServers unheardServers;

  ExchangeProcessor(MemberTables tables, Indexes indexes, ShardServices services) {
    this.tables = tables;
    members = tables.members;
    sessions = tables.sessions;
    holdings = tables.holdings;
    supplies = tables.supplies;
    slots = tables.slots;
    locator = indexes.locator();
    swarms = indexes.swarms();
    servers = indexes.servers();
    this.services = services;
    unheardServers = new UnheardServers(tables, servers);
  }

  /** Returns the reply to an audit, which changes nothing. */
  Reply answerAudit(int member, Exchange exchange, Stamp stamp, int paceMs) {
    var acknowledgement =
        new Acknowledgement(
            stamp,
            true,
            HeartbeatScheduler.POLLING_INTERVAL_MS,
            holdings.getSequence(member, exchange.incarnation()),
            slots.getMaxLeaseCount(member),
            0,
            List.of(),
            holdings.getPage(member, exchange.auditFirstScope()),
            0);
    return createReply(exchange, acknowledgement, ListService.Answer.NONE, null, null, paceMs);
  }

  /** {@code echoMs} is the result of {@link com.sowatch.core.member.SessionGuard#findEchoMs}. */
  Reply applyExchange(
      int member,
      Sender sender,
      Exchange exchange,
      Stamp stamp,
      long echoMs,
      RoutingTable routing,
      @Nullable Route route,
      boolean isMoveDue,
      int paceMs) {
    long nowMs = stamp.timeMs();
    boolean isEchoFresh = echoMs != NEVER;
    boolean isRetransmission =
        sessions.getIncarnation(member) == exchange.incarnation()
            && sessions.getLastSequence(member) == exchange.sequence();
    long elapsedMs = nowMs - sessions.getLastExchangeMs(member);
    unheardServers.recordExchange(nowMs);
    updateSession(member, sender, exchange, stamp, echoMs);
    Connectivity connectivity = exchange.connectivity();
    Mapping mapping = tables.paths.updateMember(member, sender, connectivity, isEchoFresh, nowMs);
    updateSupply(member, exchange, echoMs, nowMs);
    if (!isRetransmission) {
      services.caches.recordDeliveries(member, exchange.usage());
      services.usageProcessor.processUsage(member, exchange.usage(), nowMs);
    }
    services.ledger.releaseOmittedLeases(member, exchange.usage().leases(), nowMs);
    services.caches.recordExchange(member, exchange, nowMs);
    ListService.Answer answer = answerDemand(member, exchange, elapsedMs, nowMs);
    services.notices.issueNotices(
        member, connectivity != null && connectivity.isRendezvousRequested(), nowMs);

    boolean isSettled =
        answer.refusal() == null
            && (exchange.offer() == null || supplies.getListableUntilMs(member) != NEVER)
            && (exchange.demand() == null
                || !(services.listService.hasProvisionalServer(member, exchange.demand(), nowMs)
                    || services.caches.isAwaitingPeer(member)));
    HeartbeatScheduler.Schedule schedule =
        services.scheduler.scheduleExchange(
            member, exchange, isSettled, routing.directory().getShardCount(), paceMs, nowMs);
    services.contactMonitor.recordExchange(
        member, sender, exchange, echoMs, Math.max(schedule.intervalMs(), paceMs), nowMs);
    if (exchange.demand() != null && answer.refusal() == null && !exchange.isCopier()) {
      services.upgrades.recordDemand(member, exchange.demand(), nowMs);
    }
    int leaseCount = slots.getMaxLeaseCount(member);
    var acknowledgement =
        new Acknowledgement(
            stamp,
            isEchoFresh,
            schedule.intervalMs(),
            holdings.getSequence(member, exchange.incarnation()),
            leaseCount,
            services.caches.adjustDemandWeight(member, takeDemandWeight(member, nowMs), nowMs),
            answer.extensions(),
            List.of(),
            ~slots.findCellsAbove(member, leaseCount - 1),
            mapping,
            schedule.returnDelayMs());
    CacheAdvice advice =
        services.caches.takeAdvice(
            member, exchange, routing, isMoveDue, answer.list() == null, nowMs);
    return createReply(exchange, acknowledgement, answer, route, advice, paceMs);
  }

  private void updateSession(
      int member, Sender sender, Exchange exchange, Stamp stamp, long echoMs) {
    if (!services.guard.hasSameAddress(member, sender)) {
      swarms.removeFromIndexes(member);
      servers.removeServer(member);
      if (members.replaceAddress(member, sender.getAddress())) {
        locator.forgetLocation(member);
        services.caches.recordAddressChange(member);
      }
    }
    members.setServer(member, sender.getRole() == Role.SERVER);
    sessions.recordExchange(member, sender, exchange, stamp, echoMs);
    tables.relays.updateMember(member, exchange);
    tables.hints.allowHint(member, NEVER);
  }

  private void updateSupply(int member, Exchange exchange, long echoMs, long nowMs) {
    supplies.setListableUntilMs(member, NEVER);
    Offer offer = exchange.offer();
    if (offer != null) {
      HoldingsUpdate update = offer.update();
      boolean hasRoom = services.updater.applyUpdate(member, exchange.incarnation(), update);
      // Only an offer with a fresh echo gives this leader a budget.
      if (echoMs != NEVER) {
        supplies.recordOffer(member, offer, nowMs);
        slots.recordOffer(member, offer);
        tables.endpoints.updateSource(member, offer.port());
        if (update.isComplete()
            && update.sequence() == holdings.getSequence(member, exchange.incarnation())) {
          supplies.setListableUntilMs(member, hasRoom ? echoMs + Timing.STAMP_VALIDITY_MS : NEVER);
          if (members.isServer(member)) {
            servers.addServer(member);
          }
        }
      }
    }
    holdings.refreshEpoch(member);
    tables.failureRecords.refreshRecord(member, nowMs);
    swarms.updateIndexes(member, nowMs);
  }

  private ListService.Answer answerDemand(
      int viewer, Exchange exchange, long elapsedMs, long nowMs) {
    Demand demand = exchange.demand();
    members.setWatchedTitleId(viewer, demand == null ? Members.NO_TITLE : demand.titleId());
    if (demand == null || (exchange.isCopier() && !services.caches.isCopyAllowed())) {
      return ListService.Answer.NONE;
    }
    Swarm swarm = swarms.getSwarm(demand.titleId());
    swarm.recordExchange(
        locator.findLocalityKey(viewer),
        exchange.purpose() == Purpose.JOIN,
        Math.clamp(elapsedMs, EXCHANGE_PERIOD_MS, HeartbeatScheduler.MAX_INTERVAL_MS),
        nowMs);
    ListService.Answer answer =
        services.listService.answerDemand(viewer, exchange.purpose(), demand, swarm, nowMs);
    if (answer.refusal() == null) {
      services.caches.planWake(viewer, demand, nowMs);
    }
    boolean isNoSource =
        answer.refusal() != null && answer.refusal().reason() == RefusalReason.NO_SOURCE;
    if (!exchange.hasCapability(Capabilities.ORIGIN) || exchange.isCopier()) {
      return isNoSource && unheardServers.containsHolder(demand.titleId(), nowMs)
          ? answer.withDeferral()
          : answer;
    }
    if (isNoSource) {
      services.caches.planWake(viewer, demand, nowMs);
      return answer.withOriginAdvice();
    }
    // Each heartbeat that finds no source renews the advice, so the viewer sends nothing else.
    boolean hasNoSource =
        answer.equals(ListService.Answer.NONE) && tables.leases.getFirst(viewer) == Rows.NONE;
    return hasNoSource || answer.endsLeases() ? answer.withOriginAdvice() : answer;
  }

  private int takeDemandWeight(int source, long nowMs) {
    int recentDemand = supplies.takeRecentDemand(source);
    if (members.isServer(source)) {
      return Math.min(65_535, 2 + recentDemand);
    }
    int weight = slots.findFreeCells(source) != -1L ? swarms.findDemandWeight(source, nowMs) : 1;
    supplies.setNeededInIsp(source, weight >= Acknowledgement.SAME_ISP_WEIGHT);
    return weight;
  }

  private Reply createReply(
      Exchange exchange,
      Acknowledgement acknowledgement,
      ListService.Answer answer,
      @Nullable Route route,
      @Nullable CacheAdvice advice,
      int paceMs) {
    return new Reply(
        services.shardId,
        exchange.incarnation(),
        exchange.sequence(),
        acknowledgement,
        answer.list(),
        answer.refusal(),
        route,
        paceMs,
        advice);
  }
}
