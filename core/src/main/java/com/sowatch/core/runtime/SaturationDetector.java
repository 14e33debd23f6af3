package com.sowatch.core.runtime;

import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sheds the joins and audits of one serving thread by its {@link LoadMeter}.
 *
 * <p>An admitted viewer stays for many minutes, while compilation and other processes can change
 * the thread's capacity severalfold within a second. A crowd that fits is admitted up to nearly
 * full utilization. One that has to be shed is a storm, and would fill any limit, so capacity is
 * reserved. While the thread keeps up, the reserve is released to viewers that retry, or their
 * retries would sustain the storm although they fit.
 *
 * <p>Members are never shed. A refusal costs most of an exchange, and its member sends again sooner
 * than after an acknowledgement, so shedding members raises the load. See journal/admission.md.
 */
final class SaturationDetector {
  private static final double UTILIZATION_LIMIT = 0.9;
  private static final double STORM_UTILIZATION_LIMIT = 0.6;

  /** The probability of shedding a join rises from 0 to 1 over this range below the limit. */
  private static final double UTILIZATION_RANGE = 0.1;

  /** A storm starts and ends at these recent peaks of shedding's share of the work. */
  private static final double STORM_START_SHARE = 0.15;

  private static final double STORM_END_SHARE = 0.07;

  /** A full reserve is released in this time, and restored in that time of saturating backlog. */
  private static final double RESERVE_RELEASE_MS = 20_000;

  private static final double RESERVE_RESTORE_MS = 2_000;

  /** Twice the usual rate, so that the number of members approaches its limit from below. */
  private static final double NEW_MEMBER_EXCHANGES_PER_SECOND = 0.5;

  /** Spreads the growth in a storm over about 15 s, in which the capacity shows its variation. */
  private static final double STORM_MEMBER_EXCHANGES_PER_SECOND = 1;

  /** Once sources run out, each further viewer asks every second, so that work counts this much. */
  private static final int SHORTAGE_WEIGHT = 8;

  /** Above this share of requests without a source, a storm's joins stop. */
  private static final double MAX_STORM_SHORTAGE_SHARE = 0.01;

  /** Between these, a backlog counts as no to full utilization. It shows a burst early. */
  private static final int NORMAL_BACKLOG_MS = 50;

  private static final double SATURATING_BACKLOG_MS = 500;

  /**
   * Shedding a smaller share would not shorten a burst, such as the echoes after a failover, so
   * only sustained load sheds it.
   */
  private static final double MIN_BURST_JOIN_SHARE = 0.2;

  /** More misdirected exchanges than this mean that clients time out at a leader, or lost it. */
  private static final double MAX_HINT_UTILIZATION = 0.2;

  /** Retry times of list requests grow in proportion once shedding takes this utilization. */
  private static final double RETRY_GROWTH_UTILIZATION = 0.1;

  private static final int MAX_RETRY_FACTOR = 5;

  /** Replication costs CPU for each batch, so a storm gets fewer and larger ones. */
  private static final int STORM_BATCH_FACTOR = 3;

  /** About as many entries as a thread can have members, in 2 MB. */
  private static final int PEER_INDEX_BITS = 18;

  private static final long[] NO_PEER_IDS = {};

  private final LoadMeter meter;
  private final RandomGenerator random;
  private boolean isStorm;

  /** From 0, for the normal limits, to 1, for those of a storm. */
  private double retryReserve;

  /**
   * The peers that this storm has shed, by hash. A retry whose entry was overwritten counts as a
   * first attempt. An exchange's sequence cannot tell: a redirect or a new title also raises it.
   */
  private long[] shedPeerIds = NO_PEER_IDS;

  private long updatedMs;

  SaturationDetector(LoadMeter meter, RandomGenerator random) {
    this.meter = meter;
    this.random = random;
  }

  /** Returns the refusal of an exchange that must be shed, else null. */
  @Nullable Refusal findRefusal(Purpose purpose, long peerId) {
    if ((purpose != Purpose.JOIN && purpose != Purpose.AUDIT) || !shouldShedJoin(peerId)) {
      return null;
    }
    if (isStorm) {
      shedPeerIds[getPeerIndex(peerId)] = peerId;
    }
    return shedExchange(purpose);
  }

  /** Returns the refusal of a join that must not be sent on to its shard's leader, else null. */
  @Nullable Refusal findMisdirectedJoinRefusal() {
    if (meter.getUtilization() * meter.getRefusalShare() > MAX_HINT_UTILIZATION
        && meter.getJoinShare() >= MIN_BURST_JOIN_SHARE) {
      return shedExchange(Purpose.JOIN);
    }
    meter.recordMisdirectedJoin();
    return null;
  }

  /** Returns the multiple of the configured batch interval to use. */
  int getBatchFactor() {
    updateStorm();
    return isStorm ? STORM_BATCH_FACTOR : 1;
  }

  private void updateStorm() {
    boolean wasStorm = isStorm;
    isStorm = meter.getPeakSheddingShare() > (wasStorm ? STORM_END_SHARE : STORM_START_SHARE);
    long elapsedMs = meter.getRecordedMs() - updatedMs;
    updatedMs += elapsedMs;
    if (!isStorm || !wasStorm) {
      retryReserve = isStorm ? 1 : 0;
      shedPeerIds = isStorm ? new long[1 << PEER_INDEX_BITS] : NO_PEER_IDS;
    } else if (meter.getBacklogMs() >= SATURATING_BACKLOG_MS) {
      retryReserve = Math.min(1, retryReserve + elapsedMs / RESERVE_RESTORE_MS);
    } else {
      retryReserve = Math.max(0, retryReserve - elapsedMs / RESERVE_RELEASE_MS);
    }
  }

  private boolean shouldShedJoin(long peerId) {
    updateStorm();
    double reserve = isStorm && shedPeerIds[getPeerIndex(peerId)] != peerId ? 1 : retryReserve;
    if (reserve * meter.getShortageShare() > MAX_STORM_SHORTAGE_SHARE) {
      return true;
    }
    double limit =
        interpolateValue(UTILIZATION_LIMIT, STORM_UTILIZATION_LIMIT, reserve)
            - random.nextDouble(UTILIZATION_RANGE);
    double exchangesPerSecond =
        interpolateValue(
            NEW_MEMBER_EXCHANGES_PER_SECOND, STORM_MEMBER_EXCHANGES_PER_SECOND, reserve);
    double factor =
        meter.predictGrowthFactor(exchangesPerSecond) + SHORTAGE_WEIGHT * meter.getShortageShare();
    if (reserve == 0 && meter.getJoinShare() < MIN_BURST_JOIN_SHARE) {
      return meter.getSustainedUtilization() * factor > limit;
    }
    double utilization =
        interpolateValue(meter.getUtilization(), meter.getPeakUtilization(), reserve);
    double backlogUtilization =
        Math.max(0, meter.getBacklogMs() - NORMAL_BACKLOG_MS)
            / (SATURATING_BACKLOG_MS - NORMAL_BACKLOG_MS);
    return utilization * factor + backlogUtilization > limit;
  }

  /** Hashed, because peer ids may be consecutive or share their low bits. */
  private static int getPeerIndex(long peerId) {
    return (int) (Hashing.mixBits(peerId) >>> (Long.SIZE - PEER_INDEX_BITS));
  }

  private static double interpolateValue(double normalValue, double stormValue, double reserve) {
    return normalValue + reserve * (stormValue - normalValue);
  }

  private Refusal shedExchange(Purpose purpose) {
    meter.recordShedding();
    Refusal refusal = AdmissionController.createRefusal(purpose, random);
    if (!purpose.isListRequest()) {
      return refusal;
    }
    // Otherwise the retries of refused joins could saturate the thread, and none would enter.
    double sheddingUtilization = meter.getUtilization() * meter.getSheddingShare();
    double factor = Math.clamp(sheddingUtilization / RETRY_GROWTH_UTILIZATION, 1, MAX_RETRY_FACTOR);
    return new Refusal(refusal.reason(), (int) (refusal.retryAfterMs() * factor));
  }
}
