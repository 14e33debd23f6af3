package com.sowatch.cli.media;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService.Handler;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides which web pages may read from the gateway, by the Host and Origin headers. */
final class OriginPolicy {
  /** Any other name that resolves to loopback may be a web page's own, by DNS rebinding. */
  private static final Pattern HOST_PATTERN =
      Pattern.compile("(?i)(localhost|127\\.0\\.0\\.1|\\[::1])(:[0-9]+)?");

  private static final Pattern ORIGIN_PATTERN =
      Pattern.compile("(\\*|[a-z][a-z0-9+.-]*://[a-z0-9._:\\[\\]-]+)/?");
  private static final Pattern DEFAULT_PORT_PATTERN =
      Pattern.compile("(http:.*):80|(https:.*):443");

  private final List<String> allowedOrigins;

  /** Each of {@code allowedOrigins} is {@code SCHEME://HOST[:PORT]}, or {@code *} for any. */
  OriginPolicy(List<String> allowedOrigins) {
    this.allowedOrigins = allowedOrigins.stream().map(OriginPolicy::normalizeOrigin).toList();
  }

  Handler wrapHandler(Handler handler) {
    return call -> {
      if (admitCall(call)) {
        call.setResponseHeader(
            "Access-Control-Expose-Headers", "Accept-Ranges, Content-Range, Date, ETag");
      }
      handler.handleCall(call);
    };
  }

  void answerPreflight(HttpCall call) throws IOException {
    if (admitCall(call)) {
      String headerNames = call.findRequestHeader("Access-Control-Request-Headers");
      if (headerNames != null) {
        call.setResponseHeader("Access-Control-Allow-Headers", headerNames);
      }
      call.setResponseHeader("Access-Control-Allow-Methods", "GET, HEAD");
      call.setResponseHeader("Access-Control-Allow-Private-Network", "true");
      call.setResponseHeader("Access-Control-Max-Age", "600");
    } else if (call.findRequestHeader("Origin") != null) {
      throw new HttpError(403, "the origin is not allowed; pass it to --allow-origin");
    }
    call.setResponseHeader("Allow", "GET, HEAD, OPTIONS");
    call.sendHeaders(204, 0);
  }

  /** Checks the host, and returns whether the request is from an allowed origin. */
  private boolean admitCall(HttpCall call) throws HttpError {
    String host = call.findRequestHeader("Host");
    if (host != null && !HOST_PATTERN.matcher(host).matches()) {
      throw new HttpError(421, "the Host header is not localhost, 127.0.0.1 or [::1]");
    }
    call.setResponseHeader("Vary", "Origin");
    String origin = call.findRequestHeader("Origin");
    if (origin == null || !(allowedOrigins.contains(origin) || allowedOrigins.contains("*"))) {
      return false;
    }
    call.setResponseHeader("Access-Control-Allow-Origin", origin);
    // Players set withCredentials for their key servers. The gateway reads no cookie.
    call.setResponseHeader("Access-Control-Allow-Credentials", "true");
    return true;
  }

  /** Returns the form that browsers send. */
  private static String normalizeOrigin(String text) {
    Matcher origin = ORIGIN_PATTERN.matcher(text.toLowerCase(Locale.ROOT));
    if (!origin.matches()) {
      throw new IllegalArgumentException(
          "--allow-origin is '" + text + "'; expected SCHEME://HOST[:PORT] or *");
    }
    Matcher defaultPort = DEFAULT_PORT_PATTERN.matcher(origin.group(1));
    return defaultPort.matches() ? defaultPort.replaceFirst("$1$2") : origin.group(1);
  }
}
