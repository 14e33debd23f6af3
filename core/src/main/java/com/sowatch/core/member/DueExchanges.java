package com.sowatch.core.member;

/** Counts members by the second in which their next exchange is due, until it is long overdue. */
final class DueExchanges {
  private static final int RETENTION_SECONDS = 15;

  /** Holds the retention and the longest interval. */
  private static final int BUCKET_COUNT = 64;

  private final int[] counts = new int[BUCKET_COUNT];
  private long firstSecond;
  private int memberCount;

  DueExchanges(long nowMs) {
    firstSecond = toSecond(nowMs) - RETENTION_SECONDS;
  }

  /** Returns the time to pass to {@link #removeMember}. */
  long addMember(long dueMs, long nowMs) {
    removeExpiredSeconds(nowMs);
    long second = Math.min(toSecond(dueMs), firstSecond + BUCKET_COUNT - 1);
    counts[Math.floorMod(second, BUCKET_COUNT)]++;
    memberCount++;
    return second * 1_000;
  }

  void removeMember(long dueMs) {
    long dueSecond = toSecond(dueMs);
    if (dueSecond >= firstSecond) {
      counts[Math.floorMod(dueSecond, BUCKET_COUNT)]--;
      memberCount--;
    }
  }

  int countMembers(long nowMs) {
    removeExpiredSeconds(nowMs);
    return memberCount;
  }

  int countOverdueMembers(long nowMs) {
    removeExpiredSeconds(nowMs);
    int overdueCount = 0;
    for (long second = firstSecond; second < toSecond(nowMs); second++) {
      overdueCount += counts[Math.floorMod(second, BUCKET_COUNT)];
    }
    return overdueCount;
  }

  private void removeExpiredSeconds(long nowMs) {
    for (; firstSecond < toSecond(nowMs) - RETENTION_SECONDS; firstSecond++) {
      int index = Math.floorMod(firstSecond, BUCKET_COUNT);
      memberCount -= counts[index];
      counts[index] = 0;
    }
  }

  private static long toSecond(long timeMs) {
    return Math.floorDiv(timeMs, 1_000);
  }
}
