package com.sowatch.server.account;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;

/** A token bucket of new peer ids for each subject. Thread-safe. */
final class PeerIdLimiter {
  private static final Duration PERIOD = Duration.ofHours(1);

  /** About 50 MB. The subject that has been idle longest gets a full bucket early. */
  private static final int MAX_SUBJECT_COUNT = 250_000;

  private final long intervalMs;

  /** When each subject's bucket is full again. */
  private final Cache<String, Long> fullTimesMs =
      CacheBuilder.newBuilder().maximumSize(MAX_SUBJECT_COUNT).expireAfterWrite(PERIOD).build();

  PeerIdLimiter(int idsPerHour) {
    intervalMs = PERIOD.toMillis() / idsPerHour;
  }

  /** Takes one id and returns 0, or returns the time until {@code subject} can have one. */
  synchronized long acquireOrGetDelayMs(String subject, long nowMs) {
    Long previousMs = fullTimesMs.getIfPresent(subject);
    long fullMs = (previousMs == null ? nowMs : Math.max(nowMs, previousMs)) + intervalMs;
    long delayMs = Math.max(0, fullMs - nowMs - PERIOD.toMillis());
    if (delayMs == 0) {
      fullTimesMs.put(subject, fullMs);
    }
    return delayMs;
  }
}
