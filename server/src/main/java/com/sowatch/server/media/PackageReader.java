package com.sowatch.server.media;

import com.sowatch.protocol.content.FileIndex;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the playlists that players open in a packager's output, and reads what they name. */
final class PackageReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PackageReader.class);
  private static final int MAX_SEARCH_DEPTH = 3;

  private PackageReader() {}

  static boolean isPlaylist(String path) {
    return HlsReader.isPlaylist(path) || isMpd(path);
  }

  /**
   * Reads a directory, or a playlist in it. Of output with both a master playlist and an MPD, both
   * are published, and the master playlist is first.
   */
  static TitleSource readPackage(Path path, int pieceBytes) throws IOException {
    boolean isDirectory = Files.isDirectory(path);
    Path root =
        isDirectory ? path.toRealPath() : Objects.requireNonNull(path.toAbsolutePath().getParent());
    var directory = new PackageDirectory(root);
    var builder = new TitleBuilder(directory);
    var hls = new HlsReader(directory, builder);
    try {
      List<String> entryPaths =
          isDirectory ? findEntryPaths(root, hls) : List.of(path.getFileName().toString());
      for (String entryPath : entryPaths) {
        readEntry(directory, builder, hls, entryPath);
      }
      if (isDirectory && entryPaths.size() == 1) {
        String otherPath = findOtherFormat(root, entryPaths.getFirst(), builder, hls);
        if (otherPath != null && namesOnlyPublishedMedia(root, otherPath, builder, pieceBytes)) {
          readEntry(directory, builder, hls, otherPath);
        } else if (otherPath != null) {
          // Only the operator knows whether it is the same title, or a leftover.
          LOGGER.warn(
              "{} is not part of {}; for both formats, put one master playlist and one MPD at the"
                  + " same depth, or one of them in hls/ or dash/ beside the other",
              PackageDirectory.quoteText(otherPath),
              root);
        }
      }
      FileIndex index = builder.buildIndex(pieceBytes);
      return new TitleSource(index.computeLayout(pieceBytes), directory.listExtents(index), index);
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      throw new IOException("cannot publish " + path + ": " + describeFailure(e), e);
    }
  }

  /** Reads one playlist and what it names. */
  static FileIndex readIndex(PackageFiles files, String entryPath, int pieceBytes)
      throws IOException {
    var builder = new TitleBuilder(files);
    readEntry(files, builder, new HlsReader(files, builder), entryPath);
    return builder.buildIndex(pieceBytes);
  }

  private static void readEntry(
      PackageFiles files, TitleBuilder builder, HlsReader hls, String entryPath)
      throws IOException {
    if (isMpd(entryPath)) {
      DashReader.readMpd(files, builder, entryPath);
    } else {
      hls.readEntryPlaylist(entryPath);
    }
  }

  /** Returns a playlist of the format that the title lacks, if possible a master playlist. */
  private static @Nullable String findOtherFormat(
      Path root, String entryPath, TitleBuilder builder, HlsReader hls) {
    Predicate<String> isOtherFormat =
        isMpd(entryPath) ? path -> isHlsCandidate(path, hls) : PackageReader::isMpd;
    try {
      List<String> paths =
          listShallowestPlaylists(
              root, path -> !builder.containsPath(path) && isOtherFormat.test(path));
      for (String path : paths) {
        if (isMpd(path) || hls.isMasterPlaylist(path)) {
          return path;
        }
      }
      return paths.isEmpty() ? null : paths.getFirst();
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("Cannot search {} for another format", root, e);
      return null;
    }
  }

  /** A master playlist or MPD over the title's own segments, as with CMAF, is no other content. */
  private static boolean namesOnlyPublishedMedia(
      Path root, String entryPath, TitleBuilder builder, int pieceBytes) {
    try {
      var directory = new PackageDirectory(root);
      return (isMpd(entryPath) || new HlsReader(directory, builder).isMasterPlaylist(entryPath))
          && readIndex(directory, entryPath, pieceBytes).files().stream()
              .allMatch(file -> isPlaylist(file.path()) || builder.containsPath(file.path()));
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      LOGGER.debug("{} is no valid playlist", entryPath, e);
      return false;
    }
  }

  /** The message of a file system's exception may be only the path. */
  static String describeFailure(Exception failure) {
    return failure instanceof FileSystemException
        ? failure.toString()
        : String.valueOf(failure.getMessage());
  }

  static boolean hasExtension(String path, String extension) {
    return path.toLowerCase(Locale.ROOT).endsWith(extension);
  }

  private static boolean isMpd(String path) {
    return hasExtension(path, ".mpd");
  }

  private static List<String> findEntryPaths(Path root, HlsReader hls) throws IOException {
    List<String> masters = new ArrayList<>();
    List<String> mpds = new ArrayList<>();
    List<String> mediaPlaylists = new ArrayList<>();
    Predicate<String> isHls = path -> isHlsCandidate(path, hls);
    List<String> paths = listShallowestPlaylists(root, isHls.or(PackageReader::isMpd));
    if (paths.isEmpty()) {
      paths = listShallowestPlaylists(root, PackageReader::isPlaylist);
    }
    if (paths.isEmpty()) {
      throw new IOException("the directory has no .m3u8 or .mpd file");
    }
    for (String path : paths) {
      (isMpd(path) ? mpds : hls.isMasterPlaylist(path) ? masters : mediaPlaylists).add(path);
    }
    if (masters.stream().anyMatch(path -> hasExtension(path, ".m3u8"))) {
      masters.removeIf(path -> hasExtension(path, ".m3u"));
    }
    List<List<String>> kinds =
        masters.isEmpty() && mpds.isEmpty() ? List.of(mediaPlaylists) : List.of(masters, mpds);
    for (List<String> candidates : kinds) {
      if (candidates.size() > 1) {
        for (String path : candidates) {
          hls.checkNotEmpty(path);
        }
        throw new IOException(
            "it is ambiguous whether players should open %s or %s; publish that file instead"
                .formatted(
                    PackageDirectory.quoteText(candidates.get(0)),
                    PackageDirectory.quoteText(candidates.get(1))));
      }
    }
    if (masters.isEmpty() && !mpds.isEmpty()) {
      for (String path : listFormatDirectory(root, mpds.getFirst(), "hls/", isHls)) {
        (hls.isMasterPlaylist(path) ? masters : mediaPlaylists).add(path);
      }
      if (masters.isEmpty()) {
        kinds = List.of(mpds, mediaPlaylists);
      }
    } else if (mpds.isEmpty()) {
      List<String> hlsPaths = kinds.getFirst();
      mpds.addAll(listFormatDirectory(root, hlsPaths.getFirst(), "dash/", PackageReader::isMpd));
      kinds = List.of(hlsPaths, mpds);
    }
    // Several of a second format are one for each rendition, and none of them is an entry.
    return kinds.stream().filter(kind -> kind.size() == 1).map(List::getFirst).toList();
  }

  /**
   * Unless it is a master playlist, an .m3u file is more often a desktop player's list than HLS.
   */
  private static boolean isHlsCandidate(String path, HlsReader hls) {
    try {
      return hasExtension(path, ".m3u8")
          || (hasExtension(path, ".m3u") && hls.isMasterPlaylist(path));
    } catch (IOException e) {
      LOGGER.debug("{} is no HLS playlist", path, e);
      return false;
    }
  }

  /** A subdirectory beside {@code entryPath} that is named after a format is no leftover. */
  private static List<String> listFormatDirectory(
      Path root, String entryPath, String directoryName, Predicate<String> filter)
      throws IOException {
    String prefix = entryPath.substring(0, entryPath.lastIndexOf('/') + 1) + directoryName;
    if (!Files.isDirectory(root.resolve(prefix), LinkOption.NOFOLLOW_LINKS)) {
      return List.of();
    }
    return listShallowestPlaylists(root.resolve(prefix), path -> filter.test(prefix + path))
        .stream()
        .map(prefix::concat)
        .toList();
  }

  private static List<String> listShallowestPlaylists(Path root, Predicate<String> filter)
      throws IOException {
    List<Path> directories = List.of(root);
    for (int depth = 1; depth <= MAX_SEARCH_DEPTH; depth++) {
      List<Path> subdirectories = new ArrayList<>();
      List<String> paths = new ArrayList<>();
      for (Path directory : directories) {
        for (Path entry : TitleSource.listEntries(directory)) {
          String path = root.relativize(entry).toString().replace(File.separatorChar, '/');
          if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
            subdirectories.add(entry);
          } else if (filter.test(path)) {
            paths.add(path);
          }
        }
      }
      if (!paths.isEmpty()) {
        return paths.stream().sorted().toList();
      }
      directories = subdirectories;
    }
    return List.of();
  }
}
