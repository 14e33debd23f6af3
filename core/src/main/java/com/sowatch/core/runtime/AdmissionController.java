package com.sowatch.core.runtime;

import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Limits the exchanges that one tracker accepts, before any ranking or logging. All purposes draw
 * on one token bucket, and each is refused below its own level, so heartbeats are shed last. Joins
 * are shed first, by a second bucket that fills more slowly. Not thread-safe.
 */
final class AdmissionController {
  /** A join commits the tracker to a stream of heartbeats, which arrive only seconds later. */
  private static final int JOIN_COST = 2;

  /** Joins stop at this share of the limit. The rest is for the members' seeks and departures. */
  private static final double JOIN_SHARE = 0.95;

  /** A bucket holds this many seconds of the limit. */
  private static final double CAPACITY_SECONDS = 1;

  private final double exchangesPerSecond;
  private final RandomGenerator random;

  /** In seconds of the limit. Heartbeats may overdraw it. */
  private double level = CAPACITY_SECONDS;

  private double joinLevel = CAPACITY_SECONDS;
  private long refilledMs;

  AdmissionController(double exchangesPerSecond, RandomGenerator random, long nowMs) {
    if (!(exchangesPerSecond > 0)) {
      throw new IllegalArgumentException(
          "exchangesPerSecond is " + exchangesPerSecond + "; expected a positive number");
    }
    this.exchangesPerSecond = exchangesPerSecond;
    this.random = random;
    refilledMs = nowMs;
  }

  /** Returns null if the exchange is admitted, else its refusal, with a jittered retry time. */
  @Nullable Refusal admitExchange(Purpose purpose, long nowMs) {
    double elapsedSeconds = (nowMs - refilledMs) / 1_000.0;
    level = Math.min(CAPACITY_SECONDS, level + elapsedSeconds);
    joinLevel = Math.min(CAPACITY_SECONDS, joinLevel + JOIN_SHARE * elapsedSeconds);
    refilledMs = nowMs;
    boolean isShed =
        switch (purpose) {
          case JOIN, AUDIT -> joinLevel < 0.5;
          case REFRESH -> level < 0;
          case REPAIR -> level < -1;
          case HEARTBEAT -> level < -2;
        };
    if (isShed) {
      return createRefusal(purpose, random);
    }
    double cost = (purpose == Purpose.JOIN ? JOIN_COST : 1) / exchangesPerSecond;
    level -= cost;
    // Without a floor, a long time at the full limit would block joins long afterwards.
    joinLevel = Math.max(Math.min(0, level), joinLevel - cost);
    return null;
  }

  /** Returns OVERLOADED with a jittered retry time, which is short only if a piece may be due. */
  static Refusal createRefusal(Purpose purpose, RandomGenerator random) {
    int minRetryMs =
        switch (purpose) {
          case JOIN -> 2_000;
          case AUDIT, HEARTBEAT -> 1_000;
          case REFRESH, REPAIR -> 250;
        };
    return new Refusal(RefusalReason.OVERLOADED, random.nextInt(minRetryMs, 3 * minRetryMs));
  }
}
