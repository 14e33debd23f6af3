package com.sowatch.source.http;

import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The part of a resource that a request selects, by RFC 9110 section 14.
 *
 * @param status 200 for the whole resource, 206 for a range, or 416 if it is unsatisfiable
 */
public record ByteRange(int status, long offset, long length, long resourceLength) {
  private static final Pattern RANGE_PATTERN =
      Pattern.compile("bytes=([0-9]*)-([0-9]*)", Pattern.CASE_INSENSITIVE);

  /** Anything but one well-formed byte range selects the whole resource, as the RFC allows. */
  public static ByteRange parseHeader(@Nullable String header, long resourceLength) {
    ByteRange whole = new ByteRange(200, 0, resourceLength, resourceLength);
    Matcher matcher = RANGE_PATTERN.matcher(header == null ? "" : header.strip());
    if (!matcher.matches() || (matcher.group(1).isEmpty() && matcher.group(2).isEmpty())) {
      return whole;
    }
    long first;
    long last = matcher.group(2).isEmpty() ? Long.MAX_VALUE : parsePosition(matcher.group(2));
    if (matcher.group(1).isEmpty()) {
      first = Math.max(0, resourceLength - last);
      last = Long.MAX_VALUE;
    } else {
      first = parsePosition(matcher.group(1));
    }
    if (last < first) {
      return whole;
    }
    return first >= resourceLength
        ? new ByteRange(416, 0, 0, resourceLength)
        : new ByteRange(206, first, Math.min(last, resourceLength - 1) - first + 1, resourceLength);
  }

  public boolean isSatisfiable() {
    return status != 416;
  }

  /** Passes the range-related response headers to {@code setHeader}. */
  public void writeHeaders(BiConsumer<String, String> setHeader) {
    setHeader.accept("Accept-Ranges", "bytes");
    setHeader.accept("Content-Length", Long.toString(length));
    if (status != 200) {
      String range = isSatisfiable() ? offset + "-" + (offset + length - 1) : "*";
      setHeader.accept("Content-Range", "bytes " + range + "/" + resourceLength);
    }
  }

  private static long parsePosition(String digits) {
    try {
      return Long.parseLong(digits);
    } catch (NumberFormatException overflow) {
      return Long.MAX_VALUE;
    }
  }
}
