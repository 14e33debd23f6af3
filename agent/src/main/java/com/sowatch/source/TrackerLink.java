package com.sowatch.source;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Timing;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A client's session with one shard: one exchange at a time, repeated until a leader answers. */
public final class TrackerLink {
  /**
   * An unanswered exchange is replaced by a current one, well before its reply would be too late.
   */
  private static final int MAX_EXCHANGE_AGE_MS = 2_000;

  /**
   * A shard counts as down after this many to twice as many timeouts while other trackers answer.
   * The spread moves its viewers gradually.
   */
  private static final int MIN_OUTAGE_EVIDENCE = 4;

  private static final int MAX_OUTAGE_EVIDENCE = 64;

  /** The longest wait for a silent leader after another replica has named it. */
  private static final int MAX_LEADER_WAIT_MS = 1_000;

  private final int shardId;
  private final SendBudget budget;
  final HoldingsLog holdings;
  final SlotAllocator.Share share;
  final LeaderSearch search;
  final SendSchedule schedule;
  final Dormancy dormancy;
  boolean isEchoFresh;
  boolean isClosing;
  boolean isCopier;
  @Nullable Exchange pendingExchange;
  long firstSentMs;
  long latestSequence;

  /**
   * The holdings sequence of the latest offer that was lower than its predecessor. Once the shard
   * has stored it, no later leader accepts a delayed, higher offer.
   */
  long reductionSequence;

  /** The pending exchange, if any, no longer states the client's condition. */
  private boolean isExchangeRequested;

  long registrationNotBeforeMs = Long.MIN_VALUE;

  private int outageThreshold;
  private int outageEvidence;

  // The latest stamp. As an object, it would be a cache miss at each exchange.
  private long stampTerm;
  private long stampTimeMs;
  private long stampCookie;
  private long stampReceivedMs;

  TrackerLink(
      Route route,
      HoldingsLog holdings,
      SlotAllocator.Share share,
      SendBudget budget,
      RandomGenerator random,
      long nowMs) {
    shardId = route.shardId();
    this.budget = budget;
    this.holdings = holdings;
    this.share = share;
    search = new LeaderSearch(route, budget.isServer(), random);
    schedule = new SendSchedule(budget, nowMs);
    dormancy = new Dormancy(schedule, share, random);
    outageThreshold = random.nextInt(MIN_OUTAGE_EVIDENCE, 2 * MIN_OUTAGE_EVIDENCE + 1);
  }

  public Endpoint getLeader() {
    return search.getLeader();
  }

  /** Returns the sequence of the latest exchange on this link, or 0. */
  public long getLatestSequence() {
    return latestSequence;
  }

  public int getShardId() {
    return shardId;
  }

  /** Registers {@code items} as all that the source holds in {@code scope}. */
  public void putHolding(int scope, RangeSet items) {
    holdings.putHolding(new Holding(scope, items));
  }

  public boolean containsScope(int scope) {
    return holdings.containsScope(scope);
  }

  public List<Integer> getScopes() {
    return holdings.getScopes();
  }

  /**
   * Sets how strongly this shard attracts idle slots. With 0, its leases remain but none is added.
   */
  public void setPriority(int priority) {
    share.priority = priority;
  }

  /** Returns whether the shard has given an interval that is far longer than a piece. */
  public boolean isSparse() {
    return schedule.isSparse();
  }

  public boolean isClosing() {
    return isClosing;
  }

  public boolean hasReservedSlots() {
    return share.hasReservedSlots();
  }

  /** Sets {@link Exchange#isCopier} for the next exchanges. */
  public void setCopier(boolean newIsCopier) {
    isCopier = newIsCopier;
  }

  public Dormancy getDormancy() {
    return dormancy;
  }

  /** Returns whether the shard has ever given this link a stamp. */
  public boolean hasStamp() {
    return stampTerm != 0;
  }

  /**
   * Returns whether there is evidence that the shard is down: a replica has reported no quorum, or
   * it stays silent while other trackers answer. Silence alone may be an overload or a fault of the
   * client's network, which a move to another shard would only spread. The result is false until
   * the link's next datagram is due, so that a move takes that datagram's place.
   */
  public boolean isShardDown(long nowMs) {
    return outageEvidence >= outageThreshold && nowMs >= schedule.getSendMs();
  }

  /** Until a leader answers, only checks now and then whether the shard is back. */
  public void startProbing() {
    schedule.startProbing();
  }

  /**
   * Ends the probing because no fallback has answered. The next attempt needs twice the evidence.
   */
  public void stopProbing() {
    schedule.stopProbing();
    outageThreshold = Math.min(2 * outageThreshold, MAX_OUTAGE_EVIDENCE);
    outageEvidence = 0;
  }

  /** Sets whether to skip every second heartbeat, because the shard need not list the source. */
  public void setHalfRate(boolean isHalfRate) {
    schedule.setHalfRate(isHalfRate);
  }

  /** Sends a new exchange, superseding any pending one, as soon as the send budget allows. */
  public void requestExchange(long nowMs) {
    isExchangeRequested = true;
    schedule.requestSend(nowMs);
  }

  /** As {@link #requestExchange}, for a viewer that has no source for a due piece. */
  public void requestSource(long nowMs) {
    requestExchange(nowMs);
    schedule.onSourceMissing();
  }

  /**
   * Sends the next heartbeat now if most of its interval has passed. Called when a piece completes,
   * this locks heartbeats to piece completions, so that new pieces are reported without delay.
   */
  public void advanceHeartbeat(long nowMs) {
    if (dormancy.isDormant()) {
      return;
    }
    schedule.advanceHeartbeat(nowMs);
    if (pendingExchange == null && !isEchoFresh && hasStamp()) {
      requestRegistration(nowMs);
    }
  }

  /** Sends the next heartbeat by {@code timeMs}, but no faster than by polling, without a token. */
  public void hastenHeartbeat(long timeMs) {
    if (!dormancy.isDormant()) {
      schedule.hastenHeartbeat(timeMs);
    }
  }

  /** Asks for the exchange that the shard needs before it lists the source. */
  void requestRegistration(long nowMs) {
    requestExchange(Math.max(nowMs, registrationNotBeforeMs));
  }

  /** Returns whether the shard can have stored nothing: it has at most refused exchanges. */
  boolean isUnknownToShard() {
    return !hasStamp() && schedule.getUnansweredSinceMs() == SendSchedule.NEVER;
  }

  /**
   * Returns the pending exchange if the due datagram repeats it. A new leader would take an old
   * clock reading for the source's offset, and misplace the windows of its leases.
   */
  @Nullable Exchange findRetransmission(long nowMs) {
    return pendingExchange != null
            && !isExchangeRequested
            && nowMs - firstSentMs < MAX_EXCHANGE_AGE_MS
        ? pendingExchange.withClock(nowMs)
        : null;
  }

  void beginExchange(@Nullable Exchange exchange, long nowMs) {
    pendingExchange = exchange;
    latestSequence = exchange == null ? latestSequence : exchange.sequence();
    firstSentMs = nowMs;
    isExchangeRequested = false;
  }

  /**
   * The latest datagram is lost.
   *
   * @param lastReplyMs when the client last had a reply from any tracker, on any link
   */
  void onTimeout(long lastReplyMs, long nowMs) {
    outageEvidence += lastReplyMs > schedule.getUnansweredSinceMs() ? 1 : 0;
    // After two long timeouts, the round would have no time left for the successor.
    search.onTimeout(schedule.isPaced() || (search.hasRecentLoss() && schedule.isTimeoutShort()));
    schedule.onTimeout(nowMs);
    dormancy.onFailure(nowMs);
  }

  void onRefusedByNonLeader(Refusal refusal, long nowMs) {
    if (refusal.reason() == RefusalReason.NO_QUORUM) {
      // A replica refuses all copies that it has held at once.
      if (schedule.isPaused(nowMs)) {
        return;
      }
      outageEvidence += MIN_OUTAGE_EVIDENCE;
      search.onLeaderUnknown();
      schedule.onRedirected(false, refusal.retryAfterMs(), nowMs);
      schedule.pause(refusal.retryAfterMs(), nowMs);
      dormancy.onFailure(nowMs);
    } else {
      if (search.isLeaderOutdated()) {
        schedule.onLeaderChanged();
      }
      boolean hasLeader = search.followHint();
      schedule.onRedirected(hasLeader, refusal.retryAfterMs(), nowMs);
      if (hasLeader && search.isLeaderSilent() && !isLossy()) {
        awaitLeader(nowMs);
      }
    }
  }

  /** The leader is alive, so it is probably late, and another copy would only delay it further. */
  private void awaitLeader(long nowMs) {
    long ageMs = nowMs - firstSentMs;
    long endAgeMs = ageMs + Math.min(3 * ageMs, MAX_LEADER_WAIT_MS);
    // Replacing the exchange would invalidate a reply that can still be timely.
    schedule.pause(
        (int) (endAgeMs < MAX_EXCHANGE_AGE_MS ? endAgeMs : Timing.REPLY_TIMEOUT_MS), firstSentMs);
  }

  /** Returns whether a timeout more likely means a lost datagram than a late leader. */
  boolean isLossy() {
    return search.hasRecentLoss() || budget.isPathLossy();
  }

  /**
   * The acknowledgement is late or superseded. Its stamp is valid all the same, and keeps a source
   * listed. A new term also shows that an alternate has been elected.
   */
  void onUnusableAcknowledgement(Stamp stamp, long nowMs) {
    if (hasStamp() && stamp.term() > stampTerm) {
      search.onElected();
      schedule.onLeaderChanged();
    } else if (stamp.term() == stampTerm && stamp.timeMs() > stampTimeMs) {
      schedule.raiseRoundTrip(nowMs - schedule.getUnansweredSinceMs());
    } else {
      return;
    }
    setStamp(stamp, nowMs);
  }

  /** Returns whether the shard has given no stamp, even a late one, for as long as one lasts. */
  boolean isUnresponsive(long nowMs) {
    return schedule.isUnreachable(nowMs) && nowMs - stampReceivedMs >= Timing.STAMP_VALIDITY_MS;
  }

  void onAnswered(Reply reply, long nowMs) {
    pendingExchange = null;
    outageEvidence = 0;
    boolean wasLost = search.isRetryingLeader() && schedule.isReplyPrompt(nowMs);
    search.recordLoss(wasLost);
    Acknowledgement acknowledgement = reply.acknowledgement();
    if (acknowledgement == null || !hasStamp()) {
      search.onAnswered();
    } else {
      search.onAcknowledged(
          acknowledgement.stamp().term() > stampTerm
              || (search.isAwaitingAlternate()
                  && schedule.getUnansweredSinceMs() <= nowMs - Timing.REPLY_TIMEOUT_MS));
    }
    schedule.onAnswered(firstSentMs, reply.paceMs(), wasLost, nowMs);
    if (!wasLost && acknowledgement != null && acknowledgement.stamp().term() == stampTerm) {
      schedule.raiseRoundTrip(nowMs - firstSentMs);
    }
    if (isExchangeRequested) {
      schedule.requestSend(nowMs);
    }
  }

  /**
   * Returns the stamp, advanced by the time for which it was held, so that the leader gets a lower
   * bound on when the echo was sent. The advance stops when the link is overdue, so that the slots
   * of a shard that no longer answers can be reclaimed.
   */
  Stamp buildEcho(boolean isSource, long nowMs) {
    if (!hasStamp()) {
      return Stamp.NONE;
    }
    long echoedMs = Math.max(stampReceivedMs, Math.min(nowMs, schedule.getEchoLimitMs(isSource)));
    share.onStamp(echoedMs);
    long heldMs = Timing.discountDrift(echoedMs - stampReceivedMs);
    return new Stamp(stampTerm, stampTimeMs + heldMs, stampCookie);
  }

  void setStamp(Stamp stamp, long nowMs) {
    stampTerm = stamp.term();
    stampTimeMs = stamp.timeMs();
    stampCookie = stamp.cookie();
    stampReceivedMs = nowMs;
    share.onStamp(nowMs);
    share.isResponsive = true;
  }
}
