package com.sowatch.source.http;

import com.sowatch.protocol.content.Manifest;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The body of one response with a manifest. The reference is weak, so that only the store's cache
 * keeps manifests in the heap, however many clients read slowly.
 */
final class ManifestBody {
  final int titleId;
  final boolean isGzip;
  private final String digest;
  private volatile WeakReference<Manifest> reference;

  ManifestBody(int titleId, Manifest manifest, boolean acceptsGzip) {
    this.titleId = titleId;
    // Hashes alone do not compress.
    isGzip = acceptsGzip && manifest.getLayout().indexBytes() > 0;
    digest = manifest.getDigest();
    reference = new WeakReference<>(manifest);
  }

  ByteBuffer encodeManifest(Manifest manifest) {
    return isGzip ? manifest.compressEncoding() : manifest.getEncoding();
  }

  /** Returns null if the manifest has left the heap. */
  @Nullable ByteBuffer findBytes() {
    Manifest manifest = reference.get();
    return manifest == null ? null : encodeManifest(manifest);
  }

  /** Call on the disk executor. Returns null if the store no longer has this manifest. */
  @Nullable ByteBuffer reloadBytes(PieceStore store) {
    Manifest manifest = store.findManifest(titleId);
    if (manifest == null || !manifest.getDigest().equals(digest)) {
      return null;
    }
    reference = new WeakReference<>(manifest);
    return encodeManifest(manifest);
  }
}
