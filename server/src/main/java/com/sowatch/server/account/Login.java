package com.sowatch.server.account;

import java.text.Normalizer;
import java.util.List;

/** The verified claims of a login token. A pattern's final {@code *} matches any suffix. */
record Login(String subject, List<String> titlePatterns) {
  /** Canonically equivalent names refer to one title. */
  boolean grantsTitle(String name) {
    String normalName = normalizeText(name);
    return titlePatterns.stream()
        .map(Login::normalizeText)
        .anyMatch(pattern ->
            pattern.endsWith("*")
                ? normalName.regionMatches(0, pattern, 0, pattern.length() - 1)
                : normalName.equals(pattern));
  }

  private static String normalizeText(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }
}
