package com.sowatch.tracker.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.protocol.io.Urls;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The instruction to follow an upstream ALTO server.
 *
 * @param id distinguishes this subscription from earlier ones, whose tags it must not resume from
 * @param pollIntervalSeconds applies if the server has no update stream
 * @param credential a bearer token, sent only to the origin of {@code directoryUrl}
 * @param login for Digest or Basic authentication, likewise
 * @param trustedCertificates PEM certificates to trust instead of the JDK's
 */
public record Subscription(
    String id,
    URI directoryUrl,
    int pollIntervalSeconds,
    @Nullable String credential,
    @Nullable Login login,
    @Nullable String trustedCertificates,
    @Nullable ClientCertificate clientCertificate) {
  /** A user of the server. */
  public record Login(String username, String password) {
    public Login {
      checkArgument(
          username != null && username.matches("[^:\\p{Cc}]+"),
          "username must be one line without a colon");
      checkArgument(password != null && password.matches("\\P{Cc}+"), "password must be one line");
    }
  }

  /** PEM text for TLS client authentication. */
  public record ClientCertificate(String certificates, String key) {
    public ClientCertificate {
      checkArgument(certificates != null && key != null, "certificates and key are required");
    }
  }

  public Subscription(
      String id,
      URI directoryUrl,
      int pollIntervalSeconds,
      @Nullable String credential,
      @Nullable String trustedCertificates) {
    this(id, directoryUrl, pollIntervalSeconds, credential, null, trustedCertificates, null);
  }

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
    checkArgument(credential == null || login == null, "credential excludes login");
    checkArgument(
        clientCertificate == null || directoryUrl.getScheme().equals("https"),
        "client_certificate needs an https directory_url");
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return Urls.formatOrigin(directoryUrl);
  }
}
