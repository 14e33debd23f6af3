package com.sowatch.server.media;

import com.google.common.primitives.Doubles;
import io.lindstrom.m3u8.model.MasterPlaylist;
import io.lindstrom.m3u8.model.MediaPlaylist;
import io.lindstrom.m3u8.parser.MasterPlaylistParser;
import io.lindstrom.m3u8.parser.MediaPlaylistParser;
import io.lindstrom.m3u8.parser.ParsingMode;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses playlists with m3u8-parser. That library converts every value strictly, and players accept
 * many other forms, so it gets only the values that locate or time a file. Lines must have no
 * comments, variables or surrounding white space.
 */
final class HlsParser {
  private static final Pattern ATTRIBUTE_PATTERN =
      Pattern.compile("([\\w-]+)\\s*=\\s*(\"[^\"]*\"|[^,]*)");

  private HlsParser() {}

  static MasterPlaylist parseMasterPlaylist(List<String> lines) throws IOException {
    return new MasterPlaylistParser(ParsingMode.LENIENT).readPlaylist(filterLines(lines));
  }

  static MediaPlaylist parseMediaPlaylist(List<String> lines) throws IOException {
    return new MediaPlaylistParser(ParsingMode.LENIENT).readPlaylist(filterLines(lines));
  }

  private static String filterLines(List<String> lines) throws IOException {
    var text = new StringJoiner("\n").add("#EXTM3U");
    for (String line : lines) {
      String[] parts = line.split(":", 2);
      String tag = parts[0];
      String value = parts.length > 1 ? parts[1].strip() : "";
      switch (tag) {
        case "#EXT-X-ENDLIST", "#EXT-X-GAP" -> text.add(tag);
        case "#EXT-X-TARGETDURATION" -> text.add(tag + ":1");
        case "#EXTINF" -> text.add(tag + ":" + extractSeconds(value) + ",");
        case "#EXT-X-BYTERANGE" -> text.add(tag + ":" + value.replace(" ", ""));
        case "#EXT-X-MAP", "#EXT-X-MEDIA", "#EXT-X-STREAM-INF", "#EXT-X-I-FRAME-STREAM-INF" ->
            text.add(tag + ":" + filterAttributes(value));
        default -> {
          if (!line.startsWith("#")) {
            text.add(line);
          }
        }
      }
    }
    return text.toString();
  }

  /** A required attribute stays with a fixed value, so that the library reports a missing one. */
  private static String filterAttributes(String attributes) {
    var text = new StringJoiner(",");
    for (Matcher match = ATTRIBUTE_PATTERN.matcher(attributes); match.find(); ) {
      String name = match.group(1);
      switch (name) {
        case "URI" -> text.add(name + "=" + match.group(2));
        case "BYTERANGE" -> text.add(name + "=" + match.group(2).replace(" ", ""));
        case "BANDWIDTH", "GROUP-ID", "NAME" -> text.add(name + "=1");
        case "TYPE" -> text.add(name + "=AUDIO");
        default -> {}
      }
    }
    return text.toString();
  }

  private static String extractSeconds(String value) throws IOException {
    String seconds = value.split("[,\\s]", 2)[0];
    if (Doubles.tryParse(seconds) == null) {
      throw new IOException(
          "#EXTINF has " + PackageDirectory.quoteText(seconds) + "; expected a number of seconds");
    }
    return seconds;
  }
}
