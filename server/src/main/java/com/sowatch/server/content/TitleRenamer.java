package com.sowatch.server.content;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.io.FileMoves;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes files out of use when their titles are discarded, and gives an unused file to a title with
 * its content. It destroys no file.
 */
public final class TitleRenamer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TitleRenamer.class);
  private static final int DIGEST_PREFIX_LENGTH = 8;

  private final Path directory;

  public TitleRenamer(Path directory) {
    this.directory = directory;
  }

  public Path resolvePath(int titleId) {
    return TitleFile.resolvePath(directory, titleId);
  }

  /**
   * Renames the title's file, if it has one, to {@code ID.title.DIGEST.discarded}.
   *
   * @param isShared whether another title has the same id and content, and so keeps the file too
   */
  public void discardFile(CatalogueEntry entry, boolean isShared) throws IOException {
    TitlePath title = TitlePath.fromEntry(directory, entry);
    if (Files.notExists(title.path())) {
      return;
    }
    String prefix =
        title.path().getFileName()
            + "."
            + entry.manifestDigest().substring(0, DIGEST_PREFIX_LENGTH);
    try (var _ = acquireLock(entry.title().id())) {
      if (title.classifyFile() != TitlePath.Match.COPY) {
        return;
      }
      Path target = directory.resolve(prefix + ".discarded");
      for (int number = 2; Files.exists(target, LinkOption.NOFOLLOW_LINKS); number++) {
        target = directory.resolve(prefix + "." + number + ".discarded");
      }
      if (isShared) {
        Files.createLink(target, title.path());
      } else {
        Files.move(title.path(), target);
      }
      FileMoves.syncDirectory(directory);
      LOGGER.warn(
          "The catalogue has no title {} \"{}\", so its file is now {}; publish or remove it",
          entry.title().id(),
          entry.name(),
          target);
    }
  }

  /** Returns the files that were taken out of use. Only dc6fd203 wrote {@code .deleted} ones. */
  public List<Path> listUnusedFiles() throws IOException {
    List<Path> unused = new ArrayList<>();
    try (var paths =
        Files.newDirectoryStream(directory, "*.title.*.{discarded,quarantined,deleted}")) {
      paths.forEach(unused::add);
    }
    return unused;
  }

  /** Returns the digest of a file's manifest, or null if it is no title file. */
  public static @Nullable String readDigest(Path path) throws IOException {
    try {
      return TitleFile.readHeader(path).readDigest();
    } catch (TitleFile.FormatException _) {
      return null;
    }
  }

  /**
   * Renames {@code path} to the title's file, if it has the content and the title lacks that.
   *
   * @param keepsSource whether to link it instead, so that {@code path} outlasts the title
   */
  public void adoptFile(Path path, CatalogueEntry entry, boolean keepsSource) throws IOException {
    TitlePath target = TitlePath.fromEntry(directory, entry);
    try (var _ = acquireLock(entry.title().id())) {
      if (target.withPath(path).hasManifest() && !target.hasManifest()) {
        if (Files.exists(target.path(), LinkOption.NOFOLLOW_LINKS)) {
          target.quarantineFile();
        }
        if (keepsSource) {
          Files.createLink(target.path(), path);
        } else {
          Files.move(path, target.path());
        }
        FileMoves.syncDirectory(directory);
        LOGGER.info(
            "{} {} to {}, whose content it has",
            keepsSource ? "Linked" : "Renamed",
            path,
            target.path());
      }
    }
  }

  private CopyLock acquireLock(int titleId) throws IOException {
    CopyLock lock = CopyLock.tryAcquire(directory, titleId);
    if (lock == null) {
      throw new IOException("a server is writing the file of title " + titleId);
    }
    return lock;
  }
}
