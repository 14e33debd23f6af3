package com.sowatch.admin;

import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds a stored title name from any canonically equivalent one, such as its composed form. Names
 * are stored as they were published, and earlier releases may have stored several equivalent ones.
 * Thread-safe.
 */
public final class TitleNames {
  /** By their NFC form, the names that differ from it. */
  private final Map<String, Set<String>> variantsByNormalForm = new ConcurrentHashMap<>();

  public static String normalizeName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  public static boolean isEquivalent(String name, String otherName) {
    return normalizeName(name).equals(normalizeName(otherName));
  }

  /** Makes {@code name} a candidate. It needs no removal, since each lookup tests candidates. */
  public void addName(String name) {
    String normalForm = normalizeName(name);
    if (!normalForm.equals(name)) {
      variantsByNormalForm
          .computeIfAbsent(normalForm, _ -> ConcurrentHashMap.newKeySet())
          .add(name);
    }
  }

  /** Returns the normal form of {@code name}, and the added names that are equivalent to it. */
  public Stream<String> streamEquivalentNames(String name) {
    String normalForm = normalizeName(name);
    return Stream.concat(
        Stream.of(normalForm), variantsByNormalForm.getOrDefault(normalForm, Set.of()).stream());
  }

  /**
   * Returns {@code name} if it is in use, else the equivalent name that is, else {@code name}.
   *
   * @throws IllegalArgumentException if several equivalent names are in use, but not {@code name}
   */
  public String resolveName(String name, Predicate<String> isInUse) {
    String normalForm = normalizeName(name);
    Set<String> variants = variantsByNormalForm.getOrDefault(normalForm, Set.of());
    if ((variants.isEmpty() && normalForm.equals(name)) || isInUse.test(name)) {
      return name;
    }
    List<String> matches = streamEquivalentNames(name).filter(isInUse).sorted().toList();
    if (matches.size() > 1) {
      throw new IllegalArgumentException(
          "title \"%s\" is ambiguous; use one of the names whose URL encodings are %s"
              .formatted(name, matches.stream().map(AdminClient::encodeText).toList()));
    }
    return matches.isEmpty() ? name : matches.getFirst();
  }
}
