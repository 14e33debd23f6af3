package com.sowatch.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.http.HttpService.CredentialVerifier;
import com.sowatch.http.HttpService.Handler;
import com.sowatch.protocol.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a call's handler, checks its credential, and turns exceptions into error responses. */
final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final String REST_SUFFIX = "...}";

  private final CredentialVerifier verifier;
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final RetryPacer pacer = new RetryPacer(System::nanoTime);
  volatile Handler precondition = _ -> {};
  volatile @Nullable CorsPolicy corsPolicy;

  private record Route(String method, List<String> pattern, Access access, Handler handler) {
    @Nullable Map<String, String> matchPath(List<String> segments) {
      boolean hasRest = pattern.getLast().endsWith(REST_SUFFIX);
      if (hasRest ? segments.size() < pattern.size() : segments.size() != pattern.size()) {
        return null;
      }
      Map<String, String> parameters = new HashMap<>();
      for (int i = 0; i < pattern.size(); i++) {
        String expected = pattern.get(i);
        if (expected.endsWith(REST_SUFFIX)) {
          parameters.put(
              expected.substring(1, expected.length() - REST_SUFFIX.length()),
              decodePath(String.join("/", segments.subList(i, segments.size()))));
        } else if (expected.startsWith("{") && !segments.get(i).isEmpty()) {
          parameters.put(expected.substring(1, expected.length() - 1), decodePath(segments.get(i)));
        } else if (!expected.equals(segments.get(i))) {
          return null;
        }
      }
      return parameters;
    }
  }

  Router(CredentialVerifier verifier) {
    this.verifier = verifier;
  }

  void addRoute(String method, String pattern, Access access, Handler handler) {
    routes.add(new Route(method, splitPath(pattern), access, handler));
  }

  Map<String, Access> listRoutes() {
    return routes.stream()
        .collect(
            Collectors.toMap(
                route -> route.method + " " + String.join("/", route.pattern), Route::access));
  }

  /** Runs on the call's own thread. */
  void answerCall(HttpCall call) {
    boolean isComplete = false;
    try {
      sendResponse(call);
      call.finishResponse();
      isComplete = true;
    } catch (IOException e) {
      LOG.debug("The response to {} is incomplete", call.getRemoteAddress(), e);
    } catch (StackOverflowError e) {
      // Input can cause this one, so it must not end the process.
      LOG.error("A {} request failed: {}", call.getMethod(), e.toString());
    } finally {
      if (!isComplete) {
        // Without the final chunk, the client cannot mistake a part for the whole.
        call.closeConnection();
      }
    }
  }

  private void sendResponse(HttpCall call) throws IOException {
    call.setResponseHeader("X-Content-Type-Options", "nosniff");
    CorsPolicy cors = corsPolicy;
    if (cors != null && cors.handleCall(call)) {
      return;
    }
    try {
      dispatchCall(call);
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (call.isResponseStarted()) {
        throw new IOException("the handler failed after the headers", e);
      }
      if (HttpError.findStatus(e) == 500 && e instanceof RuntimeException) {
        LOG.error("A {} request failed", call.getMethod(), e);
      }
      call.sendError(call.isFollowerPoll() ? pacer.paceFailure(e) : e);
    }
  }

  private void dispatchCall(HttpCall call) throws IOException, InterruptedException {
    List<String> segments = splitPath(call.parseRawPath());
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = route.matchPath(segments);
      if (parameters == null) {
        continue;
      }
      if (route.method.equals(call.getMethod())) {
        checkAccess(call, route.access);
        // Whole fleets send these, and repeat them after a failure.
        if (route.method.equals("POST") && route.access != Access.OPERATOR) {
          call.markAsPoll(route.access != Access.PUBLIC);
        }
        if (route.access != Access.PUBLIC) {
          precondition.handleCall(call);
        }
        call.setPathParameters(parameters);
        try {
          route.handler.handleCall(call);
        } catch (UncheckedIOException e) {
          if (e.getCause() instanceof HttpError error) {
            throw error;
          }
          throw e;
        }
        return;
      }
      allowedMethods.add(route.method);
    }
    if (allowedMethods.isEmpty()) {
      throw new HttpError(404, HttpError.NO_ROUTE);
    }
    call.setResponseHeader("Allow", String.join(", ", allowedMethods));
    throw new HttpError(405, "expected one of the methods " + allowedMethods);
  }

  void checkAccess(HttpCall call, Access access) throws HttpError {
    if (access == Access.PUBLIC) {
      return;
    }
    Role role = verifier.authenticateCall(call);
    if (!access.allowsRole(role)) {
      throw new HttpError(403, "the credential has the role " + role + "; expected " + access);
    }
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }

  private static String decodePath(String encoded) {
    return URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
  }
}
