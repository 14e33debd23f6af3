package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.io.Urls;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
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
          "(?i)((\\*\\.[a-z0-9-]{1,63}\\.)?[a-z0-9][a-z0-9.-]{0,252}|\\[[0-9a-f:.]{2,45}])(:[1-9][0-9]{0,4})?");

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

  /** Like {@link URI#create}, whose exception would quote the secrets in {@code text}. */
  public static URI parseUrl(String text) {
    try {
      return new URI(new URI(text.replace(" ", "%20")).toASCIIString());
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
    String directory = url.getRawPath().substring(0, url.getRawPath().lastIndexOf('/') + 1);
    // As few escapes as a player sends, so that both hit one entry of a CDN's cache. But S3 reads a
    // plus sign as a space.
    var encoder = new StringBuilder(directory);
    for (byte unit : path.getBytes(UTF_8)) {
      if (unit > 0 && (Character.isLetterOrDigit(unit) || "/-._~!$&'()*,;=:@".indexOf(unit) >= 0)) {
        encoder.append((char) unit);
      } else {
        encoder.append('%').append(HexFormat.of().withUpperCase().toHexDigits(unit));
      }
    }
    return buildUrl(url, encoder.toString(), url.getRawQuery());
  }

  public TitleOrigins mapUrls(UnaryOperator<URI> mapper) {
    return new TitleOrigins(urls.stream().map(mapper).toList(), allowedHosts);
  }

  @Override
  public String toString() {
    return urls.stream().map(Urls::formatOrigin).collect(Collectors.joining(", "));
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
        || url.getHost() == null
        || url.getPort() > 65_535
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
