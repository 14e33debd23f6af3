package com.sowatch.source;

import com.sowatch.protocol.Timing;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Lets a link that offers only cached titles do without heartbeats. While its shard has no use for
 * the peer, the link reserves no slot and sends only often enough to keep the holdings stored. The
 * shard wakes it through the <em>wake shard</em>, which gets the peer's heartbeats. See
 * journal/dormant-peers.md.
 */
public final class Dormancy {
  /** Leaves time to repeat a lost renewal before the shard forgets the peer. */
  private static final int MAX_RENEWAL_MS = Timing.HOLDINGS_RETENTION_MS - 35_000;

  private static final int MIN_RENEWAL_MS = MAX_RENEWAL_MS - 40_000;
  private static final int MIN_RETRY_MS = 20_000;

  private final SendSchedule schedule;
  private final SlotAllocator.Share share;
  private final RandomGenerator random;
  private @Nullable Integer wakeShardId;
  private boolean isDormant;
  private boolean isSlotRequested;
  private int retryMs = MIN_RETRY_MS;
  private long requestEndMs = Long.MIN_VALUE;

  Dormancy(SendSchedule schedule, SlotAllocator.Share share, RandomGenerator random) {
    this.schedule = schedule;
    this.share = share;
    this.random = random;
  }

  /** Keeps a new link silent until {@link #setWakeShard}. */
  public void awaitWakeShard() {
    sleepUntil(SendSchedule.NEVER);
  }

  /** A dormant link tells its shard of a change within {@code spreadMs} after {@code startMs}. */
  public void setWakeShard(int shardId, long startMs, int spreadMs) {
    if (isDormant && (wakeShardId == null || wakeShardId != shardId)) {
      schedule.reschedule(Math.min(schedule.getSendMs(), startMs + random.nextInt(spreadMs)));
    }
    wakeShardId = shardId;
  }

  /** Makes a dormant link send within {@code spreadMs}, because its holdings have changed. */
  public void renewWithin(int spreadMs, long nowMs) {
    schedule.reschedule(Math.min(schedule.getSendMs(), nowMs + random.nextInt(spreadMs)));
  }

  /** Makes the link an ordinary one, with heartbeats whatever its shard answers. */
  public void disable(long nowMs) {
    wake(nowMs);
    if (wakeShardId != null || isSlotRequested) {
      share.setDemandWeight(1);
    }
    wakeShardId = null;
    isSlotRequested = false;
  }

  /** Notes that the shard has a use for the peer. */
  public void recordWakeRequest(long nowMs) {
    requestEndMs = isDormant ? nowMs + Timing.WAKE_REQUEST_MS : requestEndMs;
  }

  public boolean isWakeRequested(long nowMs) {
    return nowMs < requestEndMs;
  }

  /** Wakes the link if that was requested, and the peer has something to offer. */
  public void wakeIfIdle(long nowMs) {
    if (isWakeRequested(nowMs) && share.hasIdleTime()) {
      wake(nowMs);
    }
  }

  private void wake(long nowMs) {
    requestEndMs = Long.MIN_VALUE;
    if (isDormant) {
      isDormant = false;
      isSlotRequested = true;
      schedule.reschedule(nowMs);
    }
  }

  /** Returns whether the link sends heartbeats for cached titles alone. */
  public boolean isAwake() {
    return wakeShardId != null && !isDormant;
  }

  public boolean isDormant() {
    return isDormant;
  }

  @Nullable Integer getWakeShardId() {
    return wakeShardId;
  }

  /**
   * Applies the answer to an offer that named a wake shard, and returns whether the link is now
   * dormant.
   *
   * @param isStored whether the shard has all the holdings that the offer stated
   */
  boolean applyDemandWeight(int demandWeight, boolean isStored, long nowMs) {
    if (wakeShardId == null) {
      return false;
    }
    share.setDemandWeight(demandWeight);
    retryMs = MIN_RETRY_MS;
    isSlotRequested = (isSlotRequested || isDormant) && demandWeight > 0;
    isDormant = false;
    if (demandWeight == 0 && share.hasReservedSlots()) {
      // Other shards get the slots once this one has confirmed a budget of 0.
      schedule.requestSend(nowMs);
    } else if (demandWeight == 0 && isStored) {
      sleepUntil(nowMs + random.nextInt(MIN_RENEWAL_MS, MAX_RENEWAL_MS));
    }
    return isDormant;
  }

  /** Returns true once for each time that the shard has woken the link. */
  boolean takeSlotRequest() {
    boolean wasRequested = isSlotRequested;
    isSlotRequested = false;
    return wasRequested;
  }

  /** Nobody waits for a link without slots, so it leaves a failing shard alone. */
  void onFailure(long nowMs) {
    if (wakeShardId != null && (isDormant || !share.hasReservedSlots())) {
      sleepUntil(nowMs + random.nextInt(retryMs, 2 * retryMs));
      retryMs = Math.min(2 * retryMs, MIN_RENEWAL_MS / 2);
    }
  }

  private void sleepUntil(long timeMs) {
    isDormant = true;
    share.setDemandWeight(0);
    schedule.reschedule(timeMs);
  }
}
