package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.server.origin.OriginReader.Sample;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a player expects of a file. Origins send sign-in pages and errors with status 200 or 206,
 * and label media with any {@code Content-Type}, so only a file's first bytes reveal an error body.
 */
enum FileKind {
  /** Binary, which includes encrypted data, or subtitles. */
  MEDIA,
  /** The raw key of an encrypted segment. */
  KEY,
  /** Any format but HTML, such as session data. */
  AUXILIARY;

  private static final int MAX_PLAIN_ERROR_BYTES = 64 << 10;

  /** Shorter random data may lack control characters, but is hardly ever also valid UTF-8. */
  private static final int MIN_LEGACY_TEXT_LENGTH = 256;

  private static final Pattern CONTROL_PATTERN = Pattern.compile("[\\x00-\\x08\\x0E-\\x1F]");
  private static final Pattern HTML_PATTERN =
      Pattern.compile("(?is)(?=<).*<(?:!DOCTYPE html|html|head|body)[\\s>]");
  private static final Pattern ROOT_ELEMENT_PATTERN =
      Pattern.compile("(?s)(?:<\\?.*?\\?>|<!--.*?-->|<!DOCTYPE[^>]*>|\\s)*+<(?:\\w+:)?(\\w+)");
  private static final Pattern JSON_PATTERN = Pattern.compile("(?:\\[\\s*)?\\{\\s*[\"}]");

  /** The start of WebVTT, SubStation Alpha, SCC or Y4M; or a cue of WebVTT or SubRip. */
  private static final Pattern TEXT_MEDIA_PATTERN =
      Pattern.compile(
          "^(?:WEBVTT|\\[Script Info]|Scenarist_SCC|YUV4MPEG2)|\\d\\d[.,]\\d{3}\\s+-->\\s+\\d");

  /** A key that was typed or printed. Some players ignore what follows its 16 bytes. */
  private static final Pattern TEXT_KEY_PATTERN = Pattern.compile(".{16}|.{32}|\\S{16,}");

  /** Returns what the file is instead of one of this kind, such as "an HTML page". */
  Optional<String> findMismatch(Sample sample) {
    String text = UTF_8.decode(sample.start().duplicate()).toString();
    if (CONTROL_PATTERN.matcher(text).find()
        || (text.length() < MIN_LEGACY_TEXT_LENGTH && text.contains("\uFFFD"))) {
      return Optional.empty();
    }
    String content = text.replace("\uFEFF", "").strip();
    Matcher root = ROOT_ELEMENT_PATTERN.matcher(content);
    if (root.lookingAt() && root.group(1).matches("(?i)tt|sami|svg") && this != KEY) {
      return Optional.empty();
    }
    if (HTML_PATTERN.matcher(content).lookingAt()) {
      return Optional.of("an HTML page");
    }
    if (this == AUXILIARY || content.isEmpty() || TEXT_MEDIA_PATTERN.matcher(content).find()) {
      return Optional.empty();
    }
    if (JSON_PATTERN.matcher(content).lookingAt()) {
      return Optional.of("a JSON document");
    }
    if (root.lookingAt() && content.contains(">") && sample.byteCount() != 16) {
      return Optional.of("an XML document");
    }
    // Subtitles in XML may begin with a comment that is longer than the sample.
    boolean isExpected =
        this == KEY
            ? sample.byteCount() == 16 || TEXT_KEY_PATTERN.matcher(content).matches()
            : content.startsWith("<?xml") || sample.byteCount() > MAX_PLAIN_ERROR_BYTES;
    return isExpected ? Optional.empty() : Optional.of("text");
  }
}
