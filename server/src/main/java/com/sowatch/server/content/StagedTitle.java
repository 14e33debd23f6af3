package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.content.TreeWriter;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A title that has been copied into a content directory and hashed, but that servers do not see
 * until {@link #commitUnsynced} gives it its id. Closing it without a commit leaves nothing behind.
 */
public final class StagedTitle implements AutoCloseable {
  private final Path contentDirectory;
  private final Path stagingPath;
  private final Manifest manifest;
  private final @Nullable StagedTree tree;
  private final @Nullable TreeRoot treeRoot;

  private StagedTitle(
      Path contentDirectory, Path stagingPath, Manifest manifest, @Nullable StagedTree tree)
      throws IOException {
    this.contentDirectory = contentDirectory;
    this.stagingPath = stagingPath;
    this.manifest = manifest;
    this.tree = tree;
    treeRoot = tree == null ? null : tree.finishTree(manifest.getDigest());
  }

  /**
   * Copies and hashes {@code source} in one pass, to a file whose name starts with {@code prefix}.
   */
  public static StagedTitle stageTitle(TitleSource source, Path contentDirectory, String prefix)
      throws IOException {
    Files.createDirectories(contentDirectory);
    Path stagingPath = contentDirectory.resolve(prefix + UUID.randomUUID() + ".staging");
    stagingPath.toFile().deleteOnExit();
    StagedTree tree =
        TreeWriter.needsTree(source.layout().pieceBytes())
            ? new StagedTree(contentDirectory, prefix, source.layout(), source.index())
            : null;
    try (FileChannel output = FileChannel.open(stagingPath, CREATE_NEW, WRITE)) {
      Manifest manifest = PieceCopier.copyPieces(source, output, tree);
      TitleFile.sealFile(stagingPath, output, manifest);
      inheritOwner(stagingPath, contentDirectory);
      return new StagedTitle(contentDirectory, stagingPath, manifest, tree);
    } catch (IOException | RuntimeException e) {
      try (tree) {
        Files.deleteIfExists(stagingPath);
      }
      throw e;
    }
  }

  /** A restrictive umask would hide the file from a server that runs as the directory's owner. */
  static void inheritOwner(Path file, Path directory) {
    var view =
        Files.getFileAttributeView(file, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    try {
      if (view != null) {
        PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class);
        if (!view.readAttributes().owner().equals(attributes.owner())) {
          view.setOwner(attributes.owner());
        }
      }
    } catch (IOException _) {
      // Only root may change an owner.
    }
  }

  /** Returns whether {@code contentDirectory} has a sealed file with the entry's content. */
  public static boolean isCommitted(Path contentDirectory, CatalogueEntry entry) {
    try {
      TitlePath target = TitlePath.fromEntry(contentDirectory, entry);
      return target.hasManifest() && TitleFile.readHeader(target.path()).isSealed();
    } catch (IOException _) {
      return false;
    }
  }

  public Manifest getManifest() {
    return manifest;
  }

  public @Nullable TreeRoot getTreeRoot() {
    return treeRoot;
  }

  /**
   * Atomically makes this the directory's copy of the title. It replaces an earlier copy of the
   * same content, which repairs a damaged one, but never other content that is intact. The caller
   * then syncs the directory.
   */
  public void commitUnsynced(int titleId) throws IOException {
    TitlePath target = TitlePath.fromManifest(contentDirectory, titleId, manifest);
    TitlePath.Match match = target.classifyForRepair();
    if (match == TitlePath.Match.FOREIGN) {
      throw new IOException(
          target.path()
              + " holds other content, from another cluster or a lost catalogue; check --trackers,"
              + " or move that file away, and publish again");
    }
    if (tree != null) {
      tree.commitTree(manifest.getDigest());
    }
    target.replaceFile(stagingPath, match);
  }

  @Override
  public void close() throws IOException {
    try (tree) {
      Files.deleteIfExists(stagingPath);
    }
  }
}
