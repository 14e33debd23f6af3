package com.sowatch.source.http;

/** Ends a request with an error status. The message is sent to the client. */
final class RefusedException extends Exception {
  private static final long serialVersionUID = 1;

  final int status;

  RefusedException(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }
}
