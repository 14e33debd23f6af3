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

  public int getStatus() {
    return status;
  }
}
