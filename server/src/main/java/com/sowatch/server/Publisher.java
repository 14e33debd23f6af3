package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.content.StagedTitle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Publishes a file: copies and hashes it, registers it, then makes it visible to servers. */
public final class Publisher {
  private Publisher() {}

  /**
   * Returns the title's entry. Repeating a call is harmless, and completes one that was interrupted
   * or repairs a damaged copy. A title keeps the piece length and pace of its first registration.
   */
  public static CatalogueEntry publishFile(
      AdminClient admin,
      Path file,
      Path contentDirectory,
      String name,
      int pieceBytes,
      double bitsPerSecond)
      throws IOException {
    long durationMs = Math.round(pieceBytes * 8_000.0 / bitsPerSecond);
    Arguments.checkRange("the duration of one piece in ms", durationMs, 1, 3_600_000);
    // Everything that can be refused without the hash is refused before the copy.
    TitleRegistration.checkName(name);
    CatalogueEntry existing = findEntry(admin, name);
    if (existing != null && existing.title().byteCount() != Files.size(file)) {
      throw describeConflict(name);
    }
    int usedPieceBytes = existing == null ? pieceBytes : existing.title().pieceBytes();
    try (StagedTitle staged = StagedTitle.stageFile(file, contentDirectory, usedPieceBytes)) {
      Manifest manifest = staged.getManifest();
      CatalogueEntry entry =
          existing != null
              ? existing
              : admin.registerTitle(
                  new TitleRegistration(
                      name,
                      manifest.getDigest(),
                      manifest.getByteCount(),
                      pieceBytes,
                      (int) durationMs));
      if (!entry.manifestDigest().equals(manifest.getDigest())) {
        throw describeConflict(name);
      }
      staged.commit(entry.title().id());
      return entry;
    }
  }

  private static @Nullable CatalogueEntry findEntry(AdminClient admin, String name)
      throws IOException {
    try {
      return admin.getTitle(name);
    } catch (HttpError e) {
      if (e.getStatus() == 404) {
        return null;
      }
      throw e;
    }
  }

  private static IOException describeConflict(String name) {
    return new IOException(
        "the name '" + name + "' is already published with other content; choose another name");
  }
}
