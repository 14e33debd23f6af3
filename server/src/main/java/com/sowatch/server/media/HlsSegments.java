package com.sowatch.server.media;

import com.sowatch.server.media.TitleBuilder.Rendition;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the segments of a media playlist. It interprets only the tags that locate or time them,
 * since players accept many forms of the others that RFC 8216 lacks.
 */
final class HlsSegments {
  private static final Pattern RANGE_PATTERN =
      Pattern.compile("\\s*([0-9]{1,18})\\s*(?:@\\s*([0-9]{1,18}))?");
  private static final Pattern MAP_RANGE_PATTERN =
      Pattern.compile("[:,]\\s*BYTERANGE\\s*=\\s*\"?([^\",]*)");

  /** {@code end} is 0 for the end of the file. */
  private record Range(long start, long end) {
    static final Range WHOLE_FILE = new Range(0, 0);
  }

  private HlsSegments() {}

  /** {@code lines} have no comments, variables or surrounding white space. */
  static void addSegments(PackageFiles files, Rendition rendition, String path, List<String> lines)
      throws IOException {
    String durationLine = null;
    String mapLine = null;
    Range range = Range.WHOLE_FILE;
    long previousEnd = 0;
    boolean isGap = false;
    for (String line : lines) {
      if (line.startsWith("#EXTINF:")) {
        durationLine = line;
      } else if (line.startsWith("#EXT-X-MAP:")) {
        mapLine = line;
      } else if (line.startsWith("#EXT-X-BYTERANGE:")) {
        range = parseRange(line.substring(line.indexOf(':') + 1), previousEnd);
      } else if (line.equals("#EXT-X-GAP")) {
        isGap = true;
      } else if (!line.startsWith("#")) {
        if (mapLine != null) {
          addMap(files, rendition, path, mapLine);
        }
        String segmentPath = files.resolveReference(path, line);
        if (durationLine == null) {
          throw new IOException(PackageDirectory.quoteText(segmentPath) + " has no #EXTINF");
        }
        if (!isGap) {
          rendition.addSegment(segmentPath, range.start, range.end, parseSeconds(durationLine));
        }
        previousEnd = range.end;
        durationLine = null;
        mapLine = null;
        range = Range.WHOLE_FILE;
        isGap = false;
      }
    }
  }

  private static void addMap(PackageFiles files, Rendition rendition, String path, String line)
      throws IOException {
    List<String> uris = HlsReader.listAttributeUris(line);
    if (uris.isEmpty()) {
      throw new IOException("#EXT-X-MAP has no URI that names a file");
    }
    Matcher range = MAP_RANGE_PATTERN.matcher(line);
    rendition.addHead(
        files.resolveReference(path, uris.getFirst()),
        range.find() ? parseRange(range.group(1), 0).end : 0);
  }

  private static double parseSeconds(String line) throws IOException {
    String text = line.substring(line.indexOf(':') + 1).strip().split("[,\\s]", 2)[0];
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw new IOException(
          "#EXTINF has " + PackageDirectory.quoteText(text) + "; expected a number of seconds", e);
    }
  }

  private static Range parseRange(String text, long defaultStart) throws IOException {
    Matcher range = RANGE_PATTERN.matcher(text);
    if (!range.matches()) {
      throw new IOException(
          "BYTERANGE has " + PackageDirectory.quoteText(text) + "; expected LENGTH[@OFFSET]");
    }
    long start = range.group(2) == null ? defaultStart : Long.parseLong(range.group(2));
    return new Range(start, start + Long.parseLong(range.group(1)));
  }
}
