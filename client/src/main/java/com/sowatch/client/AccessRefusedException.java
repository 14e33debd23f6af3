package com.sowatch.client;

import java.io.IOException;

/**
 * The account service refuses this viewer, as with HTTP status 401 or 403. An open title stays
 * open, and is readable again once a renewal of its grant succeeds.
 */
public final class AccessRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isLoginRejected;

  public AccessRefusedException(String message) {
    this(message, false);
  }

  AccessRefusedException(String message, boolean isLoginRejected) {
    super(message);
    this.isLoginRejected = isLoginRejected;
  }

  /** Returns whether the login token is missing, expired or invalid, so that a sign-in may help. */
  public boolean isLoginRejected() {
    return isLoginRejected;
  }
}
