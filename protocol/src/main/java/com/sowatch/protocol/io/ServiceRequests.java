package com.sowatch.protocol.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.channels.UnresolvedAddressException;
import java.security.cert.CertPathBuilderException;
import java.util.Objects;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The checks and error messages that the clients of the admin and account APIs share. */
public final class ServiceRequests {
  /** Marks the response of an account service whose catalogue no tracker has confirmed recently. */
  public static final String STALE_HEADER = "Sowatch-Stale";

  /** Carries the user's JWT to an account service. */
  public static final String LOGIN_HEADER = "Sowatch-Login";

  /** The {@code code} of a 401 that another login token may resolve. */
  public static final String LOGIN_REJECTED_CODE = "login_rejected";

  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|\\[[0:]+:1]");

  private ServiceRequests() {}

  /** Returns false if a credential sent to {@code url} could cross a network unencrypted. */
  public static boolean isConfidential(URI url) {
    String host = url.getHost();
    return host != null
        && ("https".equals(url.getScheme())
            || ("http".equals(url.getScheme()) && LOOPBACK_HOST.matcher(host).matches()));
  }

  /** Throws unless {@link #isConfidential}. */
  public static void checkConfidential(URI url) throws IOException {
    if (!isConfidential(url)) {
      throw new IOException("a credential is sent beyond loopback only over https");
    }
  }

  /** Returns the {@code error} member, any other JSON object (as ALTO sends), or the status. */
  public static String describeResponse(int status, byte[] body) {
    String statusText = "HTTP status " + status;
    try {
      JsonNode document = JsonMapper.shared().readTree(body);
      return document.isEmpty()
          ? statusText
          : document.path("error").asString(new String(body, UTF_8));
    } catch (JacksonException e) {
      return statusText;
    }
  }

  /** Returns whether {@code body} is an error with {@code code}. */
  public static boolean hasErrorCode(byte[] body, String code) {
    try {
      return JsonMapper.shared().readTree(body).path("code").asString("").equals(code);
    } catch (JacksonException e) {
      return false;
    }
  }

  /** Returns whether {@code body} is an error in the APIs' own form, which a proxy's is not. */
  public static boolean isApiError(byte[] body) {
    try {
      JsonNode document = JsonMapper.shared().readTree(body);
      return document.size() == 1 && document.has("error");
    } catch (JacksonException e) {
      return false;
    }
  }

  /** Describes a failure of the JDK's HTTP client, whose own messages are absent or obscure. */
  public static String describeFailure(IOException failure) {
    String description = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ConnectException) {
        description = "cannot connect";
      } else if (cause instanceof UnresolvedAddressException) {
        description = "cannot resolve the host name";
      } else if (cause instanceof CertPathBuilderException) {
        description = "its TLS certificate is not trusted; check the trust file";
      }
    }
    return Urls.redactUrls(description);
  }
}
