package com.sowatch.admin;

import com.sowatch.protocol.io.Urls;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach the trackers' admin API; a section of a role's configuration.
 *
 * @param urls any number of trackers
 * @param trustFile the PEM certificates to trust; if null, those of the JDK
 */
public record AdminSettings(List<URI> urls, @Nullable Path trustFile) {
  public AdminSettings {

    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls is empty; expected at least one tracker");
    }
    for (URI url : urls) {
      if (url.getHost() == null || !List.of("http", "https").contains("" + url.getScheme())) {
        throw new IllegalArgumentException(
            "urls has " + Urls.formatOrigin(url) + "; expected http[s]://HOST:PORT");
      }
    }
    // Requests use only the origin, and messages quote these URLs.
    urls = urls.stream().map(url -> URI.create(Urls.formatOrigin(url))).toList();
  }

  /** Returns these settings in a random order, which spreads many clients over the trackers. */
  public AdminSettings shuffleUrls() {
    List<URI> shuffled = new ArrayList<>(urls);
    Collections.shuffle(shuffled);
    return new AdminSettings(shuffled, trustFile);
  }
}
