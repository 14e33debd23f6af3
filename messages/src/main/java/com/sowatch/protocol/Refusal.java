package com.sowatch.protocol;

/**
 * An explicit refusal.
 *
 * @param stamp the stamp to echo for {@link RefusalReason#ECHO_REQUIRED}; it carries the age and
 *     version of a withdrawal, and is otherwise {@link Stamp#NONE}
 */
public record Refusal(RefusalReason reason, int retryAfterMs, Stamp stamp) {
  public Refusal {
    Arguments.checkRange("retryAfterMs", retryAfterMs, 0, 65_535);
  }

  public Refusal(RefusalReason reason, int retryAfterMs) {
    this(reason, retryAfterMs, Stamp.NONE);
  }

  /**
   * Refuses a title that its record of {@code stateVersion} has withdrawn for at least {@code
   * ageMs}.
   */
  public static Refusal createWithdrawal(int retryAfterMs, long ageMs, long stateVersion) {
    return new Refusal(
        RefusalReason.TITLE_WITHDRAWN, retryAfterMs, new Stamp(0, ageMs, stateVersion));
  }
}
