package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.content.FileIndex;
import com.sowatch.server.origin.UrlQueries;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps the query of a published URL out of the manifest, which viewers and backups get. */
final class PrivateQuery {
  /** A shorter value may occur in a playlist by chance, so it counts only with its name. */
  private static final int MIN_DISTINCTIVE_LENGTH = 8;

  private PrivateQuery() {}

  /** Throws if a playlist or another file in {@code index} has a parameter of {@code url}. */
  static void checkAbsent(URI url, FileIndex index) throws IOException {
    for (String parameter : UrlQueries.splitQuery(url.getRawQuery())) {
      Pattern pattern = compilePattern(parameter);
      for (FileIndex.Entry file : index.files()) {
        if (pattern.matcher(UTF_8.decode(file.head())).find()) {
          throw new IOException(
              "the origin repeats a value of the private query in a playlist or data file, where it"
                  + " cannot be removed, such as a path or a key server's URL; viewers would get"
                  + " it, so publish from a URL for which the origin does not");
        }
      }
    }
  }

  private static Pattern compilePattern(String parameter) {
    String value = parameter.substring(parameter.indexOf('=') + 1);
    if (value.length() < MIN_DISTINCTIVE_LENGTH) {
      return Pattern.compile("[?&;]" + Pattern.quote(parameter) + "(?![\\w%.-])");
    }
    String decoded = URLDecoder.decode(value.replace("+", "%2B"), UTF_8);
    List<String> forms =
        List.of(value, decoded, URLEncoder.encode(decoded, UTF_8), URLEncoder.encode(value, UTF_8));
    return Pattern.compile(
        forms.stream().map(Pattern::quote).collect(Collectors.joining("|")),
        Pattern.CASE_INSENSITIVE);
  }
}
