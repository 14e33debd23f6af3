package com.sowatch.cli.media;

import static java.util.Map.entry;

import java.net.URLConnection;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;

/** The content types of a title's files. A name never yields one that a browser would execute. */
final class MediaTypes {
  /** Those that the JDK's table lacks, or gives an obsolete name. */
  private static final Map<String, String> TYPES_BY_EXTENSION =
      Map.ofEntries(
          entry("m3u8", "application/vnd.apple.mpegurl"),
          entry("m3u", "audio/mpegurl"),
          entry("mpd", "application/dash+xml"),
          entry("ts", "video/mp2t"),
          entry("m2ts", "video/mp2t"),
          entry("m4s", "video/iso.segment"),
          entry("m4v", "video/mp4"),
          entry("fmp4", "video/mp4"),
          entry("cmfv", "video/mp4"),
          entry("m4a", "audio/mp4"),
          entry("cmfa", "audio/mp4"),
          entry("cmft", "application/mp4"),
          entry("mkv", "video/matroska"),
          entry("weba", "audio/webm"),
          entry("ac3", "audio/ac3"),
          entry("ec3", "audio/eac3"),
          entry("vtt", "text/vtt"),
          entry("webvtt", "text/vtt"),
          entry("ttml", "application/ttml+xml"),
          entry("json", "application/json"));

  private MediaTypes() {}

  static void writeHeaders(String path, BiConsumer<String, String> setHeader) {
    String extension = path.substring(path.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
    String type = TYPES_BY_EXTENSION.getOrDefault(extension, guessMediaType(path));
    setHeader.accept("Content-Type", type);
    if (type.endsWith("+xml")) {
      // XML can embed XHTML scripts.
      setHeader.accept("Content-Security-Policy", "sandbox");
    }
  }

  private static String guessMediaType(String path) {
    String type = URLConnection.guessContentTypeFromName(path.replace('#', '_'));
    return type != null && type.matches("(video|audio)/.*|image/(jpeg|png|webp)")
        ? type
        : "application/octet-stream";
  }
}
