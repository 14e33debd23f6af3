package com.sowatch.source;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.SlotTime;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's or a server's links to shards: it builds, retransmits and matches exchanges, keeps the
 * shards' copies of the holdings current, and offers each shard its budget. Single-threaded and
 * free of I/O.
 */
public final class TrackerClient {
  /** What the client's role adds to an exchange. */
  public record Request(Purpose purpose, @Nullable Demand demand, Usage usage) {
    public static final Request HEARTBEAT = new Request(Purpose.HEARTBEAT, null, Usage.NONE);
  }

  /** The role-specific part of a client. */
  public interface Delegate {
    /** Returns the content of the link's next exchange, or null to skip one interval. */
    @Nullable Request buildRequest(TrackerLink link, long nowMs);

    /** Receives a leader's timely reply to the link's latest exchange. */
    void onReply(TrackerLink link, Exchange exchange, long firstSentMs, Reply reply, long nowMs);
  }

  /** A replica holds an exchange during an election, which usually ends within this time. */
  private static final int ELECTION_MS = 300;

  /**
   * After an outage, every peer returns with an expired stamp. Echoing the new ones at once would
   * double the datagrams of those seconds. See journal/recovery-burst.md.
   */
  private static final int REGISTRATION_SPREAD_MS = 6_000;

  /** Viewers of the watched title prefer peers that keep a slot for their cached titles. */
  private static final int SINGLE_SLOT_LOAD_PERCENT = 40;

  private final long incarnation;
  private final int port;
  private final TrackerTransport transport;
  private final Delegate delegate;
  private final RandomGenerator random;
  private final SlotAllocator allocator;
  private final SequenceCounter holdingsCounter = new SequenceCounter();
  private final List<TrackerLink> links = new ArrayList<>(1);
  private SendBudget budget = SendBudget.createForViewer();
  private TrackerDirectory directory;
  private long lastSequence;
  private long lastReplyMs = Long.MIN_VALUE;
  private int loadPercent;
  private int capabilities;
  private int slotKilobitsPerSecond;
  private @Nullable Endpoint alternateEndpoint;
  private boolean isSource;
  private boolean isServer;

  /**
   * Creates a client without links.
   *
   * @param isRestart whether an earlier process with this id may have offered slots; if so, none is
   *     offered until those budgets have expired or {@link #endRestartHold} is called
   */
  public TrackerClient(
      long incarnation,
      int port,
      int slotCount,
      boolean isRestart,
      TrackerDirectory directory,
      TrackerTransport transport,
      Delegate delegate,
      RandomGenerator random,
      long nowMs) {
    this.incarnation = incarnation;
    this.port = port;
    this.directory = directory;
    this.transport = transport;
    this.delegate = delegate;
    this.random = random;
    allocator =
        new SlotAllocator(slotCount, isRestart ? nowMs + Timing.BUDGET_RECLAIM_MS : Long.MIN_VALUE);
    isSource = slotCount > 0;
  }

  public TrackerDirectory getDirectory() {
    return directory;
  }

  public void updateDirectory(TrackerDirectory newDirectory) {
    if (newDirectory.routingVersion() >= directory.routingVersion()) {
      directory = newDirectory;
    }
  }

  /** Adopts {@code newDirectory} and its routes, whatever their version. */
  public void replaceDirectory(TrackerDirectory newDirectory) {
    directory = newDirectory;
    for (TrackerLink link : links) {
      Route old = link.search.getRoute();
      link.search.replaceRoute(
          old.shardId() < directory.getShardCount()
              ? directory.getRoute(old.shardId())
              : new Route(old.shardId(), 0, old.shardCount(), old.replicas()));
    }
  }

  /** Returns whether a newer directory lacks the link's shard, as after a restore. */
  public boolean isShardRemoved(TrackerLink link) {
    return link.getShardId() >= directory.getShardCount()
        && link.search.getRoute().routingVersion() < directory.routingVersion();
  }

  /** Returns the links, oldest first. The caller must not modify the list. */
  public List<TrackerLink> getLinks() {
    return links;
  }

  public @Nullable TrackerLink findLink(int shardId) {
    for (TrackerLink link : links) {
      if (link.getShardId() == shardId) {
        return link;
      }
    }
    return null;
  }

  /** Returns the link to the route's shard, opening it or cancelling its closure if necessary. */
  public TrackerLink openLink(Route route, long nowMs) {
    TrackerLink link = findLink(route.shardId());
    if (link == null) {
      link =
          new TrackerLink(
              route, new HoldingsLog(holdingsCounter), allocator.addShare(), budget, random, nowMs);
      links.add(link);
    }
    link.isClosing = false;
    link.setHalfRate(false);
    link.setPriority(1);
    return link;
  }

  /** Withdraws the link's holdings and slots. It disappears once the shard has given them up. */
  public void closeLink(TrackerLink link, long nowMs) {
    if (!link.isClosing) {
      link.isClosing = true;
      link.dormancy.disable(nowMs);
      link.setPriority(0);
      link.getScopes().forEach(scope -> link.putHolding(scope, RangeSet.EMPTY));
      link.requestExchange(nowMs);
      link.schedule.scheduleLeaveNotice(nowMs);
    }
  }

  /** Returns the time before which no slot is offered. */
  public long getHoldEndMs() {
    return allocator.getHoldEndMs();
  }

  public int getSlotCount() {
    return allocator.getSlotCount();
  }

  public void setSlotCount(int slotCount, long nowMs) {
    if (slotCount > 0 && port == 0) {
      throw new IllegalArgumentException(
          "slotCount is " + slotCount + ", but the upload port is 0");
    }
    allocator.setSlotCount(slotCount);
    isSource |= slotCount > 0;
    requestExchanges(nowMs);
  }

  private void requestExchanges(long nowMs) {
    for (TrackerLink link : links) {
      if (!link.dormancy.isDormant()) {
        link.requestExchange(nowMs);
      }
    }
  }

  /** Sets the rate that an upload can expect, by which shards size the windows of leases. */
  public void setSlotRate(long bitsPerSecond) {
    slotKilobitsPerSecond = Numbers.clamp(bitsPerSecond / 1_000, 0, Integer.MAX_VALUE);
  }

  /** Declares or withdraws {@code bits} that depend on the title. */
  public void setCapabilities(int bits, boolean isDeclared) {
    capabilities = isDeclared ? capabilities | bits : capabilities & ~bits;
  }

  /** Declares {@code bits} of {@link com.sowatch.protocol.Capabilities} in later exchanges. */
  public void addCapabilities(int bits) {
    capabilities |= bits;
  }

  void setAlternateEndpoint(@Nullable Endpoint endpoint) {
    alternateEndpoint = endpoint;
  }

  public void setLoadPercent(int newLoadPercent) {
    Arguments.checkRange("loadPercent", newLoadPercent, 0, 100);
    loadPercent = newLoadPercent;
  }

  /** Call before the first link is opened. */
  void actAsServer() {
    isServer = true;
    budget = SendBudget.createForServer(directory.getShardCount());
    allocator.keepMinimumBudgets();
  }

  /** Offers no slot until every budget offered up to {@code lastOfferMs} must have expired. */
  public void startRestartHold(long lastOfferMs) {
    allocator.startHold(lastOfferMs + Timing.BUDGET_RECLAIM_MS);
  }

  /** Call once every shard that an earlier process could have used has confirmed its leases. */
  void endRestartHold() {
    allocator.endHold();
  }

  /** Sends what is due, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (int i = links.size() - 1; i >= 0; i--) {
      TrackerLink link = links.get(i);
      if (nowMs >= link.schedule.getTimeoutMs()) {
        link.onTimeout(lastReplyMs, nowMs);
        repeatIfUrgent(link, nowMs);
      }
      if (nowMs >= link.schedule.getSendMs() && !(link.isClosing && link.isUnknownToShard())) {
        sendExchange(link, nowMs);
      }
      if (!removeIfClosed(link, link.schedule.isUnreachable(nowMs) || !link.hasStamp())) {
        nextMs =
            Math.min(nextMs, Math.min(link.schedule.getSendMs(), link.schedule.getTimeoutMs()));
      }
    }
    return nextMs;
  }

  /**
   * Repeats early what a deadline depends on: a request for a missing source, and the heartbeat of
   * a server. A sparse link asks the leader and its successor, and follows a hint from there. A
   * polling link asks the leader again for a refresh, but repeating its heartbeats would double the
   * load of an outage.
   */
  private void repeatIfUrgent(TrackerLink link, long timeMs) {
    Purpose purpose = link.pendingExchange == null ? null : link.pendingExchange.purpose();
    boolean isUrgent = isServer || isBlocking(purpose);
    // After a recent loss, the first repetition has gone to the leader too.
    int sparseCount = link.search.hasAskedAlternate() ? 2 : 3;
    int routineCount =
        link.schedule.isSuccessorWorthAsking() ? sparseCount : purpose == Purpose.REFRESH ? 3 : 1;
    int attemptCount = isUrgent ? Integer.MAX_VALUE : routineCount;
    if (link.schedule.isRepetitionUseful(attemptCount, link.isLossy(), timeMs)) {
      link.schedule.requestSend(timeMs);
    }
  }

  private static boolean isBlocking(@Nullable Purpose purpose) {
    return purpose == Purpose.JOIN || purpose == Purpose.REPAIR;
  }

  /** Handles an authenticated reply. Only a timely one to a link's latest exchange answers it. */
  public void onReply(Reply reply, long nowMs) {
    TrackerLink link = findLink(reply.shardId());
    Exchange exchange = link == null ? null : link.pendingExchange;
    if (link == null || exchange == null || reply.incarnation() != incarnation) {
      return;
    }
    if (reply.sequence() != exchange.sequence()
        || nowMs - link.firstSentMs >= Timing.REPLY_TIMEOUT_MS) {
      if (reply.acknowledgement() != null) {
        link.onUnusableAcknowledgement(reply.acknowledgement().stamp(), nowMs);
      }
      return;
    }
    lastReplyMs = nowMs;
    Route route = reply.route();
    if (route != null && route.shardId() == link.getShardId()) {
      link.search.updateRoute(route);
    }
    Refusal refusal = reply.refusal();
    if (refusal != null && refusal.reason().isFromNonLeader()) {
      link.onRefusedByNonLeader(refusal, nowMs);
      repeatIfUrgent(link, nowMs + refusal.retryAfterMs());
      link.schedule.pause(reply.paceMs(), nowMs);
      return;
    }
    if (isServer && budget.getSilenceMs(nowMs) >= Timing.STAMP_VALIDITY_MS) {
      // An outage has ended, and the returning viewers need servers at once.
      links.forEach(other -> other.schedule.requestSend(nowMs));
    }
    if (!isServer && link.schedule.isUnreachable(nowMs)) {
      link.registrationNotBeforeMs = nowMs + random.nextInt(REGISTRATION_SPREAD_MS);
    }
    long firstSentMs = link.firstSentMs;
    link.onAnswered(reply, nowMs);
    if (reply.acknowledgement() != null) {
      link.schedule.onAcknowledged(firstSentMs, reply.acknowledgement(), refusal != null);
      onAcknowledged(link, exchange, reply.acknowledgement(), nowMs);
    } else if (refusal != null) {
      onRefused(link, exchange, refusal, nowMs);
    }
    delegate.onReply(link, exchange, firstSentMs, reply, nowMs);
    if (reply.acknowledgement() != null) {
      removeIfClosed(
          link,
          (link.holdings.isEmpty() || !isSource)
              && exchange.demand() == null
              && exchange.usage().leases().isEmpty());
      for (TrackerLink other : links) {
        if (other.pendingExchange == null
            && (other.isEchoFresh || other.dormancy.isAwake())
            && other.share.hasDemand()
            && allocator.canGainFreeSlot(other.share, nowMs)) {
          other.requestRegistration(nowMs);
        }
      }
    }
  }

  /** Handles an authenticated hint. It counts only if no exchange has followed the one it names. */
  public void onHint(Hint hint, long nowMs) {
    TrackerLink link = findLink(hint.shardId());
    if (link != null
        && hint.incarnation() == incarnation
        && hint.sequence() == link.latestSequence) {
      link.requestExchange(nowMs);
    }
  }

  private void onAcknowledged(
      TrackerLink link, Exchange exchange, Acknowledgement acknowledgement, long nowMs) {
    link.setStamp(acknowledgement.stamp(), nowMs);
    link.isEchoFresh = acknowledgement.isEchoFresh();
    Offer offer = exchange.offer();
    if (offer == null) {
      link.isEchoFresh = true;
      return;
    }
    if (acknowledgement.isEchoFresh()
        && acknowledgement.holdingsSequence() >= link.reductionSequence) {
      link.share.onConfirmed(acknowledgement);
    }
    link.holdings.onAcknowledged(acknowledgement.holdingsSequence());
    boolean isStored =
        offer.update().isComplete()
            && acknowledgement.holdingsSequence() == offer.update().sequence();
    if (exchange.wakeShardId() != null
        && link.dormancy.applyDemandWeight(acknowledgement.demandWeight(), isStored, nowMs)) {
      return;
    }
    if (link.dormancy.takeSlotRequest() && !allocator.canGainFreeSlot(link.share, nowMs)) {
      // The idle slots are reserved for other shards until those confirm lower budgets.
      for (TrackerLink other : links) {
        if (other.share.hasFreeCell()) {
          other.requestExchange(nowMs);
        }
      }
      // The exchange that offers them will also echo the stamp.
      return;
    }
    // The source is not listed until the shard has a fresh echo and all of its holdings.
    boolean isRegistered = acknowledgement.isEchoFresh() && isStored;
    if (!isRegistered && (!link.holdings.isEmpty() || link.hasReservedSlots())) {
      link.requestRegistration(nowMs);
    }
  }

  private static void onRefused(TrackerLink link, Exchange exchange, Refusal refusal, long nowMs) {
    if (refusal.reason() == RefusalReason.ECHO_REQUIRED) {
      link.setStamp(refusal.stamp(), nowMs);
    }
    link.schedule.requestSend(nowMs + refusal.retryAfterMs());
    // After a refused list request, the reports can still get through in a scheduled heartbeat.
    if (!exchange.purpose().isListRequest()) {
      link.schedule.pause(refusal.retryAfterMs(), nowMs);
    } else if (exchange.purpose() == Purpose.JOIN
        && refusal.reason() == RefusalReason.OVERLOADED
        && link.isEchoFresh
        && exchange.offer() != null) {
      link.schedule.restoreHeartbeat();
    }
    if (refusal.reason() != RefusalReason.ECHO_REQUIRED) {
      link.dormancy.onFailure(nowMs);
    }
  }

  private void sendExchange(TrackerLink link, long nowMs) {
    Exchange exchange = link.findRetransmission(nowMs);
    if (exchange == null) {
      exchange = buildExchange(link, nowMs);
      link.beginExchange(exchange, nowMs);
    }
    SendSchedule schedule = link.schedule;
    if (exchange == null) {
      schedule.skipSend(nowMs);
      return;
    }
    boolean isFirstAttempt = schedule.getUnansweredSinceMs() == SendSchedule.NEVER;
    schedule.onSent(random, nowMs);
    if (schedule.hasJustReturned(1) && !schedule.isSparse()) {
      link.search.startSweep();
    } else if (schedule.hasJustReturned(1)) {
      link.search.skipSilentLeader();
    } else if (schedule.hasJustReturned(2)) {
      // Starved trackers answer only for the shards that they lead, and this is the last attempt.
      link.search.endSweep();
    }
    Endpoint target = link.search.selectTarget(directory, random);
    Purpose purpose = exchange.purpose();
    boolean isRoutine =
        isFirstAttempt
            ? !isServer && purpose == Purpose.HEARTBEAT
            : link.search.isRetryingLeader() && !schedule.hasJustReturned(1);
    int timeoutMs =
        schedule.getReplyTimeoutMs(
            isFirstAttempt && isBlocking(purpose), isRoutine && !link.isLossy());
    schedule.setTimeoutMs(nowMs + timeoutMs + (link.search.isElectionPossible() ? ELECTION_MS : 0));
    // Trackers take a list request's retry for current loss, unless its echo is old.
    boolean isLossPast =
        isSource && schedule.hasJustReturned(1) && exchange.purpose().isListRequest();
    transport.send(target, exchange.withRetry(link.search.isRetryingLeader() && !isLossPast));
  }

  private @Nullable Exchange buildExchange(TrackerLink link, long nowMs) {
    Request request = delegate.buildRequest(link, nowMs);
    return request == null
        ? null
        : new Exchange(
                link.getShardId(),
                incarnation,
                ++lastSequence,
                request.purpose(),
                link.buildEcho(isSource, nowMs),
                link.search.getRoute().routingVersion(),
                isSource ? buildOffer(link, nowMs) : null,
                request.demand(),
                request.usage(),
                0)
            .withCacheRole(link.dormancy.getWakeShardId(), link.isCopier)
            .withCapabilities(capabilities);
  }

  private Offer buildOffer(TrackerLink link, long nowMs) {
    link.share.isResponsive &= !link.isUnresponsive(nowMs);
    if (allocator.offerSlots(link.share, nowMs)) {
      link.reductionSequence = link.holdings.advanceSequence();
    }
    SlotTime slotBudget = link.share.getBudget();
    SlotTime leaseLimit = link.share.getLeaseLimit();
    return new Offer(
        port,
        slotBudget.getMinCount(),
        leaseLimit.getMinCount(),
        isServer ? loadPercent : Math.max(loadPercent, computeSlotPrice(link, nowMs)),
        nowMs,
        link.holdings.buildUpdate(),
        alternateEndpoint,
        slotBudget.findCellsAbove(slotBudget.getMinCount()),
        leaseLimit.findCellsAbove(leaseLimit.getMinCount()),
        slotKilobitsPerSecond);
  }

  /**
   * Returns what a lease in the link's shard costs the peer's other shards, as a load. It moves the
   * viewers that have another source, and revokes nothing. See journal/slot-prices.md.
   */
  private int computeSlotPrice(TrackerLink link, long nowMs) {
    for (TrackerLink other : links) {
      if (other != link
          && !link.share.hasSameIspDemand()
          && (other.dormancy.isWakeRequested(nowMs) || other.share.needsSlotTime())) {
        return 100;
      }
    }
    boolean isWakeShard = links.size() > 1 && link.dormancy.getWakeShardId() == null;
    return isWakeShard ? SINGLE_SLOT_LOAD_PERCENT / Math.max(1, getSlotCount()) : 0;
  }

  private boolean removeIfClosed(TrackerLink link, boolean hasNothingToReport) {
    if (!link.isClosing || link.hasReservedSlots() || !hasNothingToReport) {
      return false;
    }
    allocator.removeShare(link.share);
    return links.remove(link);
  }
}
