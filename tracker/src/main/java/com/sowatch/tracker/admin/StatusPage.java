package com.sowatch.tracker.admin;

import static java.util.Objects.requireNonNull;

import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import java.io.InputStream;

/** The static files of the status page. Its data comes from routes that need a credential. */
final class StatusPage {
  /** Even a name that reached the page as markup could run no script and load nothing. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " form-action 'none'; frame-ancestors 'none'";

  private StatusPage() {}

  static void addRoutes(HttpService http) {
    addFile(http, "/", "status.html", "text/html");
    addFile(http, "/status.js", "status.js", "text/javascript");
    addFile(http, "/status.css", "status.css", "text/css");
  }

  private static void addFile(HttpService http, String path, String resource, String type) {
    http.addRoute(
        "GET",
        path,
        Access.PUBLIC,
        call -> {
          call.setResponseHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
          try (InputStream input = requireNonNull(StatusPage.class.getResourceAsStream(resource))) {
            call.sendBytes(200, type + "; charset=utf-8", input.readAllBytes());
          }
        });
  }
}
