package com.sowatch.client;

import java.io.IOException;

/** The account service does not accept the credential, as after the removal of its key. */
final class CredentialRejectedException extends IOException {
  private static final long serialVersionUID = 1;

  CredentialRejectedException(String message) {
    super(message);
  }
}
