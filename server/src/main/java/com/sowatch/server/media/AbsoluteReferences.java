package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.URI;
import java.util.regex.Pattern;

/**
 * Makes a playlist's absolute references into the published directory relative, or the player would
 * go to the origin itself. The URLs of keys and other services stay.
 */
final class AbsoluteReferences {
  private static final String HLS_CONTEXT =
      "^[ \\t]*|^#EXT-X-(?:MAP|MEDIA|PART|I-FRAME-STREAM-INF|IMAGE-STREAM-INF):(?:.*,)?URI=\"";
  private static final String DASH_CONTEXT =
      "<(?:\\w+:)?BaseURL[^<>]*>\\s*|\\s(?:media|initialization|index|sourceURL)=[\"']";

  private AbsoluteReferences() {}

  /** {@code path} is that of {@code playlist} in the directory of {@code entryUrl}. */
  static byte[] makeRelative(byte[] playlist, String path, URI entryUrl) {
    String directory =
        entryUrl.getRawPath().substring(0, entryUrl.getRawPath().lastIndexOf('/') + 1);
    Pattern pattern =
        Pattern.compile(
            "(?m)(%s)(?:(?:https?:)?//(?i:%s))?%s(?!/)"
                .formatted(
                    PackageReader.hasExtension(path, ".mpd") ? DASH_CONTEXT : HLS_CONTEXT,
                    Pattern.quote(entryUrl.getRawAuthority()),
                    Pattern.quote(directory)));
    int depth = (int) path.chars().filter(character -> character == '/').count();
    // This charset keeps every other byte as it is.
    return pattern
        .matcher(new String(playlist, ISO_8859_1))
        .replaceAll("$1" + (depth == 0 ? "./" : "../".repeat(depth)))
        .getBytes(ISO_8859_1);
  }
}
