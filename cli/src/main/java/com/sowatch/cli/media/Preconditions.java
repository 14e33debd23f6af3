package com.sowatch.cli.media;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Conditional requests by RFC 9110 section 13, for a resource with a strong entity tag. It has no
 * modification date, so {@code If-Modified-Since} and {@code If-Unmodified-Since} are ignored.
 */
final class Preconditions {
  private static final Pattern TAG_PATTERN = Pattern.compile("(W/)?(\"[^\"]*\")");

  private Preconditions() {}

  /** Returns whether to answer 304; throws 412 if {@code If-Match} fails. */
  static boolean isUnmodified(HttpCall call, String entityTag) throws HttpError {
    String ifMatch = call.findRequestHeader("If-Match");
    if (ifMatch != null && !matchesTag(ifMatch, entityTag, false)) {
      throw new HttpError(412, "If-Match does not have the file's entity tag");
    }
    String ifNoneMatch = call.findRequestHeader("If-None-Match");
    return ifNoneMatch != null && matchesTag(ifNoneMatch, entityTag, true);
  }

  /** Returns the {@code Range} header of a {@code GET} whose {@code If-Range}, if any, holds. */
  static @Nullable String findApplicableRange(HttpCall call, String entityTag) {
    String ifRange = call.findRequestHeader("If-Range");
    return call.getMethod().equals("GET") && (ifRange == null || ifRange.equals(entityTag))
        ? call.findRequestHeader("Range")
        : null;
  }

  private static boolean matchesTag(String header, String entityTag, boolean allowsWeakTag) {
    return header.equals("*")
        || TAG_PATTERN
            .matcher(header)
            .results()
            .anyMatch(
                tag -> tag.group(2).equals(entityTag) && (allowsWeakTag || tag.group(1) == null));
  }
}
