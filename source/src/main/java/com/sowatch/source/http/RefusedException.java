package com.sowatch.source.http;

/** Ends a request with an error status. The message is sent to the client. */
final class RefusedException extends Exception {
  private static final long serialVersionUID = 1;

  final int status;

  final transient TitleStatus titleStatus;

  RefusedException(int status, String message) {
    this(status, message, TitleStatus.UNKNOWN);
  }

  RefusedException(int status, String message, TitleStatus titleStatus) {
    super(message, null, false, false);
    this.titleStatus = titleStatus;
    this.status = status;
  }
}
