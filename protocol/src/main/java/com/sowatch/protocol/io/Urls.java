package com.sowatch.protocol.io;

import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Formats URLs for errors, responses and logs. The user info, path, query and fragment of a URL may
 * each contain a token, so only the scheme, host and port are ever quoted.
 */
public final class Urls {
  /**
   * Matches a URL in a message, except for punctuation at its end. Groups 1 and 2 are its origin.
   */
  private static final Pattern URL_PATTERN =
      Pattern.compile(
          "([A-Za-z][A-Za-z0-9+.-]{0,15}://)(?:[^\\s/?#]*@)?([^\\s/?#]*)(?:[/?#](?:\\S*[^\\s'\"),;:.])?)?");

  private static final Pattern UNDERSCORE_AUTHORITY_PATTERN =
      Pattern.compile("(?=.*_)(\\w[\\w.-]*)(?::([0-9]{1,5}))?");

  private static final Pattern WORD_SEPARATOR = Pattern.compile("[^\\p{L}\\p{N}]+");

  private Urls() {}

  /** Returns {@code SCHEME://HOST[:PORT]}, or a placeholder if {@code url} has no host. */
  public static String formatOrigin(URI url) {
    if (url.getScheme() == null || parseHost(url).isEmpty()) {
      return "a URL without a scheme or a valid host";
    }
    int port = parsePort(url);
    return url.getScheme() + "://" + parseHost(url) + (port < 0 ? "" : ":" + port);
  }

  /** Like {@link URI#getHost}, which refuses a name with an underscore. Empty for no host. */
  public static String parseHost(URI url) {
    if (url.getHost() != null) {
      return url.getHost();
    }
    Matcher authority = matchAuthority(url);
    return authority.matches() ? authority.group(1) : "";
  }

  /** Like {@link URI#getPort}, for the hosts of {@link #parseHost}. */
  public static int parsePort(URI url) {
    if (url.getHost() != null) {
      return url.getPort();
    }
    Matcher authority = matchAuthority(url);
    return authority.matches() && authority.group(2) != null
        ? Integer.parseInt(authority.group(2))
        : -1;
  }

  public static boolean hasEqualOrigin(URI first, URI second) {
    return removeDefaultPort(formatOrigin(first))
        .equalsIgnoreCase(removeDefaultPort(formatOrigin(second)));
  }

  private static Matcher matchAuthority(URI url) {
    return UNDERSCORE_AUTHORITY_PATTERN.matcher(
        Objects.requireNonNullElse(url.getRawAuthority(), ""));
  }

  /** Returns {@code SCHEME://HOST[:PORT]} without its scheme's default port. */
  public static String removeDefaultPort(String origin) {
    return origin.replaceFirst("^(http://.+):80$|^(https://.+):443$", "$1$2");
  }

  /** Reduces each URL in {@code message} to its origin. It is for messages of libraries. */
  public static String redactUrls(String message) {
    return URL_PATTERN.matcher(message).replaceAll("$1$2");
  }

  /** Returns whether {@code message} has a word of the user info, path or query of {@code url}. */
  public static boolean containsSecret(String message, URI url) {
    List<String> secretWords =
        Stream.of(url.getUserInfo(), url.getPath(), url.getQuery(), url.getRawPath())
            .filter(Objects::nonNull)
            .flatMap(WORD_SEPARATOR::splitAsStream)
            .filter(word -> !word.isEmpty())
            .toList();
    return !Collections.disjoint(secretWords, List.of(WORD_SEPARATOR.split(message)));
  }
}
