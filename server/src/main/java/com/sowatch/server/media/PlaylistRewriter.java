package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sowatch.protocol.content.TitleOrigins;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Edits the references in an origin's playlists, and keeps every other byte.
 *
 * <p>An absolute reference into the title must become relative, or the player would go to the
 * origin itself. Its relative form depends on the base against which it is resolved, which only the
 * playlist's reader knows. So a placeholder stands for its prefix until the reader has resolved it.
 * The URLs of keys and other services stay.
 */
final class PlaylistRewriter {
  private static final String HLS_CONTEXT =
      "^[ \\t]*|^["
          + " \\t]*#EXT-X-(?:MAP|MEDIA|PART|I-FRAME-STREAM-INF|IMAGE-STREAM-INF):(?:.*,)?URI=\"";
  private static final String DASH_ATTRIBUTE = "\\s(?:media|initialization|index|sourceURL)=";
  private static final String DASH_CONTEXT =
      "<(?:\\w+:)?BaseURL[^<>]*>\\s*|" + DASH_ATTRIBUTE + "[\"']";
  private static final Pattern HLS_REFERENCE_PATTERN =
      Pattern.compile(
          "(?<![^\\r\\n])(?![ \\t]*#)[^\\r\\n]+|(?<=URI=\"|X-ASSET-LIST=\")[^\"\\r\\n]*");
  private static final Pattern DASH_REFERENCE_PATTERN =
      Pattern.compile(
          "(?<=%1$s\")[^\"]*|(?<=%1$s')[^']*|(?<=>)(?<=BaseURL[^<>]{0,500}>)[^<]*"
              .formatted(DASH_ATTRIBUTE));

  /** A reference as the origin wrote it, and its part below the title's directory. */
  record AbsoluteReference(String text, String relativePart) {}

  private final String placeholderStart = UUID.randomUUID() + "_";
  private final Pattern placeholderPattern = Pattern.compile(placeholderStart + "([0-9]+)_");

  /** The text that each placeholder replaces. */
  private final List<String> prefixes = new ArrayList<>();

  private final Map<Integer, String> relativePrefixesByIndex = new HashMap<>();

  /** Replaces each prefix that has the host and the directory of any of {@code entryUrls}. */
  byte[] insertPlaceholders(byte[] playlist, String path, List<URI> entryUrls) {
    Pattern pattern =
        Pattern.compile(
            "(?m)(%s)((?:(?:https?:)?//(?i:%s))?(?:%s))(?!/)"
                .formatted(
                    isMpd(path) ? DASH_CONTEXT : HLS_CONTEXT,
                    joinAlternatives(entryUrls, URI::getRawAuthority),
                    joinAlternatives(entryUrls, TitleOrigins::getDirectoryPath)));
    return replaceMatches(
        playlist,
        pattern,
        match -> {
          prefixes.add(match.group(2));
          return match.group(1) + placeholderStart + (prefixes.size() - 1) + "_";
        });
  }

  boolean hasPlaceholder(String reference) {
    return reference.startsWith(placeholderStart);
  }

  /** Records that the reference with a placeholder is resolved against {@code basePath}. */
  AbsoluteReference resolvePlaceholder(String basePath, String reference) throws IOException {
    MatchResult match = placeholderPattern.matcher(reference).results().findFirst().orElseThrow();
    int index = Integer.parseInt(match.group(1));
    String prefix = formatRelativePrefix(basePath);
    if (!relativePrefixesByIndex.computeIfAbsent(index, _ -> prefix).equals(prefix)) {
      throw new IOException(
          "an absolute reference applies below base URLs of different depths, so it has no relative"
              + " form; move it into each Representation, or make it relative");
    }
    String relativePart = reference.substring(match.end());
    return new AbsoluteReference(prefixes.get(index) + relativePart, "./" + relativePart);
  }

  /** Call once every playlist has been read. */
  byte[] replacePlaceholders(byte[] playlist, String path) throws IOException {
    byte[] result =
        replaceMatches(
            playlist,
            placeholderPattern,
            match ->
                relativePrefixesByIndex.getOrDefault(
                    Integer.valueOf(match.group(1)), formatRelativePrefix(path)));
    return isMpd(path) && !Arrays.equals(result, playlist)
        ? BaseUrlMerger.mergeBaseUrls(result)
        : result;
  }

  /** Removes the query of each reference to a file of the title, which viewers ignore. */
  static byte[] removeQueries(byte[] playlist, String path) {
    Pattern pattern = isMpd(path) ? DASH_REFERENCE_PATTERN : HLS_REFERENCE_PATTERN;
    return replaceMatches(
        playlist,
        pattern,
        match -> {
          String reference = match.group();
          // A variable at the start may stand for the URL of a service.
          return PackageDirectory.isRemote(reference) || reference.startsWith("{$")
              ? reference
              : reference.replaceFirst("(?s)\\?.*", "");
        });
  }

  private static boolean isMpd(String path) {
    return PackageReader.hasExtension(path, ".mpd");
  }

  private static String formatRelativePrefix(String basePath) {
    int depth = (int) basePath.chars().filter(character -> character == '/').count();
    return depth == 0 ? "./" : "../".repeat(depth);
  }

  private static String joinAlternatives(List<URI> urls, Function<URI, String> part) {
    return urls.stream().map(part).map(Pattern::quote).collect(Collectors.joining("|"));
  }

  private static byte[] replaceMatches(
      byte[] playlist, Pattern pattern, Function<MatchResult, String> replacer) {
    // This charset keeps every other byte as it is.
    return pattern
        .matcher(new String(playlist, ISO_8859_1))
        .replaceAll(match -> Matcher.quoteReplacement(replacer.apply(match)))
        .getBytes(ISO_8859_1);
  }
}
