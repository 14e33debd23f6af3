package com.sowatch.server.account;

import com.sowatch.configuration.Default;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.io.Urls;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the account service tells browsers, and which pages may call it.
 *
 * @param gatewayUrls the web gateways. Without any, browsers get no peers
 * @param serverUrl the template of every server's URL, with any of {@code {id}}, {@code {address}},
 *     {@code {label}} and {@code {port}}; null in a cluster without servers
 * @param allowedOrigins the origins of the pages that may read responses, or {@code *} for all
 */
public record WebSettings(
    @Default("[]") List<URI> gatewayUrls, @Nullable String serverUrl, List<String> allowedOrigins) {
  public WebSettings {
    for (URI url : gatewayUrls) {
      if (!url.toString().matches("wss?://[^/]+/.*")) {
        throw new IllegalArgumentException(
            "gatewayUrls has " + url + "; expected wss://HOST:PORT/v1/datagrams");
      }
    }
    if (serverUrl != null
        && !serverUrl
            .replaceAll("\\{(id|address|label|port)}", "1")
            .matches("https?://[^{}?#\\s]+/")) {
      throw new IllegalArgumentException(
          "serverUrl is '"
              + serverUrl
              + "'; expected a URL that ends with a slash, whose"
              + " placeholders are {id}, {address}, {label} or {port}");
    }
    // A browser's Origin header omits a default port.
    allowedOrigins = allowedOrigins.stream().map(Urls::removeDefaultPort).toList();
    for (String origin : allowedOrigins) {
      if (!origin.matches("\\*|[a-z][a-z0-9+.-]*://[a-z0-9.:\\[\\]_-]+")) {
        throw new IllegalArgumentException(
            "allowedOrigins has '"
                + origin
                + "'; expected *, or SCHEME://HOST[:PORT] in lower case");
      }
    }
  }

  void addRoutes(HttpService http) {
    http.allowOrigins(allowedOrigins);
    http.addRoute(
        "GET",
        "/v1/web-settings",
        Access.PUBLIC,
        call -> {
          call.setResponseHeader("Cache-Control", "max-age=300");
          call.sendJson(
              Map.of(
                  "gateway_urls",
                  gatewayUrls,
                  "server_url",
                  Objects.requireNonNullElse(serverUrl, "")));
        });
  }
}
