package com.sowatch.admin;

import java.net.URI;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The median of the trackers' wall clocks, from the Date headers of their responses. Expiries are
 * in that time, so a process that uses it is right whatever its own clock says. Between responses
 * it advances with the monotonic clock; before the first, it is the local wall clock. Thread-safe.
 */
public final class TrackerClock implements InstantSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrackerClock.class);

  /** A sample's error is at most half of this, plus 500 ms for the header's whole seconds. */
  private static final int MAX_ROUND_TRIP_MS = 5_000;

  /** Clocks within this difference agree. */
  private static final int TOLERANCE_MS = 5_000;

  private static final int SAMPLE_LIFETIME_MS = 600_000;

  /** {@code originMs} is the tracker's Unix time at time 0 of the local monotonic clock. */
  private record Sample(long originMs, long receivedMs) {}

  private final InstantSource wallClock;
  private final LongSupplier monotonicMs;
  private final Map<URI, Sample> samplesByUrl = new HashMap<>();
  private volatile OptionalLong originMs = OptionalLong.empty();
  private long surveyDueMs = Long.MIN_VALUE;
  private boolean isLocalClockWrong;

  TrackerClock(InstantSource wallClock, LongSupplier monotonicMs) {
    this.wallClock = wallClock;
    this.monotonicMs = monotonicMs;
  }

  @Override
  public Instant instant() {
    OptionalLong origin = originMs;
    return origin.isEmpty()
        ? wallClock.instant()
        : Instant.ofEpochMilli(origin.getAsLong() + monotonicMs.getAsLong());
  }

  /** Returns how far the local wall clock is ahead of the trackers'; negative if it is behind. */
  public long measureOffsetSeconds() {
    return Math.round((wallClock.millis() - millis()) / 1_000.0);
  }

  /** Records the date of a response that has just arrived, to a request from {@code sentMs}. */
  synchronized void recordDate(URI url, Instant date, long sentMs) {
    long nowMs = monotonicMs.getAsLong();
    if (nowMs - sentMs > MAX_ROUND_TRIP_MS) {
      return;
    }
    var sample = new Sample(date.toEpochMilli() + 500 - (sentMs + nowMs) / 2, nowMs);
    long localOriginMs = wallClock.millis() - nowMs;
    if (Math.abs(sample.originMs - originMs.orElse(localOriginMs)) > TOLERANCE_MS) {
      surveyDueMs = Long.MIN_VALUE;
    }
    samplesByUrl.put(url, sample);
    samplesByUrl.values().removeIf(each -> nowMs - each.receivedMs > SAMPLE_LIFETIME_MS);
    long medianMs = computeMedianMs(localOriginMs);
    boolean wasLocalClockWrong = isLocalClockWrong;
    isLocalClockWrong = Math.abs(medianMs - localOriginMs) > TOLERANCE_MS;
    // A local clock that agrees is more precise than the header.
    originMs = OptionalLong.of(isLocalClockWrong ? medianMs : localOriginMs);
    if (isLocalClockWrong && !wasLocalClockWrong) {
      LOGGER.warn(
          "This host's clock is {} s {} the trackers', so expiries use theirs; correct it",
          Math.abs(measureOffsetSeconds()),
          localOriginMs > medianMs ? "ahead of" : "behind");
    }
  }

  /**
   * Returns whether the caller must now ask every tracker: after a response has disagreed, and
   * periodically, since one tracker may share the local clock's error.
   */
  synchronized boolean tryStartSurvey() {
    long nowMs = monotonicMs.getAsLong();
    if (samplesByUrl.isEmpty() || nowMs < surveyDueMs) {
      return false;
    }
    surveyDueMs = nowMs + SAMPLE_LIFETIME_MS / 2;
    return true;
  }

  /** The local clock only breaks a tie. */
  private long computeMedianMs(long localOriginMs) {
    List<Long> origins = new ArrayList<>();
    samplesByUrl.values().forEach(sample -> origins.add(sample.originMs));
    if (origins.size() % 2 == 0) {
      origins.add(localOriginMs);
    }
    origins.sort(null);
    return origins.get(origins.size() / 2);
  }
}
