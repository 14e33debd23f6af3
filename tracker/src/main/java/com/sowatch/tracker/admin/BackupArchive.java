package com.sowatch.tracker.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteStreams;
import com.sowatch.admin.MetadataFile;
import com.sowatch.tracker.control.ControlBackup;
import com.sowatch.tracker.map.MapBackup;
import com.sowatch.tracker.map.MapService;
import com.sowatch.tracker.metadata.MetadataReplicator;
import com.sowatch.tracker.metadata.MetadataStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The form of a backup: a ZIP archive of a control table, map files and manifests, named as in a
 * tracker's data directory. Shards need no backup, because sources report their holdings again.
 */
public final class BackupArchive {
  static final long MAX_EXTRACTED_BYTES = 256L << 30;

  private static final String TIME_ENTRY_NAME = "time";
  private static final int MAX_TIME_BYTES = 64;
  private static final Pattern ENTRY_NAME =
      Pattern.compile(
          "control-table\\.gz|maps/\\d{1,18}(\\.snapshot|\\.delta|-[0-9a-f]{1,16}\\.staged)"
              + "|metadata/[0-9a-f]{64}\\.manifest\\.gz");

  /**
   * What an archive holds.
   *
   * @param incompleteTitleNames the titles with origins whose manifests it lacks
   * @param time before which it has every write; null for a directory or an earlier release's
   *     backup
   * @param trackerUrls the admin URLs of its cluster's members
   */
  public record Summary(
      String foundingId,
      List<String> incompleteTitleNames,
      @Nullable Instant time,
      List<URI> trackerUrls) {}

  private BackupArchive() {}

  /** Takes only the files of a backup, so that a key file beside them stays where it is. */
  public static void packDirectory(Path directory, Path archive) throws IOException {
    try (ZipOutputStream zip = openArchive(Files.newOutputStream(archive));
        Stream<Path> files = Files.walk(directory, 2, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.toList()) {
        String name = directory.relativize(file).toString();
        if (ENTRY_NAME.matcher(name).matches()) {
          zip.putNextEntry(new ZipEntry(name));
          Files.copy(file, zip);
        }
      }
    }
  }

  /** Throws {@link IOException} if {@code archive} is truncated. */
  public static Summary readSummary(Path archive) throws IOException {
    try (FileSystem entries = FileSystems.newFileSystem(archive)) {
      var table = new ControlBackup(entries.getPath(ControlBackup.FILE_NAME));
      return new Summary(
          table.getFoundingId(),
          table.listOriginTitleNames(digest ->
              !Files.exists(entries.getPath(formatEntryName(MetadataFile.forManifest(digest))))),
          readTime(entries.getPath("")),
          table.listTrackerUrls());
    } catch (ProviderNotFoundException | ZipException e) {
      throw new IOException("the file is not a complete ZIP archive", e);
    }
  }

  /** Returns {@link Summary#time} of the archive that is extracted in {@code directory}. */
  static @Nullable Instant readTime(Path directory) throws IOException {
    Path file = directory.resolve(TIME_ENTRY_NAME);
    try {
      return Files.exists(file) ? Instant.parse(Files.readString(file)) : null;
    } catch (DateTimeParseException e) {
      throw new IOException("the entry " + TIME_ENTRY_NAME + " is not a time", e);
    }
  }

  /** Omits the manifests that no tracker supplies. Leaves {@code output} open. */
  static void writeArchive(
      Instant time,
      byte[] table,
      MapService.Snapshot snapshot,
      Set<String> manifestDigests,
      MetadataReplicator metadata,
      OutputStream output)
      throws IOException {
    ZipOutputStream archive = openArchive(output);
    archive.putNextEntry(new ZipEntry(ControlBackup.FILE_NAME));
    archive.write(table);
    archive.putNextEntry(new ZipEntry(TIME_ENTRY_NAME));
    archive.write(time.toString().getBytes(ISO_8859_1));
    if (snapshot.version() > 0) {
      archive.putNextEntry(
          new ZipEntry(MapBackup.DIRECTORY_NAME + "/" + snapshot.version() + ".snapshot"));
      snapshot.content().writeTo(archive);
    }
    archive.setLevel(Deflater.NO_COMPRESSION);
    metadata.loadManifests(
        manifestDigests,
        (file, manifest) -> {
          archive.putNextEntry(new ZipEntry(formatEntryName(file)));
          archive.write(manifest);
        });
    archive.finish();
    archive.flush();
  }

  /**
   * Throws {@link ZipException} or {@link java.io.EOFException} for a damaged archive. A stream of
   * entries ends silently at a cut or at zeros, and no checksum covers their names, so they are
   * compared with the central directory.
   */
  static void extractArchive(InputStream input, Path directory) throws IOException {
    Files.createDirectories(directory.resolve(MapBackup.DIRECTORY_NAME));
    Files.createDirectories(directory.resolve(MetadataStore.DIRECTORY_NAME));
    // Only its owner can read a temporary file.
    Path file = Files.createTempFile(directory, "backup", ".zip");
    try (OutputStream output = Files.newOutputStream(file)) {
      ByteStreams.limit(input, MAX_EXTRACTED_BYTES).transferTo(output);
    }
    try (var listing = new ZipFile(file.toFile(), ISO_8859_1);
        var archive =
            new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)), ISO_8859_1)) {
      Set<String> names = listing.stream().map(ZipEntry::getName).collect(Collectors.toSet());
      if (!extractEntries(archive, directory).equals(names)) {
        throw new ZipException("the entries of the archive differ from its central directory");
      }
    } catch (IllegalArgumentException e) {
      throw new ZipException("the name of an entry is damaged: " + e.getMessage());
    }
    Files.delete(file);
  }

  /** Returns the names of all entries. */
  private static Set<String> extractEntries(ZipInputStream archive, Path directory)
      throws IOException {
    // A file that this truncates fails its checksum.
    InputStream content = ByteStreams.limit(archive, MAX_EXTRACTED_BYTES);
    Set<String> names = new HashSet<>();
    for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
      names.add(entry.getName());
      if (ENTRY_NAME.matcher(entry.getName()).matches()) {
        Files.copy(
            content, directory.resolve(entry.getName()), StandardCopyOption.REPLACE_EXISTING);
      } else if (entry.getName().equals(TIME_ENTRY_NAME)) {
        Files.write(directory.resolve(TIME_ENTRY_NAME), content.readNBytes(MAX_TIME_BYTES));
      }
    }
    return names;
  }

  private static String formatEntryName(MetadataFile file) {
    return MetadataStore.DIRECTORY_NAME + "/" + file.getName();
  }

  private static ZipOutputStream openArchive(OutputStream output) {
    var archive = new ZipOutputStream(new BufferedOutputStream(output));
    archive.setLevel(Deflater.BEST_SPEED);
    return archive;
  }
}
