package com.sowatch.http;

import java.io.IOException;
import java.util.List;

/** Lets pages of other origins call a service. No response allows cookies. */
record CorsPolicy(List<String> origins) {
  private static final String ANY_ORIGIN = "*";

  /** Adds the headers, and returns whether the call was a preflight, which is then answered. */
  boolean handleCall(HttpCall call) throws IOException {
    String origin = origins.contains(ANY_ORIGIN) ? ANY_ORIGIN : call.findRequestHeader("Origin");
    if (!ANY_ORIGIN.equals(origin)) {
      call.setResponseHeader("Vary", "Origin");
    }
    if (origin == null || !origins.contains(origin)) {
      return false;
    }
    call.setResponseHeader("Access-Control-Allow-Origin", origin);
    if (!call.getMethod().equals("OPTIONS")) {
      call.setResponseHeader("Access-Control-Expose-Headers", "*");
      return false;
    }
    // The wildcard does not cover Authorization. Chromium caches a preflight for 2 hours at most.
    call.setResponseHeader("Access-Control-Allow-Headers", "Authorization, *");
    call.setResponseHeader("Access-Control-Max-Age", "7200");
    call.sendHeaders(204, 0);
    return true;
  }
}
