package com.sowatch.protocol;

/**
 * An explicit refusal.
 *
 * @param stamp the stamp to echo for {@link RefusalReason#ECHO_REQUIRED}, else {@link Stamp#NONE}
 */
public record Refusal(RefusalReason reason, int retryAfterMs, Stamp stamp) {
  public Refusal {
    Arguments.checkRange("retryAfterMs", retryAfterMs, 0, 65_535);
  }

  public Refusal(RefusalReason reason, int retryAfterMs) {
    this(reason, retryAfterMs, Stamp.NONE);
  }
}
