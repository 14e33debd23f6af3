package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sowatch.protocol.FileMoves;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A title that has been copied into a content directory and hashed, but that servers do not see
 * until {@link #commit} gives it its id. Closing it without a commit leaves nothing behind.
 */
public final class StagedTitle implements AutoCloseable {
  private final Path contentDirectory;
  private final Path stagingPath;
  private final Manifest manifest;

  private StagedTitle(Path contentDirectory, Path stagingPath, Manifest manifest) {
    this.contentDirectory = contentDirectory;
    this.stagingPath = stagingPath;
    this.manifest = manifest;
  }

  /** Copies and hashes {@code source} in one pass. */
  public static StagedTitle stageTitle(TitleSource source, Path contentDirectory)
      throws IOException {
    Files.createDirectories(contentDirectory);
    Path stagingPath = contentDirectory.resolve(UUID.randomUUID() + ".staging");
    stagingPath.toFile().deleteOnExit();
    try (FileChannel output = FileChannel.open(stagingPath, CREATE_NEW, WRITE)) {
      Manifest manifest = PieceCopier.copyPieces(source, output);
      TitleFile.sealFile(stagingPath, manifest);
      return new StagedTitle(contentDirectory, stagingPath, manifest);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(stagingPath);
      throw e;
    }
  }

  public Manifest getManifest() {
    return manifest;
  }

  /**
   * Atomically makes this the directory's copy of the title. It replaces an earlier copy of the
   * same content, which repairs a damaged one, but never other content that is intact.
   */
  public void commit(int titleId) throws IOException {
    Path target = TitleFile.resolvePath(contentDirectory, titleId);
    if (hasOtherContent(target)) {
      throw new IOException(
          target + " holds other content; the content directory belongs to another cluster");
    }
    FileMoves.moveDurably(stagingPath, target);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(stagingPath);
  }

  private boolean hasOtherContent(Path target) {
    try {
      TitleFile existing = TitleFile.readHeader(target);
      return existing.isSealed()
          && !existing.readManifest().getDigest().equals(manifest.getDigest());
    } catch (IOException missingOrDamaged) {
      return false;
    }
  }
}
