package com.sowatch.source;

import static com.sowatch.source.SendSchedule.NEVER;

import com.sowatch.protocol.Acknowledgement;

/**
 * The times at which a link sends again if its next exchange gets no answer, as its latest
 * acknowledgement gave them. See journal/return-times.md.
 */
final class ReturnTimes {
  private long nextMs = NEVER;
  private int spacingMs;
  private int returnCount;
  private int usedCount;

  /** A {@code returnDelayMs} of 0 gives no time. */
  void setTimes(long heartbeatDueMs, Acknowledgement acknowledgement) {
    int firstDelayMs = acknowledgement.returnDelayMs();
    nextMs = firstDelayMs == 0 ? NEVER : heartbeatDueMs + firstDelayMs;
    spacingMs = acknowledgement.getReturnSpacingMs();
    returnCount = acknowledgement.getReturnCount();
    usedCount = 0;
  }

  void clearTimes() {
    nextMs = NEVER;
  }

  /** Returns {@link SendSchedule#NEVER} if no time is left. */
  long getNextMs() {
    return nextMs;
  }

  /** Uses the next time, if one is left. Returns its number from 1, or else 0. */
  int takeNext() {
    if (nextMs == NEVER) {
      return 0;
    }
    usedCount++;
    nextMs = usedCount < returnCount ? nextMs + spacingMs : NEVER;
    return usedCount;
  }
}
