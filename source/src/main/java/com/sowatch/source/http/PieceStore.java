package com.sowatch.source.http;

import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.StoredPiece;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What a {@link PieceServer} serves. Methods are called on any thread. */
public interface PieceStore {
  /** A file that begins with the {@code byteCount} bytes of a title's tree. */
  record StoredTree(Path path, long byteCount) {}

  /** Returns the tree, or null if there is none. It may block. */
  default @Nullable StoredTree findTree(int titleId) {
    return null;
  }

  /** Returns the manifest, or null if the title is not held. It may block. */
  @Nullable Manifest findManifest(int titleId);

  /** Returns the manifest digest of the content under {@code titleId}, or null if there is none. */
  @Nullable String findDigest(int titleId);

  /** Returns where the piece is stored, or null if it is not held. */
  @Nullable StoredPiece findPiece(int titleId, int piece);

  /** The stored bytes of a held piece are missing or do not match the manifest. */
  void onPieceDamaged(int titleId, int piece);
}
