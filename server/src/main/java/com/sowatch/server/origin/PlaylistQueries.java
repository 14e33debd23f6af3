package com.sowatch.server.origin;

import com.google.common.base.Splitter;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.sowatch.protocol.content.TitleOrigins;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The query with which a title's playlists name each file. They may be secrets. Thread-safe. */
public final class PlaylistQueries {
  /** Packagers write spaces and other characters that a browser would encode. */
  private static final Escaper ESCAPER = new PercentEscaper("-._~!$&'()*+,;=:@/?%[]", false);

  private final Map<String, String> queriesByPath = new ConcurrentHashMap<>();

  /** Returns false if the file has been named with another query. */
  public boolean addQuery(String path, String query) {
    return queriesByPath.computeIfAbsent(path, _ -> query).equals(query);
  }

  boolean hasParameter(String path, String name) {
    return containsName(splitQuery(queriesByPath.getOrDefault(path, "")), name);
  }

  /** Returns {@code url} with the file's parameters, which replace those of the same names. */
  URI mergeQuery(String path, URI url) {
    List<String> named = splitQuery(ESCAPER.escape(queriesByPath.getOrDefault(path, "")));
    List<String> own = splitQuery(Objects.requireNonNullElse(url.getRawQuery(), ""));
    List<String> merged = new ArrayList<>(named);
    own.stream().filter(each -> !containsName(named, parseName(each))).forEach(merged::add);
    return Set.copyOf(merged).equals(Set.copyOf(own))
        ? url
        : TitleOrigins.replaceQuery(url, String.join("&", merged));
  }

  private static boolean containsName(List<String> parameters, String name) {
    return parameters.stream().anyMatch(parameter -> parseName(parameter).equals(name));
  }

  private static List<String> splitQuery(String query) {
    return Splitter.on('&').omitEmptyStrings().splitToList(query);
  }

  private static String parseName(String parameter) {
    return parameter.split("=", 2)[0];
  }
}
