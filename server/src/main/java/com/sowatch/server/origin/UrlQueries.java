package com.sowatch.server.origin;

import com.google.common.base.Splitter;
import com.sowatch.protocol.content.TitleOrigins;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Handles a query's parameters in their encoded form, which a signature may cover. */
public final class UrlQueries {
  private UrlQueries() {}

  /** Returns each {@code NAME=VALUE} of the encoded {@code query}. */
  public static List<String> splitQuery(@Nullable String query) {
    return query == null ? List.of() : Splitter.on('&').omitEmptyStrings().splitToList(query);
  }

  public static String parseName(String parameter) {
    return parameter.split("=", 2)[0];
  }

  /** Returns {@code url} with the parameters of {@code query}, which replace their namesakes. */
  static URI mergeQuery(URI url, @Nullable String query) {
    List<String> own = splitQuery(url.getRawQuery());
    List<String> added = splitQuery(query);
    List<String> addedNames = added.stream().map(UrlQueries::parseName).toList();
    List<String> merged = new ArrayList<>(own);
    merged.removeIf(parameter -> addedNames.contains(parseName(parameter)));
    merged.addAll(added);
    return Set.copyOf(merged).equals(Set.copyOf(own))
        ? url
        : TitleOrigins.replaceQuery(url, String.join("&", merged));
  }
}
