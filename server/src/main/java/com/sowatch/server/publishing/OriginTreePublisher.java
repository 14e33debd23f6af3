package com.sowatch.server.publishing;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.MetadataClient;
import com.sowatch.admin.MetadataFile;
import com.sowatch.admin.TitleLocation;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.server.origin.OriginSigner;
import com.sowatch.source.origin.HostPolicy;
import com.sowatch.source.origin.OriginClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the trackers the tree of a registered title with origins, which no backup has. */
final class OriginTreePublisher {
  private OriginTreePublisher() {}

  /** Reads the title only if the trackers lack its tree. Returns null if it has no origin. */
  static @Nullable TreeRoot publishTree(AdminClient admin, CatalogueEntry entry)
      throws IOException {
    TitleLocation location = locateTitle(admin, entry);
    TitleOrigins origins = location.origins();
    if (origins == null) {
      return null;
    }
    var metadata = new MetadataClient(admin);
    if (location.tree() != null && hasTree(metadata, entry.manifestDigest())) {
      return location.tree();
    }
    Manifest manifest = metadata.fetchManifest(entry.manifestDigest());
    Path treeFile = OriginPublisher.createTemporaryFile();
    try {
      TreeRoot tree = hashTitle(origins, manifest, treeFile);
      metadata.storeFile(
          MetadataFile.forTree(manifest.getDigest()), BodyPublishers.ofFile(treeFile));
      return tree;
    } finally {
      Files.deleteIfExists(treeFile);
    }
  }

  /** Stores a server's {@code treeFile} if its title has origins and the trackers lack the tree. */
  static void publishFile(AdminClient admin, CatalogueEntry entry, Path treeFile)
      throws IOException {
    var metadata = new MetadataClient(admin);
    String digest = entry.manifestDigest();
    try {
      if (locateTitle(admin, entry).origins() != null && !hasTree(metadata, digest)) {
        metadata.storeFile(MetadataFile.forTree(digest), BodyPublishers.ofFile(treeFile));
      }
    } catch (HttpError e) {
      // Trackers do not name the origins of a withdrawn title.
      if (e.getStatus() != 410) {
        throw e;
      }
    }
  }

  private static TitleLocation locateTitle(AdminClient admin, CatalogueEntry entry)
      throws IOException {
    return admin.locateTitle(entry.name(), entry.title().id(), InetAddress.getLoopbackAddress());
  }

  private static boolean hasTree(MetadataClient metadata, String digest) throws IOException {
    try {
      return metadata.fetchTreeBytes(digest, 0, 1).length > 0;
    } catch (HttpError e) {
      if (e.getStatus() != 404) {
        throw e;
      }
      return false;
    }
  }

  private static TreeRoot hashTitle(TitleOrigins origins, Manifest manifest, Path treeFile)
      throws IOException {
    Path sampleFile = OriginPublisher.createTemporaryFile();
    try (var client =
        new OriginClient(
            HostPolicy.forOrigins(origins), OriginClient.Settings.fromTrustFile(null))) {
      var reader =
          OriginReader.forPublisher(
              client,
              origins.urls().getFirst(),
              new OriginSigner(List.of()),
              OriginPublisher.ATTEMPT_COUNT);
      OriginHasher.Result result =
          OriginHasher.hashTitle(
              reader,
              manifest.getLayout(),
              manifest.findFileIndex(),
              treeFile,
              sampleFile,
              _ -> {});
      if (result.tree() == null || !result.manifest().getDigest().equals(manifest.getDigest())) {
        throw new IOException("the content on " + reader + " has changed");
      }
      return result.tree();
    } catch (IOException e) {
      throw new IOException(e.getMessage() + "; publish its URL again", e);
    } finally {
      Files.deleteIfExists(sampleFile);
    }
  }
}
