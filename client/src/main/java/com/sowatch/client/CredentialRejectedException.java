package com.sowatch.client;

import java.io.IOException;

/** The account service does not accept the credential, as after the removal of its key. */
final class CredentialRejectedException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isStale;

  CredentialRejectedException(String message, boolean isStale) {
    super(message);
    this.isStale = isStale;
  }

  /** Returns whether the service said that it may have missed a key rotation. */
  boolean isStale() {
    return isStale;
  }
}
