package com.sowatch.admin;

import com.sowatch.protocol.Title;
import java.util.regex.Pattern;

/**
 * What a publisher tells the catalogue about a title.
 *
 * @param name 1 to 200 characters, none of them a control character, or the U+FFFD that a wrong
 *     locale produces
 * @param manifestDigest the SHA-256 of the manifest, as 64 lowercase hexadecimal digits
 */
public record TitleRegistration(
    String name, String manifestDigest, long byteCount, int pieceBytes, int pieceDurationMs) {
  private static final Pattern NAME = Pattern.compile("[^\\p{Cc}\\p{Cs}\\uFFFD]{1,200}");
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

  public TitleRegistration {
    checkName(name);
    if (manifestDigest == null || !DIGEST.matcher(manifestDigest).matches()) {
      throw new IllegalArgumentException("manifest_digest must be 64 lowercase hexadecimal digits");
    }
  }

  public static TitleRegistration fromEntry(CatalogueEntry entry) {
    Title title = entry.title();
    return new TitleRegistration(
        entry.name(),
        entry.manifestDigest(),
        title.byteCount(),
        title.pieceBytes(),
        title.pieceDurationMs());
  }

  public static void checkName(String name) {
    if (name == null || !NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "name must have 1 to 200 printable characters in valid UTF-8");
    }
  }

  public TitleRegistration withName(String newName) {
    return new TitleRegistration(newName, manifestDigest, byteCount, pieceBytes, pieceDurationMs);
  }

  /** Returns the catalogue's entry, after checking the sizes. */
  public CatalogueEntry createEntry(int titleId) {
    return new CatalogueEntry(
        name, new Title(titleId, byteCount, pieceBytes, pieceDurationMs), manifestDigest);
  }
}
