package com.sowatch.source.origin;

import com.sowatch.protocol.io.Urls;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A failed read from an origin. Its message has no path or query of a URL. */
public final class OriginException extends IOException {
  private static final long serialVersionUID = 1;

  /** What is wrong with the origin. */
  public enum Fault {
    /** No complete response came, or one with a status that invites another attempt. */
    UNAVAILABLE,
    /** Status 401 or 403, as for an expired signature. */
    DENIED,
    /** Status 404 or 410. */
    MISSING,
    /** It has other content than was published. */
    CHANGED,
    /** It does not answer a range request with that range. */
    NO_RANGES,
    /** It leads to a host or an address that the operator has not named. */
    FORBIDDEN_HOST
  }

  private final Fault fault;
  private final @Nullable Duration retryAfter;

  /** {@code predicate} continues a sentence about the host of {@code url}. */
  public OriginException(Fault fault, URI url, String predicate) {
    this(fault, url, predicate, null);
  }

  OriginException(Fault fault, URI url, String predicate, @Nullable Duration retryAfter) {
    super(Urls.formatOrigin(url) + " " + predicate);
    this.fault = fault;
    this.retryAfter = retryAfter;
  }

  /** Returns the delay that a throttling origin asks for, which may be zero; otherwise null. */
  public @Nullable Duration getRetryAfter() {
    return retryAfter;
  }

  public Fault getFault() {
    return fault;
  }
}
