package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.MetadataClient;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.server.origin.OriginSigner;
import com.sowatch.server.origin.OriginSigning;
import com.sowatch.source.origin.HostPolicy;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches one title's manifest from the trackers, and its verified pieces from its origins. */
public final class OriginDownload implements AutoCloseable {
  private static final int ATTEMPT_COUNT = 2;

  /** How a follower reaches origins. */
  public record Settings(OriginSigner signer, OriginClient.Settings client) {
    public static Settings load(List<OriginSigning> signing, @Nullable Path trustFile)
        throws IOException {
      return new Settings(
          new OriginSigner(signing), OriginClient.Settings.fromTrustFile(trustFile));
    }
  }

  private final Manifest manifest;
  private final OriginFiles files;
  private final OriginClient client;
  private final List<OriginReader> readers;

  /** That of the origin that supplied the previous piece. */
  private int readerIndex;

  public OriginDownload(
      AdminClient admin, CatalogueEntry entry, TitleOrigins origins, Settings settings)
      throws IOException {
    manifest = new MetadataClient(admin).fetchManifest(entry.manifestDigest());
    files = manifest.listOriginFiles();
    client = new OriginClient(HostPolicy.forOrigins(origins), settings.client);
    readers =
        origins.urls().stream()
            .map(url -> new OriginReader(client, url, settings.signer, ATTEMPT_COUNT))
            .toList();
  }

  public Manifest getManifest() {
    return manifest;
  }

  public byte[] fetchPiece(int piece) throws IOException {
    for (int failureCount = 1; ; failureCount++) {
      try {
        return readers.get(readerIndex).readPiece(manifest, files, piece);
      } catch (OriginException e) {
        readerIndex = (readerIndex + 1) % readers.size();
        if (failureCount == readers.size()) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
