package com.sowatch.client;

import java.io.IOException;

/**
 * The account service refuses this viewer, as with HTTP status 401 or 403. An open title stays
 * open, and is readable again once a renewal of its grant succeeds.
 */
public final class AccessRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public AccessRefusedException(String message) {
    super(message);
  }
}
