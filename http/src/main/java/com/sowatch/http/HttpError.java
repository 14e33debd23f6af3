package com.sowatch.http;

import java.io.IOException;

/** An HTTP error response. A handler throws it, and the admin client rethrows it. */
public final class HttpError extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;

  /** The JSON body of an error response. */
  public record Body(String error) {}

  public HttpError(int status, String message) {
    super(message);
    this.status = status;
  }

  /** Returns the status that a handler's exception is answered with. */
  public static int findStatus(Exception failure) {
    return switch (failure) {
      case HttpError error -> error.getStatus();
      case IllegalArgumentException _ -> 400;
      case InterruptedException _ -> 503;
      default -> 500;
    };
  }

  public int getStatus() {
    return status;
  }
}
