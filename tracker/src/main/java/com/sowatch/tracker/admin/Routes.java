package com.sowatch.tracker.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.WriteGuard;
import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;

/** Helpers of the route classes. */
final class Routes {
  private Routes() {}

  /** Adds a route that answers with JSON, or with 503 while a group that it needs is down. */
  static void addJsonRoute(
      HttpService http, String method, String pattern, Access access, JsonHandler handler) {
    addRoute(http, method, pattern, access, call -> call.sendJson(handler.computeBody(call)));
  }

  /** Like {@link #addJsonRoute}, for a handler that sends the response itself. */
  static void addRoute(
      HttpService http, String method, String pattern, Access access, HttpService.Handler handler) {
    http.addRoute(
        method,
        pattern,
        access,
        reportUnavailability(call -> {
          // A health check may close its half of the connection.
          if (access != Access.PUBLIC) {
            call.checkClientConnected();
          }
          handler.handleCall(call);
        }));
  }

  /**
   * Admits a server whose credential is rejected, by an access pass for viewer 0 and title 0. Only
   * a current tracker answers it.
   */
  static void checkFallbackCall(HttpCall call, KeyRing keyRing, ControlStore store)
      throws HttpError {
    String pass = Objects.requireNonNullElse(call.findBearerCredential(), "");
    try {
      if (keyRing.deriveAccessKeys().verifyPass(pass, 0, Instant.now()).viewerId() != 0) {
        throw new HttpError(403, "the access pass is not for viewer 0");
      }
    } catch (RejectedException e) {
      call.setResponseHeader("WWW-Authenticate", "Bearer");
      throw new HttpError(401, String.valueOf(e.getMessage()));
    }
    if (!store.isFollowingLeader()) {
      throw new HttpError(503, "this tracker does not follow the control leader");
    }
  }

  /** Adds a route that answers only from a confirmed copy, unless {@code allow_stale} is set. */
  static void addReadRoute(
      HttpService http, String pattern, Access access, ControlStore store, JsonHandler handler) {
    addJsonRoute(
        http,
        "GET",
        pattern,
        access,
        call -> {
          if (!parseFlag(call, "allow_stale")) {
            store.confirmCopy();
            call.checkClientConnected();
          } else if (store.getValue(ControlPlane.LAYOUT_KEY) == null) {
            throw new HttpError(503, ControlPlane.UNINITIALIZED_PROBLEM);
          }
          return handler.computeBody(call);
        });
  }

  /** Like {@link #addJsonRoute}, for an operator's write to the control table. */
  static void addWriteRoute(
      HttpService http, String method, String pattern, ControlStore store, WriteHandler handler) {
    addJsonRoute(
        http,
        method,
        pattern,
        Access.OPERATOR,
        call -> handler.computeBody(call, WriteGuard.fromCall(call, store)));
  }

  static HttpService.Handler reportUnavailability(HttpService.Handler handler) {
    return call -> {
      try {
        handler.handleCall(call);
      } catch (ReplicationException e) {
        throw new HttpError(503, String.valueOf(e.getMessage()));
      }
    };
  }

  /** Parses a query parameter that is false by default. */
  static boolean parseFlag(HttpCall call, String name) {
    String text = Objects.requireNonNullElse(call.getQueryParameter(name), "false");
    checkArgument(text.matches("true|false"), "%s is \"%s\"; expected true or false", name, text);
    return text.equals("true");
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
  interface WriteHandler {
    Object computeBody(HttpCall call, WriteGuard guard) throws IOException, InterruptedException;
  }

  @FunctionalInterface
  interface JsonHandler {
    Object computeBody(HttpCall call) throws IOException, InterruptedException;
  }
}
