package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.alto.Topology;
import com.sowatch.core.Authenticator;
import com.sowatch.core.Batch;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardCapacity;
import com.sowatch.core.ShardContact;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.ShardStatistics;
import com.sowatch.core.ViewerCounts;
import com.sowatch.core.assignment.HeartbeatScheduler;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.member.ClockReading;
import com.sowatch.core.member.LargeRecordLimiter;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.SessionGuard;
import com.sowatch.core.member.ViewerCensus;
import com.sowatch.core.ranking.Explanation;
import com.sowatch.core.ranking.ServerInspector;
import com.sowatch.core.ranking.ViewerState;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.core.routing.MoveSchedule;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.ShardCountRecord;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.core.state.MemberTables;
import com.sowatch.core.state.TableLoader;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TitleMove;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's working state for one term. It is single-threaded, does no I/O and reads no
 * clock.
 *
 * <p>The shard changes its state as soon as it decides, and emits the durable part as records for
 * the {@link ShardTable}. Acknowledgements wait in the runtime until that {@link Batch} commits. If
 * leadership ends, the runtime drops the shard with its uncommitted changes, so nothing is ever
 * rolled back.
 */
public final class Shard {
  /** By then, every live source has reached a new leader. */
  private static final int WARM_UP_MS = HeartbeatScheduler.MAX_SOURCE_SILENCE_MS;

  /** A longer gap between calls means that the process was paused. */
  private static final int PAUSE_THRESHOLD_MS = 1_000;

  /** A full shard may refuse several dormant peers for each of its viewers. */
  private static final int DORMANT_RETRY_MS = 60_000;

  /** For the next title of a peer that has been told to move one. */
  private static final int MOVE_RETRY_MS = 5_000;

  private final int shardId;
  private final ShardObserver observer;
  private final ViewerCensus census = new ViewerCensus();
  private final RecordWriter writer = new RecordWriter();
  private final MemberTables tables;
  private final Members members;
  private final Indexes indexes;
  private final ShardServices services;
  private final SessionGuard guard;
  private final ExchangeValidator validator;
  private final ExchangeProcessor processor;
  private final BatchLookup batchLookup;
  private final ShardCountRecord shardCount;
  private final LargeRecordLimiter largeRecords;
  private final StateLimiter limiter;
  private ShardCapacity capacity = ShardCapacity.UNLIMITED;
  private RoutingTable routing;
  private boolean hasUnsealedReplies;
  private long lastActiveMs;

  /**
   * Builds the state for {@code term} from {@code table}, which must hold every entry of earlier
   * terms and is not used afterwards.
   *
   * @param random used only for jitter
   */
  public Shard(
      int shardId,
      long term,
      ShardTable table,
      Topology topology,
      RoutingTable routing,
      Authenticator authenticator,
      ShardObserver observer,
      RandomGenerator random,
      long nowMs) {
    Arguments.checkRange("term", term, 1, Long.MAX_VALUE);
    this.shardId = shardId;
    this.routing = routing;
    this.observer = observer;
    shardCount = new ShardCountRecord(table, writer);
    tables = new MemberTables(shardId, table, writer, authenticator, nowMs);
    TableLoader.loadRecords(table, tables, nowMs);
    members = tables.members;
    indexes = Indexes.createIndexes(tables, topology, nowMs);
    services =
        new ShardServices(
            shardId, term, table, tables, indexes, authenticator, observer, random, nowMs);
    guard = services.guard;
    validator = new ExchangeValidator(tables, services.updater);
    processor = new ExchangeProcessor(tables, indexes, services);
    batchLookup = new BatchLookup(tables, indexes);
    largeRecords = new LargeRecordLimiter(tables.rows);
    limiter =
        new StateLimiter(
            tables, services.updater, indexes.swarms(), services.ledger, services.caches);
    services.listService.startWarmUp(nowMs, nowMs + WARM_UP_MS);
    lastActiveMs = nowMs;
  }

  /** Spares sources the extra exchange that it takes to echo a new leader. */
  public void inheritStamps(List<ClockReading> readings) {
    guard.inheritStamps(readings);
  }

  /**
   * Makes the coming exchanges of the first {@code count} of {@code peerIds} faster. It changes
   * nothing, so the ids need not be authenticated.
   */
  public void prefetchMembers(long[] peerIds, int count) {
    batchLookup.prefetchMembers(peerIds, count);
  }

  /** Handles one exchange without pacing its sender. */
  public @Nullable Reply handleExchange(Sender sender, Exchange exchange, long nowMs) {
    return handleExchange(sender, exchange, 0, nowMs);
  }

  /**
   * Handles one exchange.
   *
   * @param paceMs the {@link Reply#paceMs} of an acknowledgement
   * @return null if the sender has superseded the exchange. A reply with an acknowledgement may be
   *     sent once the next batch has committed, and any other at once
   */
  public @Nullable Reply handleExchange(Sender sender, Exchange exchange, int paceMs, long nowMs) {
    observer.onExchange(sender, exchange, paceMs, nowMs);
    advanceTime(nowMs);
    int known = members.findMember(sender.getPeerId());
    if (known != NONE && !members.isServer(known) && sender.getRole() == Role.SERVER) {
      // The account service can issue any id, but must not be able to lock a server out.
      services.lifecycle.convertToServer(known, exchange.incarnation());
      guard.resetRate(known);
    }
    if (!validator.isValid(known, sender, exchange)) {
      return Reply.refuse(exchange, new Refusal(RefusalReason.INVALID, 5_000), null);
    }
    TitleMove move = known == NONE ? findRegistrationMove(sender, exchange) : null;
    if (move != null) {
      return Reply.refuse(exchange, new Refusal(RefusalReason.DEFERRED, MOVE_RETRY_MS), null)
          .withCacheAdvice(new CacheAdvice(null, List.of(), null, move));
    }
    boolean hasDemand = exchange.demand() != null;
    long stateBytes = limiter.updateLimits(capacity, hasDemand);
    if (known == NONE
        && (members.isFull(sender.getRole())
            || (sender.getRole() == Role.SERVER
                ? !limiter.hasRoomForServer()
                : stateBytes >= capacity.getMaxAdmissionBytes(hasDemand)))) {
      int retryMs = exchange.wakeShardId() == null ? 5_000 : DORMANT_RETRY_MS;
      return Reply.refuse(exchange, new Refusal(RefusalReason.OVERLOADED, retryMs), null);
    }
    if (known != NONE && tryEvictPeer(known, exchange, stateBytes)) {
      return Reply.refuse(exchange, new Refusal(RefusalReason.OVERLOADED, DORMANT_RETRY_MS), null);
    }
    int member = known == NONE ? services.lifecycle.addMember(sender.getPeerId(), nowMs) : known;
    return handleMemberExchange(member, sender, exchange, paceMs, nowMs);
  }

  /** A peer that is uploading stays, as does one that is only audited. */
  private boolean tryEvictPeer(int member, Exchange exchange, long stateBytes) {
    return exchange.wakeShardId() != null
        && exchange.demand() == null
        && exchange.purpose() != Purpose.AUDIT
        && !tables.slots.isLeased(member)
        && services.caches.tryEvictPeer(member, stateBytes, capacity);
  }

  private @Nullable Reply handleMemberExchange(
      int member, Sender sender, Exchange exchange, int paceMs, long nowMs) {
    boolean isAudit = exchange.purpose() == Purpose.AUDIT;
    if (!isAudit && guard.isSuperseded(member, sender, exchange)) {
      return null;
    }
    Stamp stamp = guard.issueStamp(member, sender, nowMs);
    long echoMs = guard.findEchoMs(member, exchange, stamp);
    if (isAudit ? echoMs == NEVER : guard.isEchoRequired(member, exchange, echoMs)) {
      return Reply.refuse(exchange, new Refusal(RefusalReason.ECHO_REQUIRED, 0, stamp), null);
    }
    if (!guard.tryChargeExchange(member, sender.getRole(), nowMs)) {
      return Reply.refuse(exchange, new Refusal(RefusalReason.RATE_LIMITED, 1_000), null);
    }
    int rangeCount = tables.holdings.getRangeCount(member);
    long elapsedMs = nowMs - tables.sessions.getLastExchangeMs(member);
    if (!isAudit && !largeRecords.tryChargeExchange(member, rangeCount, elapsedMs, nowMs)) {
      return Reply.refuse(
          exchange, new Refusal(RefusalReason.OVERLOADED, LargeRecordLimiter.SPACING_MS), null);
    }
    Reply redirect = redirectJoin(sender, exchange);
    if (redirect != null) {
      return redirect;
    }
    hasUnsealedReplies = true;
    if (isAudit) {
      return processor.answerAudit(member, exchange, stamp, paceMs);
    }
    long acceptedSequence =
        tables.sessions.getIncarnation(member) == exchange.incarnation()
            ? tables.sessions.getLastSequence(member)
            : 0;
    boolean isMoveDue = MoveSchedule.isCheckDue(tables, member, exchange, nowMs);
    Route route = findRoute(sender, exchange, isMoveDue);
    Reply reply =
        processor.applyExchange(
            member, sender, exchange, stamp, echoMs, routing, route, isMoveDue, paceMs);
    services.usageProcessor.processViewingReports(
        member,
        exchange,
        acceptedSequence,
        stamp.term(),
        services.listService.getWithdrawnTitleIds());
    census.recordExchange(sender.getPeerId(), exchange, nowMs);
    return reply;
  }

  /**
   * Returns the signal to send at once, or null. Its lease has committed, since an end knows it.
   */
  public Batch.@Nullable AddressedNotice routeSignal(long senderId, Signal signal, long nowMs) {
    advanceTime(nowMs);
    return services.notices.routeSignal(senderId, signal, nowMs);
  }

  /** Returns the refusal of a join that belongs to another shard, or null. It changes no state. */
  public @Nullable Reply redirectJoin(Sender sender, Exchange exchange) {
    Route route = exchange.purpose() == Purpose.JOIN ? findRedirect(sender, exchange) : null;
    return route == null
        ? null
        : Reply.refuse(exchange, new Refusal(RefusalReason.WRONG_SHARD, 0), route);
  }

  /** Call with each refusal, so that {@link #takeLoad} includes the viewers that wait to join. */
  public void recordRefusal(Sender sender, Exchange exchange, Refusal refusal, long nowMs) {
    Demand demand = exchange.demand();
    if (demand != null
        && exchange.purpose() == Purpose.JOIN
        && refusal.reason() == RefusalReason.OVERLOADED) {
      indexes
          .swarms()
          .recordRefusedJoin(demand.titleId(), computeKey(sender), refusal.retryAfterMs(), nowMs);
    }
  }

  /**
   * Returns whether {@code exchange} would add a viewer that has no demand here yet, such as one
   * that probes its home from a fallback shard, and returns with the first acknowledgement.
   */
  public boolean isRegistration(Sender sender, Exchange exchange, long nowMs) {
    return exchange.demand() == null
        && exchange.purpose() == Purpose.HEARTBEAT
        && exchange.wakeShardId() == null
        && sender.getRole() != Role.SERVER
        && !hasMember(sender.getPeerId());
  }

  /** Expires leases and members. Call at least every 100 ms. */
  public void tick(long nowMs) {
    observer.onTick(nowMs);
    advanceTime(nowMs);
    limiter.updateLimits(capacity, false);
    services.lifecycle.scheduleInheritedMembers(member -> {
      services.ledger.scheduleInheritedLeases(member);
      services.contactMonitor.recordInheritedMember(members.isServer(member));
    });
    services.ledger.releaseExpiredLeases(nowMs);
    services.caches.tick(nowMs);
    services.lifecycle.removeSilentMembers(nowMs);
    tables.hints.refillBudget(services.contactMonitor.countSparseSenders(nowMs), nowMs);
    services.cutoff.sendHints(nowMs);
    services.upgrades.findUpgrades(nowMs);
  }

  /** Returns the requests for other shards since the previous call. */
  public List<WakeRequest> takeWakeRequests() {
    return services.caches.takeWakeRequests();
  }

  /** Passes another shard's request on with the peer's next acknowledgement, which it hastens. */
  public void forwardWake(WakeRequest request) {
    services.caches.forwardWake(request);
    int peer = members.findMember(request.peerId());
    if (peer != NONE) {
      tables.hints.addHint(peer, lastActiveMs);
    }
  }

  /** Returns everything decided since the previous call, or null if there is nothing. */
  public @Nullable Batch sealBatch() {
    if (!hasUnsealedReplies && writer.isEmpty() && tables.hints.isEmpty()) {
      return null;
    }
    hasUnsealedReplies = false;
    return new Batch(
        writer.takeRecords(),
        tables.hints.takeHints(services.notices.takeNotices()),
        services.usageProcessor.takeReports());
  }

  public void onBatchCommitted(Batch batch) {
    batch.reports().forEach(observer::onViewing);
  }

  /** Switches to {@code topology} if it is newer. Viewers get it with their next list. */
  public void setTopology(Topology topology) {
    if (topology.getVersion() > indexes.locator().getTopology().getVersion()) {
      boolean haveLocationsChanged = indexes.locator().setTopology(topology);
      services.ranker.updateTopology();
      if (haveLocationsChanged) {
        indexes.servers().relocateServers();
      }
      services.listService.recordMapVersion();
    }
  }

  public void setRouting(RoutingTable newRouting) {
    routing = newRouting;
    shardCount.recordUnannouncedShards(routing);
  }

  public ShardCountRecord getShardCountRecord() {
    return shardCount;
  }

  public void setPolicy(ShardPolicy policy) {
    services.listService.setPolicy(policy);
    services.caches.setPolicy(policy, lastActiveMs);
    services.cutoff.setPolicy(policy, lastActiveMs);
  }

  public void setCapacity(ShardCapacity newCapacity) {
    capacity = limiter.divideShare(newCapacity);
  }

  /** Returns the counted state, with the servers' titles. */
  public long estimateUsedBytes() {
    return limiter.estimateStateBytes()
        + ShardCapacity.TITLE_SET_COPY_COUNT * tables.holdings.getTotalTitleSetBytes();
  }

  /** See {@link HeartbeatScheduler#setQueueMs}. */
  public void setQueueMs(int queueMs) {
    services.scheduler.setQueueMs(queueMs);
    tables.hints.setSuspended(queueMs > 0);
    services.caches.setSuspended(queueMs > 0);
  }

  /** Returns the load since the previous call. Call about every second. */
  public ShardLoad takeLoad(long nowMs) {
    return indexes.swarms().takeLoad(shardId, routing.splits().keySet(), nowMs);
  }

  /** Returns null if the shard has so many viewers that {@link #takeLoad} estimates them well. */
  public @Nullable ViewerCounts countViewers(long nowMs) {
    return census.countViewers(nowMs);
  }

  public ShardStatistics getStatistics() {
    return new ShardStatistics(
        members.getCount(),
        services.ledger.getLeaseCount(),
        indexes.swarms().getSwarmCount(),
        services.listService.getCommittedMapVersion(),
        shardCount.getCommittedCount(),
        tables.paths.getViewerCounts());
  }

  /** Returns whether this leader knows a viewer, peer or server with that id. */
  public boolean hasMember(long peerId) {
    return members.findMember(peerId) != NONE;
  }

  /** Returns the sender of the member's latest exchange, or an equal one. */
  public @Nullable Sender findSender(long peerId) {
    int member = members.findMember(peerId);
    return member == NONE ? null : tables.sessions.findSender(member);
  }

  public ShardContact getContact(long nowMs) {
    return new ShardContact(
        services.contactMonitor.getSenderCount(nowMs),
        services.contactMonitor.getServerContact(nowMs));
  }

  StateLimiter getLimiter() {
    return limiter;
  }

  public ServerInspector getServerInspector() {
    return services.serverInspector;
  }

  /** Ranks the sources of a piece for a viewer at {@code address}, without reserving any. */
  public Explanation explain(Endpoint address, int titleId, int piece, long nowMs) {
    return explain(address, Reachability.UNKNOWN, titleId, piece, nowMs);
  }

  /** The same for a viewer of the class {@code reachability}. */
  public Explanation explain(
      Endpoint address, Reachability reachability, int titleId, int piece, long nowMs) {
    return services.inspector.explain(address, reachability, titleId, piece, nowMs);
  }

  /** Returns null for an unknown viewer. */
  public @Nullable ViewerState findViewer(long peerId, int titleId, long nowMs) {
    return services.inspector.findViewer(peerId, titleId, nowMs);
  }

  /**
   * Returns the title's servers for a viewer at {@code address}, best first: those of its address
   * family, and then those of the other. A dual-stack server is in both parts.
   */
  public List<ServerAddress> findServers(Endpoint address, int titleId, long nowMs) {
    return findServers(address, titleId, false, nowMs);
  }

  /** With {@code includesDrained}, for a server that copies the title. */
  public List<ServerAddress> findServers(
      Endpoint address, int titleId, boolean includesDrained, long nowMs) {
    return services.inspector.findServers(address, titleId, includesDrained, nowMs);
  }

  private @Nullable Route findRedirect(Sender sender, Exchange exchange) {
    Demand demand = exchange.demand();
    if (demand == null || demand.isFallback()) {
      return null;
    }
    int targetShardId = findShard(demand.titleId(), sender);
    return targetShardId == shardId ? null : routing.directory().getRoute(targetShardId);
  }

  /**
   * Returns a move for a peer that offers only cached titles of other shards, or null. Every holder
   * of a split title comes to its home first, and their records would fill that shard. See
   * journal/bugs/saturated-shard.md.
   */
  private @Nullable TitleMove findRegistrationMove(Sender sender, Exchange exchange) {
    Offer offer = exchange.offer();
    if (offer == null
        || exchange.wakeShardId() == null
        || exchange.demand() != null
        || exchange.purpose() != Purpose.HEARTBEAT
        || !exchange.hasCapability(Capabilities.TITLE_MOVES)
        || offer.update().baseSequence() != 0) {
      return null;
    }
    TitleMove move = null;
    for (Holding holding : offer.update().holdings()) {
      if (!holding.items().isEmpty()) {
        move = new TitleMove(holding.scope(), findShard(holding.scope(), sender));
        if (move.shardId() == shardId) {
          return null;
        }
      }
    }
    return move;
  }

  private int findShard(int titleId, Sender sender) {
    return routing.findShard(
        titleId, routing.splits().containsKey(titleId) ? computeKey(sender) : 0);
  }

  private long computeKey(Sender sender) {
    Topology topology = indexes.locator().getTopology();
    Endpoint address = sender.getAddress();
    int group = topology.findGroup(address.addressHigh(), address.addressLow());
    return LocalityKey.computeKey(topology, group, sender.getPeerId());
  }

  /** Returns the route that an acknowledgement carries, or null. */
  private @Nullable Route findRoute(Sender sender, Exchange exchange, boolean isMoveDue) {
    Route redirect =
        sender.getRole() == Role.SERVER
            ? shardCount.findCorrectedRoute(routing, shardId)
            : isMoveDue ? findRedirect(sender, exchange) : null;
    return redirect == null && exchange.routingVersion() < routing.directory().routingVersion()
        ? routing.directory().getRoute(shardId)
        : redirect;
  }

  private void advanceTime(long nowMs) {
    tables.advanceTime(nowMs);
    if (nowMs - lastActiveMs > PAUSE_THRESHOLD_MS) {
      services.listService.startWarmUp(nowMs, nowMs + WARM_UP_MS);
    }
    lastActiveMs = nowMs;
  }
}
