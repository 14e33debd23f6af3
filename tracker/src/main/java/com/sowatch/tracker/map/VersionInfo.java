package com.sowatch.tracker.map;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.sowatch.protocol.io.Urls;
import org.jspecify.annotations.Nullable;

/**
 * The identity and origin of a version. Several candidates may be proposed for one {@code version};
 * the random {@code id} tells which of them was committed. {@code requestId} makes a retried
 * request idempotent.
 */
public record VersionInfo(
    long version,
    @JsonFormat(shape = JsonFormat.Shape.STRING) long id,
    @JsonFormat(shape = JsonFormat.Shape.STRING) long parentId,
    @JsonFormat(shape = JsonFormat.Shape.STRING) long requestId,
    long timeMs,
    String description) {
  static final VersionInfo EMPTY = new VersionInfo(0, 0, 0, 0, 0, "no map");

  public VersionInfo {
    // Earlier releases stored a followed server's whole URL, which may have a token.
    description = description.startsWith("follow ") ? Urls.redactUrls(description) : description;
  }

  /** Returns "version-id", which is the value in the control table and the cost map's tag. */
  String formatTag() {
    return version + "-" + Long.toHexString(id);
  }

  /** A null tag is that of the version before any map. */
  static long parseVersion(@Nullable String tag) {
    return tag == null ? 0 : Long.parseLong(tag.substring(0, tag.indexOf('-')));
  }
}
