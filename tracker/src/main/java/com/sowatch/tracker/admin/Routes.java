package com.sowatch.tracker.admin;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Arguments;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.control.Catalogue;
import java.io.IOException;
import java.util.Locale;

/** Helpers of the route classes. */
final class Routes {
  private Routes() {}

  /** Adds a route that answers with JSON, or with 503 while a group that it needs is down. */
  static void addJsonRoute(
      HttpService http, String method, String pattern, Access access, JsonHandler handler) {
    http.addRoute(
        method,
        pattern,
        access,
        call -> {
          try {
            call.sendJson(handler.computeBody(call));
          } catch (ReplicationException e) {
            throw new HttpError(503, String.valueOf(e.getMessage()));
          }
        });
  }

  /** Parses the parameter {@code name} as a whole number from {@code min} to {@code max}. */
  static long parseNumber(String name, String text, long min, long max) {
    try {
      long value = Long.parseLong(text);
      Arguments.checkRange(name, value, min, max);
      return value;
    } catch (NumberFormatException _) {
      throw new IllegalArgumentException(name + " is \"" + text + "\"; expected a whole number");
    }
  }

  static CatalogueEntry requireTitle(Catalogue catalogue, HttpCall call)
      throws HttpError, InterruptedException {
    String name = call.getPathParameter("name");
    CatalogueEntry entry = catalogue.findTitle(name);
    if (entry == null) {
      throw describeUnknownTitle(name);
    }
    return entry;
  }

  static HttpError describeUnknownTitle(String name) {
    return new HttpError(404, "title \"" + name + "\" is not in the catalogue");
  }

  static String toLowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  @FunctionalInterface
  interface JsonHandler {
    Object computeBody(HttpCall call) throws IOException, InterruptedException;
  }
}
