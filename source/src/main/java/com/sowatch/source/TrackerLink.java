package com.sowatch.source;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client's conversation with one shard: one exchange at a time, retransmitted to find the leader.
 */
public final class TrackerLink {
  private static final int MIN_TIMEOUT_MS = 250;
  private static final int MAX_TIMEOUT_MS = 1_500;

  /** A viewer may be waiting for a list, so its first retransmission comes earlier. */
  private static final int MIN_LIST_TIMEOUT_MS = 100;

  /**
   * An unanswered exchange is replaced by a current one, well before its reply would be too late.
   */
  private static final int MAX_EXCHANGE_AGE_MS = 2_000;

  /** Longer than a failover. */
  private static final int UNREACHABLE_AFTER_MS = 4_000;

  /** A link to an unreachable shard sends no more often than one to a shard that answers. */
  private static final int MAX_BACKOFF_MS = 6_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final int shardId;
  final HoldingsLog holdings;
  final SlotAllocator.Share share;
  Route route;
  boolean isEchoFresh;
  boolean isClosing;
  @Nullable Exchange pendingExchange;
  long firstSentMs;
  int intervalMs = UNREACHABLE_AFTER_MS;

  /** When the pending exchange is retransmitted, or else the next one is sent. */
  long dueMs;

  /** When the shard next expects a heartbeat, by its last acknowledgement. */
  long heartbeatDueMs = Long.MAX_VALUE;

  /** No exchange is sent before this time, because the tracker refused a heartbeat. */
  long notBeforeMs = Long.MIN_VALUE;

  // The latest stamp. As an object, it would be a cache miss at each exchange.
  private long stampTerm;
  private long stampTimeMs;
  private long stampCookie;

  private Endpoint target;

  /** The replica that most recently timed out in this search for the leader. */
  private @Nullable Endpoint silentTarget;

  private boolean hasTargetRefused;
  private int sendCount;
  private int backoffMs;
  private long lastSentMs;
  private int smoothedRoundTripMs;
  private long unansweredSinceMs = NEVER;
  private boolean hasFollowedHint;
  private boolean isOutageExpected;

  TrackerLink(Route route, HoldingsLog holdings, SlotAllocator.Share share, long nowMs) {
    shardId = route.shardId();
    this.route = route;
    this.holdings = holdings;
    this.share = share;
    target = route.replicas().get(0);
    dueMs = nowMs;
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

  public boolean hasReservedSlots() {
    return share.hasReservedSlots();
  }

  /** Returns whether the shard has ever given this link a stamp. */
  public boolean hasStamp() {
    return stampTerm != 0;
  }

  /** Returns whether no leader has answered for longer than a failover takes. */
  public boolean isUnreachable(long nowMs) {
    return unansweredSinceMs != NEVER && nowMs - unansweredSinceMs >= UNREACHABLE_AFTER_MS;
  }

  /** Until a leader answers, retransmits as slowly as to an unreachable shard. */
  public void expectOutage() {
    isOutageExpected = true;
    sendCount = Math.max(sendCount, 1);
  }

  private boolean isBackedOff(long nowMs) {
    return isOutageExpected || isUnreachable(nowMs);
  }

  /** Sends a new exchange at the next poll, superseding any pending one. */
  public void requestExchange(long nowMs) {
    if (!isBackedOff(nowMs)) {
      // The search for the leader continues, but the interrupted send has not timed out.
      if (pendingExchange != null && nowMs < Math.min(dueMs, lastSentMs + getTimeoutMs())) {
        sendCount = Math.max(0, sendCount - 1);
      }
      pendingExchange = null;
      dueMs = Math.max(nowMs, notBeforeMs);
    }
  }

  /**
   * Sends the next heartbeat now if most of its interval has passed. Called when a piece completes,
   * this locks heartbeats to piece completions, so that new pieces are reported without delay.
   */
  public void advanceHeartbeat(long nowMs) {
    if (pendingExchange == null && (!isEchoFresh || nowMs - firstSentMs >= 2L * intervalMs / 3)) {
      requestExchange(nowMs);
    }
  }

  /** Returns whether the shard can have stored nothing: it has at most refused exchanges. */
  boolean isUnknownToShard() {
    return !hasStamp() && unansweredSinceMs == NEVER;
  }

  /** Returns whether the due send repeats the pending exchange. */
  boolean isRetransmissionDue(long nowMs) {
    return pendingExchange != null && nowMs - firstSentMs < MAX_EXCHANGE_AGE_MS;
  }

  void beginExchange(Exchange exchange, long nowMs) {
    pendingExchange = exchange;
    firstSentMs = nowMs;
    unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
  }

  /** Returns where to send the pending exchange now, and sets its timeout. */
  Endpoint selectTarget(TrackerDirectory directory, RandomGenerator random, long nowMs) {
    // One timeout is probably a lost datagram; after two, the leader has probably failed.
    if (sendCount++ >= 2) {
      switchTarget(directory, random, nowMs);
    }
    hasTargetRefused = false;
    lastSentMs = nowMs;
    backoffMs = drawBackoffMs(random, nowMs);
    // The last timeout before a switch is doubled, so that a busy leader keeps its clients.
    int timeoutMs = Math.min(MAX_TIMEOUT_MS, getTimeoutMs() * (sendCount == 2 ? 2 : 1));
    if (sendCount == 1
        && smoothedRoundTripMs > 0
        && pendingExchange != null
        && pendingExchange.purpose().isListRequest()) {
      timeoutMs = Numbers.clamp(2L * smoothedRoundTripMs, MIN_LIST_TIMEOUT_MS, timeoutMs);
    }
    dueMs = nowMs + Math.max(timeoutMs, backoffMs);
    return target;
  }

  private void switchTarget(TrackerDirectory directory, RandomGenerator random, long nowMs) {
    if (!hasTargetRefused) {
      silentTarget = target;
    }
    // Every replica of a stale route may be gone, and any tracker knows the current route.
    boolean isAnyTracker = isUnreachable(nowMs) && random.nextInt(3) == 0;
    List<Endpoint> replicas =
        isAnyTracker
            ? directory.shardReplicas().get(random.nextInt(directory.getShardCount()))
            : route.replicas();
    List<Endpoint> candidates =
        replicas.stream()
            .filter(each -> !each.equals(target) && !each.equals(silentTarget))
            .toList();
    if (!candidates.isEmpty()) {
      target = candidates.get(random.nextInt(candidates.size()));
    }
  }

  /** Grows with the time without an answer, so that a slow shard does not get a growing load. */
  private int drawBackoffMs(RandomGenerator random, long nowMs) {
    int minMs = isOutageExpected ? UNREACHABLE_AFTER_MS : 0;
    int limitMs = Numbers.clamp(nowMs - unansweredSinceMs, minMs, MAX_BACKOFF_MS);
    return limitMs == 0 ? 0 : random.nextInt(limitMs / 2, limitMs);
  }

  private int getTimeoutMs() {
    return Numbers.clamp(2L * smoothedRoundTripMs, MIN_TIMEOUT_MS, MAX_TIMEOUT_MS);
  }

  /**
   * Follows a hint at once, unless it names a replica that has just timed out, or the previous send
   * also followed a hint. A tracker that knows no leader names itself.
   */
  void onNotLeader(int retryAfterMs, long nowMs) {
    Endpoint hint = route.replicas().get(0);
    boolean isNewHint = !hint.equals(target);
    target = hint;
    hasTargetRefused = true;
    sendCount = isNewHint ? 1 : 2;
    hasFollowedHint = isNewHint && !hasFollowedHint && !hint.equals(silentTarget);
    dueMs = hasFollowedHint ? nowMs : nowMs + Math.max(Math.max(retryAfterMs, 100), backoffMs);
  }

  void onAnswered(long nowMs) {
    // The cap keeps a failover from inflating the estimate, yet lets it grow to fit a long path.
    int sampleMs = (int) Math.min(nowMs - firstSentMs, 2L * getTimeoutMs());
    smoothedRoundTripMs += (sampleMs - smoothedRoundTripMs) / (smoothedRoundTripMs == 0 ? 1 : 4);
    sendCount = 0;
    silentTarget = null;
    hasFollowedHint = false;
    isOutageExpected = false;
    pendingExchange = null;
    unansweredSinceMs = NEVER;
    dueMs = firstSentMs + intervalMs;
  }

  Stamp getStamp() {
    return new Stamp(stampTerm, stampTimeMs, stampCookie);
  }

  void setStamp(Stamp stamp, long nowMs) {
    stampTerm = stamp.term();
    stampTimeMs = stamp.timeMs();
    stampCookie = stamp.cookie();
    share.onStamp(nowMs);
    share.isResponsive = true;
  }
}
