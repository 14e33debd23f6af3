package com.sowatch.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An HTTP error response. A handler throws it, and the admin client rethrows it. */
public final class HttpError extends IOException {
  /** The message of status 404 for a path that the listener does not know. */
  public static final String NO_ROUTE = "no such route";

  static final Duration OVERLOAD_RETRY_DELAY = Duration.ofSeconds(2);

  private static final long serialVersionUID = 1;

  private final int status;
  private final @Nullable Duration retryDelay;
  private final @Nullable String code;

  /** The JSON body of an error response. */
  public record Body(
      String error, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String code) {}

  public HttpError(int status, String message) {
    this(status, message, false);
  }

  /** {@code isRetryable} stands for the header {@code Retry-After: 0}. */
  public HttpError(int status, String message, boolean isRetryable) {
    this(status, message, isRetryable ? Duration.ZERO : null, null);
  }

  private HttpError(
      int status, @Nullable String message, @Nullable Duration retryDelay, @Nullable String code) {
    super(message);
    this.code = code;
    this.status = status;
    this.retryDelay = retryDelay;
  }

  /** Returns the refusal of a request for which there is no capacity now. */
  public static HttpError createOverloadError(String message) {
    return new HttpError(503, message).withRetryDelay(OVERLOAD_RETRY_DELAY);
  }

  /** Returns the {@code Retry-After} of {@code failure} if it is an HTTP error, and else zero. */
  public static Duration findRetryDelay(Exception failure) {
    return failure instanceof HttpError error && error.retryDelay != null
        ? error.retryDelay
        : Duration.ZERO;
  }

  /** Returns the status that a handler's exception is answered with. */
  public static int findStatus(Exception failure) {
    return switch (failure) {
      case HttpError error -> error.getStatus();
      case IllegalArgumentException _ -> 400;
      case InterruptedException _, InterruptedIOException _ -> 503;
      default -> 500;
    };
  }

  /**
   * Returns this error with a {@code code}, by which programs tell it from others of its status.
   */
  public HttpError withCode(String newCode) {
    return new HttpError(status, getMessage(), retryDelay, newCode);
  }

  /** Returns this error with the header {@code Retry-After}, or without it for null. */
  public HttpError withRetryDelay(@Nullable Duration delay) {
    return new HttpError(status, getMessage(), delay, code);
  }

  public @Nullable Duration getRetryDelay() {
    return retryDelay;
  }

  public @Nullable String getCode() {
    return code;
  }

  public int getStatus() {
    return status;
  }

  /** Returns whether the request had no effect, and may be sent again at once. */
  public boolean isRetryable() {
    return Duration.ZERO.equals(retryDelay);
  }
}
