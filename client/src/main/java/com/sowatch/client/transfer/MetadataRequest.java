package com.sowatch.client.transfer;

import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.PieceProtocol;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A title's manifest, or a range of its tree.
 *
 * @param name for error messages
 * @param length that of the resource, or its minimum if {@code configurer} allows more
 * @param configurer completes the description of each download
 * @param decoder throws {@link IllegalArgumentException} unless the download's bytes are authentic
 */
public record MetadataRequest<T>(
    String name,
    String path,
    int length,
    Consumer<Download> configurer,
    Function<Download, T> decoder) {

  public static MetadataRequest<Manifest> forManifest(TitleDescriptor descriptor) {
    Title title = descriptor.title();
    int maxLength =
        new Manifest.Layout(title.byteCount(), title.pieceBytes(), FileIndex.MAX_ENCODED_BYTES)
            .getManifestLength();
    return new MetadataRequest<>(
        "manifest",
        PieceProtocol.formatManifestPath(title.id()),
        new Manifest.Layout(title.byteCount(), title.pieceBytes(), 0).getManifestLength(),
        download -> download.allowLength(maxLength),
        download -> {
          Manifest manifest =
              download.isCompressed
                  ? Manifest.decompress(download.getBytes(), maxLength)
                  : Manifest.decode(download.getBytes());
          if (!descriptor.matchesManifest(manifest)) {
            throw new IllegalArgumentException("CORRUPT");
          }
          return manifest;
        });
  }

  public static <T> MetadataRequest<T> forTreeRange(
      int titleId, long offset, int length, Function<byte[], T> decoder) {
    return new MetadataRequest<>(
        "tree",
        PieceProtocol.formatTreePath(titleId),
        length,
        download -> download.requestRange(offset),
        download -> decoder.apply(download.getBytes()));
  }
}
