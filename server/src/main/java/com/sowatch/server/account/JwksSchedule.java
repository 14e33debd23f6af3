package com.sowatch.server.account;

import java.util.ArrayList;
import java.util.List;

/**
 * Limits the fetches of the JWKS, which anyone can request with a forged token, and decides which
 * failures prove an outage. See journal/bugs/jwks-refetch-rate.md. Thread-safe.
 */
final class JwksSchedule {
  enum Outcome {
    FETCHED,
    /** No proof of an outage: a 429, or a failure after enough fetches to trip a rate limit. */
    INCONCLUSIVE,
    OUTAGE
  }

  /** The spacing after a failure, or after {@link #MAX_RAPID_FETCH_COUNT} fetches in a window. */
  static final int THROTTLED_SPACING_MS = 6_000;

  private static final int RATE_WINDOW_MS = 60_000;
  private static final int MIN_SPACING_MS = 1_000;
  private static final int MAX_RAPID_FETCH_COUNT = 5;

  /** A failure after more fetches in a window may be a rate limit. */
  private static final int MAX_ORDINARY_FETCH_COUNT = 2;

  /** A token bucket, so that no user can exhaust a quota for an hour or a day. */
  private static final int BUCKET_INTERVAL_MS = 30_000;

  private static final int BUCKET_SIZE = 30;

  /** Expired tokens leave the rest of the bucket to new keys. */
  private static final int EXPIRED_TOKEN_FETCH_COUNT = 10;

  /** An expired token causes a fetch only if the latest one is older. */
  private static final int MAX_RESULT_AGE_MS = 15_000;

  private final List<Long> fetchTimesMs = new ArrayList<>();
  private Outcome outcome = Outcome.FETCHED;
  private long outcomeMs;
  private long bucketFullMs;
  private long nextFetchMs;

  JwksSchedule(long nowMs) {
    outcomeMs = nowMs;
    bucketFullMs = nowMs;
    nextFetchMs = nowMs;
  }

  synchronized Outcome getOutcome() {
    return outcome;
  }

  /** Returns the earliest start of the next fetch. */
  synchronized long getNextFetchMs() {
    return nextFetchMs;
  }

  /** Returns whether an expired token should cause a fetch. */
  synchronized boolean isOutcomeStale(long nowMs) {
    return nowMs - outcomeMs > MAX_RESULT_AGE_MS
        && bucketFullMs - nowMs < (long) EXPIRED_TOKEN_FETCH_COUNT * BUCKET_INTERVAL_MS;
  }

  synchronized void recordSuccess(long nowMs) {
    boolean isRapid = countRecentFetches(nowMs) + 1 < MAX_RAPID_FETCH_COUNT;
    recordFetch(Outcome.FETCHED, isRapid ? MIN_SPACING_MS : THROTTLED_SPACING_MS, nowMs);
  }

  /** Records a 429 with the delay that it asks for. */
  synchronized void recordRateLimit(long retryDelayMs, long nowMs) {
    recordFetch(Outcome.INCONCLUSIVE, Math.max(THROTTLED_SPACING_MS, retryDelayMs), nowMs);
  }

  /**
   * Retries could keep a limit exceeded, so a failure after many fetches starts a silent window.
   */
  synchronized void recordFailure(long nowMs) {
    if (outcome != Outcome.OUTAGE && countRecentFetches(nowMs) > MAX_ORDINARY_FETCH_COUNT) {
      recordFetch(Outcome.INCONCLUSIVE, RATE_WINDOW_MS, nowMs);
    } else {
      boolean isRapid =
          bucketFullMs - nowMs < (long) EXPIRED_TOKEN_FETCH_COUNT * BUCKET_INTERVAL_MS;
      recordFetch(Outcome.OUTAGE, isRapid ? THROTTLED_SPACING_MS : BUCKET_INTERVAL_MS, nowMs);
    }
  }

  private void recordFetch(Outcome newOutcome, long spacingMs, long nowMs) {
    outcome = newOutcome;
    outcomeMs = nowMs;
    fetchTimesMs.removeIf(timeMs -> timeMs <= nowMs - RATE_WINDOW_MS);
    fetchTimesMs.add(nowMs);
    bucketFullMs = Math.max(bucketFullMs, nowMs) + BUCKET_INTERVAL_MS;
    nextFetchMs =
        Math.max(nowMs + spacingMs, bucketFullMs - (BUCKET_SIZE - 1L) * BUCKET_INTERVAL_MS);
  }

  private long countRecentFetches(long nowMs) {
    return fetchTimesMs.stream().filter(timeMs -> timeMs > nowMs - RATE_WINDOW_MS).count();
  }
}
