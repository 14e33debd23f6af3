package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.io.Urls;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP servers outside Sowatch that hold a title.
 *
 * @param urls of the file, the master playlist or the MPD on each origin, the preferred one first.
 *     A URL's query is sent with every file of the title, and may be a secret
 * @param allowedHosts where redirects may lead, apart from the hosts of {@code urls}. Each is a
 *     name, an IP address or {@code *.DOMAIN}, with a port unless that is 80 or 443
 */
public record TitleOrigins(List<URI> urls, List<String> allowedHosts) {
  public static final int MAX_ORIGIN_COUNT = 8;

  private static final int MAX_HOST_COUNT = 32;
  private static final int MAX_URL_LENGTH = 4_096;
  private static final Pattern HOST_PATTERN =
      Pattern.compile(
          "(?i)((\\*\\.[\\w-]{1,63}\\.)?\\w[\\w.-]{0,252}|\\[[0-9a-f:.]{2,45}])(:[1-9][0-9]{0,4})?");

  private static final String PATH_CHARACTERS = "/-._~!$&'()*,;=:@";
  private static final String URL_CHARACTERS = PATH_CHARACTERS + "+%?";

  /** The scheme with the authority, the path, and the query with the fragment. */
  private static final Pattern URL_PARTS_PATTERN =
      Pattern.compile(
          "(?s)(?!.*\\p{Cntrl})((?:(?:[A-Za-z][A-Za-z0-9+.-]*:)?//[^/?#]*)?)([^?#]*)(.*)");

  /** A first path segment with a colon, in which {@link URI} would see an invalid scheme. */
  private static final Pattern COLON_PATH_PATTERN =
      Pattern.compile("(?![A-Za-z][A-Za-z0-9+.-]*:)[^/?#]*:");

  public TitleOrigins {
    if (urls == null || urls.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("urls must be an array of URLs");
    }
    Arguments.checkRange("the number of origins", urls.size(), 1, MAX_ORIGIN_COUNT);
    urls.forEach(TitleOrigins::checkUrl);
    urls = List.copyOf(urls);
    allowedHosts = allowedHosts == null ? List.of() : allowedHosts;
    Arguments.checkRange("the number of allowed hosts", allowedHosts.size(), 0, MAX_HOST_COUNT);
    if (!allowedHosts.stream()
        .allMatch(host -> host != null && HOST_PATTERN.matcher(host).matches())) {
      throw new IllegalArgumentException(
          "an allowed host must be a name, an IP address or *.DOMAIN, with an optional :PORT");
    }
    allowedHosts = List.copyOf(allowedHosts);
  }

  /**
   * Like {@link URI#create}, whose exception would quote the secrets in {@code text}. It encodes
   * the characters that browsers accept and RFC 3986 does not.
   */
  public static URI parseUrl(String text) {
    Matcher parts = URL_PARTS_PATTERN.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a URL has a control character");
    }
    try {
      return new URI(
          parts.group(1)
              + encodeText(parts.group(2), URL_CHARACTERS)
              + encodeText(parts.group(3), URL_CHARACTERS + "[]#"));
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "a URL is malformed at index " + e.getIndex() + ": " + e.getReason());
    }
  }

  /** Returns {@code url} with the encoded {@code query}, or with none if that is null or empty. */
  public static URI replaceQuery(URI url, @Nullable String query) {
    return buildUrl(url, url.getRawPath(), query);
  }

  /** Returns the URL of a file of the title at {@code url}. An empty {@code path} is that URL. */
  public static URI resolveFile(URI url, String path) {
    if (path.isEmpty()) {
      return url;
    }
    // As few escapes as a player sends, so that both hit one entry of a CDN's cache. But S3 reads a
    // plus sign as a space.
    return buildUrl(
        url, getDirectoryPath(url) + encodeText(path, PATH_CHARACTERS), url.getRawQuery());
  }

  /** Resolves a playlist's reference or a redirect as a browser does, and drops its fragment. */
  public static URI resolveReference(URI base, String reference) {
    String prefix = COLON_PATH_PATTERN.matcher(reference).lookingAt() ? "./" : "";
    URI target = parseUrl(prefix + reference.split("#", 2)[0]);
    if (target.isOpaque()) {
      return target;
    }
    // URI.resolve follows RFC 2396, and merges the empty segments that a bucket's keys may have.
    URI host =
        target.isAbsolute() || target.getRawAuthority() != null ? base.resolve(target) : base;
    String path = target.getRawPath();
    if (path.isEmpty() && target.getRawAuthority() == null) {
      return target.getRawQuery() == null ? base : replaceQuery(base, target.getRawQuery());
    }
    boolean isRelative = target.getRawAuthority() == null && !path.startsWith("/");
    return buildUrl(
        host,
        removeDotSegments(isRelative ? getDirectoryPath(base) + path : path),
        target.getRawQuery());
  }

  /** Returns the encoded path of {@code url} up to its last slash. */
  public static String getDirectoryPath(URI url) {
    return url.getRawPath().substring(0, url.getRawPath().lastIndexOf('/') + 1);
  }

  public TitleOrigins mapUrls(UnaryOperator<URI> mapper) {
    return new TitleOrigins(urls.stream().map(mapper).toList(), allowedHosts);
  }

  @Override
  public String toString() {
    return urls.stream().map(Urls::formatOrigin).collect(Collectors.joining(", "));
  }

  /** By RFC 3986, section 5.2.4. */
  private static String removeDotSegments(String path) {
    Deque<String> segments = new ArrayDeque<>();
    boolean endsInDots = false;
    for (String segment : path.replaceFirst("^/", "").split("/", -1)) {
      endsInDots = segment.matches("(?i)(\\.|%2e){1,2}");
      if (!endsInDots) {
        segments.add(segment);
      } else if (segment.matches("(?i)(\\.|%2e){2}")) {
        segments.pollLast();
      }
    }
    return "/" + String.join("/", segments) + (endsInDots && !segments.isEmpty() ? "/" : "");
  }

  private static String encodeText(String text, String keptCharacters) {
    var encoder = new StringBuilder();
    for (byte unit : text.getBytes(UTF_8)) {
      if (unit > 0 && (Character.isLetterOrDigit(unit) || keptCharacters.indexOf(unit) >= 0)) {
        encoder.append((char) unit);
      } else {
        encoder.append('%').append(HexFormat.of().withUpperCase().toHexDigits(unit));
      }
    }
    return encoder.toString();
  }

  private static URI buildUrl(URI url, String rawPath, @Nullable String query) {
    return parseUrl(
        url.getScheme()
            + "://"
            + url.getRawAuthority()
            + rawPath
            + (query == null || query.isEmpty() ? "" : "?" + query));
  }

  private static void checkUrl(URI url) {
    if (!String.valueOf(url.getScheme()).matches("https?")
        || Urls.parseHost(url).isEmpty()
        || Urls.parsePort(url) > 65_535
        || url.getRawUserInfo() != null
        || url.getRawPath().isEmpty()
        || url.getRawPath().endsWith("/")) {
      throw new IllegalArgumentException(
          Urls.formatOrigin(url)
              + ": expected http(s)://HOST[:PORT]/PATH[?QUERY] of a file, a master playlist or an"
              + " MPD, without a user name");
    }
    Arguments.checkRange("the length of a URL", url.toString().length(), 1, MAX_URL_LENGTH);
  }
}
