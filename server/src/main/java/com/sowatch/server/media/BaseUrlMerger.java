package com.sowatch.server.media;

import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * Merges an MPD's nested relative base URLs. ffmpeg resolves an inner one against the MPD, and
 * other players against the outer one, so a chain that had an absolute URL would no longer suit
 * both.
 */
final class BaseUrlMerger {
  private static final Set<String> LEVEL_NAMES =
      Set.of("Period", "AdaptationSet", "Representation");

  private BaseUrlMerger() {}

  /** Returns {@code bytes} themselves if every player resolves them alike. */
  static byte[] mergeBaseUrls(byte[] bytes) throws IOException {
    MpdElement mpd = MpdElement.parseDocument(bytes);
    return mergeLevel(mpd) ? mpd.serializeDocument() : bytes;
  }

  /** Returns whether it has changed the document. */
  private static boolean mergeLevel(MpdElement level) {
    List<MpdElement> bases = level.listChildren("BaseURL");
    List<MpdElement> children =
        level.listChildren().stream().filter(each -> LEVEL_NAMES.contains(each.getName())).toList();
    boolean isChanged =
        bases.stream().anyMatch(base -> !getDirectory(base).matches("(\\./)*"))
            && children.stream()
                .flatMap(child -> child.listDescendants().stream())
                .anyMatch(element -> element.getName().equals("BaseURL"));
    if (isChanged) {
      children.forEach(child -> inheritBases(bases, child));
      level.listChildren().forEach(child -> child.prefixFontUrl(getDirectory(bases.getFirst())));
      bases.forEach(MpdElement::removeFromDocument);
    }
    for (MpdElement child : children) {
      isChanged |= mergeLevel(child);
    }
    return isChanged;
  }

  private static void inheritBases(List<MpdElement> outerBases, MpdElement level) {
    List<MpdElement> innerBases = level.listChildren("BaseURL");
    for (MpdElement outer : outerBases.reversed()) {
      if (innerBases.isEmpty()) {
        level.prependCopy(outer, outer.getText());
      }
      for (MpdElement inner : innerBases.reversed()) {
        String text = inner.getText().strip();
        level.prependCopy(
            inner, text.matches("([?#].*)?") ? outer.getText() : getDirectory(outer) + text);
      }
    }
    innerBases.forEach(MpdElement::removeFromDocument);
  }

  private static String getDirectory(MpdElement base) {
    String path = base.getText().strip().split("[?#]", 2)[0];
    return path.matches("(.*/)?\\.\\.") ? path + "/" : path.substring(0, path.lastIndexOf('/') + 1);
  }
}
