package com.sowatch.core;

import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Limits the exchanges that one tracker accepts, before any ranking or logging. All purposes draw
 * on one token bucket, and each is refused below its own level, so joins are shed first and
 * heartbeats last. Not thread-safe.
 */
public final class AdmissionController {
  /** A join commits the tracker to a stream of heartbeats, which arrive only seconds later. */
  private static final int JOIN_COST = 2;

  /** The bucket holds this many seconds of the limit. */
  private static final double CAPACITY_SECONDS = 1;

  private final double exchangesPerSecond;
  private final RandomGenerator random;

  /** In seconds of the limit. Heartbeats may overdraw it. */
  private double level = CAPACITY_SECONDS;

  private long refilledMs;

  public AdmissionController(double exchangesPerSecond, RandomGenerator random, long nowMs) {
    if (!(exchangesPerSecond > 0)) {
      throw new IllegalArgumentException(
          "exchangesPerSecond is " + exchangesPerSecond + "; expected a positive number");
    }
    this.exchangesPerSecond = exchangesPerSecond;
    this.random = random;
    refilledMs = nowMs;
  }

  /** Returns null if the exchange is admitted, else its refusal, with a jittered retry time. */
  public @Nullable Refusal admitExchange(Purpose purpose, long nowMs) {
    level = Math.min(CAPACITY_SECONDS, level + (nowMs - refilledMs) / 1_000.0);
    refilledMs = nowMs;
    double minLevel =
        switch (purpose) {
          case JOIN, AUDIT -> 0.5;
          case REFRESH -> 0;
          case REPAIR -> -1;
          case HEARTBEAT -> -2;
        };
    if (level < minLevel) {
      return createRefusal(purpose, random);
    }
    level -= (purpose == Purpose.JOIN ? JOIN_COST : 1) / exchangesPerSecond;
    return null;
  }

  /** Returns OVERLOADED with a jittered retry time, which is short only if a piece may be due. */
  public static Refusal createRefusal(Purpose purpose, RandomGenerator random) {
    int minRetryMs =
        switch (purpose) {
          case JOIN -> 2_000;
          case AUDIT, HEARTBEAT -> 1_000;
          case REFRESH, REPAIR -> 250;
        };
    return new Refusal(RefusalReason.OVERLOADED, random.nextInt(minRetryMs, 3 * minRetryMs));
  }
}
