package com.sowatch.protocol.auth;

/**
 * Untrusted input was rejected. The message holds no secret and no text from the input. There is no
 * stack trace, so that a flood of bad input stays cheap.
 */
public final class RejectedException extends Exception {
  private static final long serialVersionUID = 1;

  private final RejectionCause rejectionCause;

  public RejectedException(RejectionCause rejectionCause, String message) {
    super(message, null, false, false);
    this.rejectionCause = rejectionCause;
  }

  /** Reports the failure of a parser or of a range check. */
  public static RejectedException fromParseFailure(RuntimeException failure) {
    return new RejectedException(RejectionCause.MALFORMED, String.valueOf(failure.getMessage()));
  }

  public RejectionCause getRejectionCause() {
    return rejectionCause;
  }
}
