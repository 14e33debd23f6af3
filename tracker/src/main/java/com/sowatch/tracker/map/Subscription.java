package com.sowatch.tracker.map;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The instruction to follow an upstream ALTO server.
 *
 * @param id distinguishes this subscription from earlier ones, whose tags it must not resume from
 * @param pollIntervalSeconds applies if the server has no update stream
 * @param credential a bearer token, sent only to the origin of {@code directoryUrl}
 * @param trustedCertificates PEM certificates to trust instead of the JDK's
 */
public record Subscription(
    String id,
    URI directoryUrl,
    int pollIntervalSeconds,
    @Nullable String credential,
    @Nullable String trustedCertificates) {

  public Subscription {
    checkArgument(id != null && directoryUrl != null, "id and directory_url are required");
    checkArgument(
        directoryUrl.getHost() != null
            && directoryUrl.getUserInfo() == null
            && String.valueOf(directoryUrl.getScheme()).matches("https?"),
        "directory_url must have the form http[s]://HOST[:PORT]/PATH");
    checkArgument(
        pollIntervalSeconds > 0, "poll_interval_seconds must be positive: %s", pollIntervalSeconds);
    checkArgument(
        credential == null || credential.matches("\\p{Graph}+"),
        "credential is not a bearer token");
  }

  /** Omits the credential. */
  @Override
  public String toString() {
    return directoryUrl.toString();
  }
}
