package com.sowatch.protocol;

/**
 * An explicit refusal.
 *
 * @param stamp the stamp to echo for {@link RefusalReason#ECHO_REQUIRED}; it carries the age and
 *     version of a withdrawal, marks a revocation, and is otherwise {@link Stamp#NONE}
 */
public record Refusal(RefusalReason reason, int retryAfterMs, Stamp stamp) {
  private static final long REVOCATION_COOKIE = 1;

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

  /** As {@link #createRevocation(int, long)}, with a version that no descriptor overrules. */
  public static Refusal createRevocation(int retryAfterMs) {
    return createRevocation(retryAfterMs, 0);
  }

  /**
   * Refuses a subject that is revoked as of the revocations' {@code version}. A client that ignores
   * the stamp asks the account service.
   */
  public static Refusal createRevocation(int retryAfterMs, long version) {
    return new Refusal(
        RefusalReason.NOT_GRANTED, retryAfterMs, new Stamp(0, version, REVOCATION_COOKIE));
  }

  /** Not named like a getter, which the JSON form would include. */
  public boolean marksRevocation() {
    return reason == RefusalReason.NOT_GRANTED && stamp.cookie() == REVOCATION_COOKIE;
  }
}
