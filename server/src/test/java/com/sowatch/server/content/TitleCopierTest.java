package com.sowatch.server.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TitleCopierTest {
  private static final List<byte[]> PIECES =
      List.of(new byte[] {1, 2}, new byte[] {3, 4}, new byte[] {5});

  /** A regular file whose first bytes give EIO. */
  private static final Path UNREADABLE_FILE = Path.of("/proc/self/mem");

  private final Manifest manifest = createManifest();
  @TempDir private Path directory;

  @Test
  void damagedFileIsRepairedInPlaceOnAFullDiskAndOutlastsAFailedRepair() throws Exception {
    new TitleCopier(directory).copyTitle(7, manifest, PIECES::get);
    Path path = directory.resolve("7.title");
    byte[] damaged = Files.readAllBytes(path);
    damaged[damaged.length - 1] ^= 1;
    Files.write(path, damaged);
    FileStamp stamp = FileStamp.readStamp(path);
    var copier = new TitleCopier(directory, () -> 0);

    assertThatThrownBy(() ->
            copier.copyTitle(
                7,
                manifest,
                stamp,
                _ -> {
                  throw new IOException("the server is gone");
                }))
        .hasMessage("the server is gone");
    assertThat(path).hasBinaryContent(damaged);
    copier.copyTitle(7, manifest, stamp, PIECES::get);

    TitleFile file = TitleFile.readHeader(path);
    assertThat(file.isSealed()).isTrue();
    assertThat(file.computeManifest().getDigest()).isEqualTo(manifest.getDigest());
    assertThat(directory.toFile().list()).containsExactly("7.title");
  }

  @Test
  void fileWithoutAHeaderIsRepairedInPlaceOnlyIfMostPiecesMatch() throws Exception {
    new TitleCopier(directory).copyTitle(7, manifest, PIECES::get);
    Path path = directory.resolve("7.title");
    byte[] intact = Files.readAllBytes(path);
    var copier = new TitleCopier(directory, () -> 0);

    byte[] withLastPiece = intact.clone();
    Arrays.fill(withLastPiece, 0, intact.length - 1, (byte) 0);
    Files.write(path, withLastPiece);
    assertThatThrownBy(() -> copier.copyTitle(7, manifest, FileStamp.readStamp(path), PIECES::get))
        .hasMessageContaining("bytes free");
    assertThat(path).hasBinaryContent(withLastPiece);

    byte[] withTwoPieces = intact.clone();
    Arrays.fill(withTwoPieces, 0, intact.length - 3, (byte) 0);
    Files.write(path, withTwoPieces);
    copier.copyTitle(7, manifest, FileStamp.readStamp(path), PIECES::get);

    TitleFile file = TitleFile.readHeader(path);
    assertThat(file.isSealed()).isTrue();
    assertThat(file.computeManifest().getDigest()).isEqualTo(manifest.getDigest());
  }

  @Test
  void interruptedCopyKeepsOnlyItsIntactPieces() throws Exception {
    var copier = new TitleCopier(directory);
    assertThatThrownBy(() ->
            copier.copyTitle(
                7,
                manifest,
                piece -> {
                  if (piece == 2) {
                    throw new IOException("the server is gone");
                  }
                  return PIECES.get(piece);
                }))
        .hasMessage("the server is gone");
    assertThat(directory.resolve("7.title")).doesNotExist();
    byte[] partial = Files.readAllBytes(directory.resolve("7.partial"));
    partial[partial.length - 1] ^= 1;
    Files.write(directory.resolve("7.partial"), partial);

    List<Integer> fetched = new ArrayList<>();
    copier.copyTitle(
        7,
        manifest,
        piece -> {
          fetched.add(piece);
          return PIECES.get(piece);
        });

    assertThat(fetched).containsExactly(1, 2);
    assertThat(directory.toFile().list()).containsExactly("7.title");
    TitleFile file = TitleFile.readHeader(directory.resolve("7.title"));
    assertThat(file.isSealed()).isTrue();
    for (int piece = 0; piece < PIECES.size(); piece++) {
      assertThat(file.locatePiece(piece).readVerifiedBytes()).isEqualTo(PIECES.get(piece));
    }
  }

  @Test
  void deletionSparesAFileWithOtherContent() throws Exception {
    var copier = new TitleCopier(directory);
    copier.copyTitle(7, manifest, PIECES::get);
    var title = new Title(7, 5, 2, 1_000);

    assertThat(copier.deleteTitle(new CatalogueEntry("other", title, "0".repeat(64)))).isFalse();
    assertThat(copier.deleteTitle(new CatalogueEntry("film", title, manifest.getDigest())))
        .isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void discardingOverwritesNoFile(boolean isShared) throws Exception {
    var copier = new TitleCopier(directory);
    var film = new CatalogueEntry("film", new Title(7, 5, 2, 1_000), manifest.getDigest());
    var other = new CatalogueEntry("other", film.title(), "0".repeat(64));
    String prefix = "7.title." + manifest.getDigest().substring(0, 8);
    Path earlierFile = Files.writeString(directory.resolve(prefix + ".discarded"), "earlier");
    copier.copyTitle(7, manifest, PIECES::get);

    copier.createRenamer().discardFile(other, false);
    copier.createRenamer().discardFile(film, isShared);

    assertThat(earlierFile).hasContent("earlier");
    assertThat(TitleRenamer.readDigest(directory.resolve(prefix + ".2.discarded")))
        .isEqualTo(manifest.getDigest());
    assertThat(copier.hasFile(film, null)).isEqualTo(isShared);
  }

  @Test
  void titleAdoptsOnlyItsOwnContent() throws Exception {
    var copier = new TitleCopier(directory);
    copier.copyTitle(7, manifest, PIECES::get);
    Files.writeString(directory.resolve("8.title"), "other content");
    var film = new CatalogueEntry("film", new Title(8, 5, 2, 1_000), manifest.getDigest());
    var other = new CatalogueEntry("other", new Title(9, 5, 2, 1_000), "0".repeat(64));
    TitleRenamer renamer = copier.createRenamer();

    for (CatalogueEntry entry : List.of(other, film)) {
      renamer.adoptFile(directory.resolve("7.title"), entry, false);
    }

    assertThat(copier.hasFile(film, null)).isTrue();
    assertThat(directory.toFile().list()).hasSize(2);
    assertThat(renamer.listUnusedFiles().getFirst()).hasContent("other content");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void truncatedOrUnreadableFileIsCopiedAgain(boolean isUnreadable) throws Exception {
    var copier = new TitleCopier(directory);
    Path file = directory.resolve("7.title");
    if (isUnreadable) {
      Files.createSymbolicLink(file, UNREADABLE_FILE);
    } else {
      copier.copyTitle(7, manifest, PIECES::get);
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    }
    var content = new ContentDirectory(directory, Runnable::run);
    content.scanFiles();
    ContentDirectory.FileVersion damaged = content.findUndamagedVersion(7);
    assertThat(damaged.digest()).isNull();

    copier.copyTitle(7, manifest, damaged.stamp(), PIECES::get);

    content.scanFiles();
    assertThat(content.verifyTitle(7, () -> {})).isTrue();
  }

  @Test
  void onlyAnUnreadableFileOfADeletedTitleIsQuarantined() throws Exception {
    var copier = new TitleCopier(directory);
    var entry = new CatalogueEntry("film", new Title(7, 5, 2, 1_000), manifest.getDigest());
    copier.copyTitle(7, manifest, PIECES::get);
    copier.quarantineUnreadableFile(entry);
    assertThat(copier.deleteTitle(entry)).isTrue();

    Files.createSymbolicLink(directory.resolve("7.title"), UNREADABLE_FILE);
    copier.quarantineUnreadableFile(entry);

    assertThat(directory.toFile().list()).singleElement().asString().endsWith(".quarantined");
  }

  @Test
  void copyIsTakenOverFromAHolderThatHasStoppedRenewing() throws Exception {
    var copier = new TitleCopier(directory);
    Path lockFile = Files.createFile(directory.resolve("7.partial-lock"));
    try (var holder = FileChannel.open(lockFile, StandardOpenOption.WRITE);
        var _ = holder.lock()) {
      copier.copyTitle(7, manifest, PIECES::get);
      copier.copyTitle(7, manifest, PIECES::get);
      assertThat(directory.resolve("7.title")).doesNotExist();

      Files.setLastModifiedTime(lockFile, FileTime.fromMillis(1_000));
      copier.copyTitle(7, manifest, PIECES::get);
      copier.copyTitle(7, manifest, PIECES::get);
    }
    assertThat(directory.toFile().list()).containsExactly("7.title");
  }

  @Test
  void lockOnAFileServerWithASlowClockIsNotRevoked() throws Exception {
    Path lockFile = Files.createFile(directory.resolve("7.partial-lock"));
    try (var holder = FileChannel.open(lockFile, StandardOpenOption.WRITE);
        var _ = holder.lock()) {
      assertThat(CopyLock.tryAcquire(directory, 7, Instant.now().plusSeconds(600))).isNull();
    }
    assertThat(lockFile).exists();
  }

  @Test
  void lockIsRenewedDuringALongDownload() throws Exception {
    Path lockFile = directory.resolve("7.partial-lock");
    FileTime idleTime = FileTime.from(Instant.now().minusSeconds(3_600));

    new TitleCopier(directory)
        .copyTitle(
            7,
            manifest,
            piece -> {
              if (piece == 0) {
                Files.setLastModifiedTime(lockFile, idleTime);
                await()
                    .atMost(Duration.ofSeconds(60))
                    .until(() -> Files.getLastModifiedTime(lockFile).compareTo(idleTime) > 0);
              }
              return PIECES.get(piece);
            });

    assertThat(directory.resolve("7.title")).exists();
  }

  @Test
  void resumedHolderLeavesItsSuccessorsFilesAlone() {
    List<String> names = List.of("7.partial", "7.partial-lock");
    TitleCopier.PieceFetcher fetcher =
        piece -> {
          for (String name : names) {
            Files.delete(directory.resolve(name));
            Files.createFile(directory.resolve(name));
          }
          return PIECES.get(piece);
        };

    assertThatThrownBy(() -> new TitleCopier(directory).copyTitle(7, manifest, fetcher))
        .hasMessageContaining("taken over");
    assertThat(directory.toFile().list()).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void fileThatAppearsDuringACopyIsKept() throws Exception {
    new TitleCopier(directory)
        .copyTitle(
            7,
            manifest,
            piece -> {
              Files.writeString(directory.resolve("7.title"), "other content");
              return PIECES.get(piece);
            });

    assertThat(directory.toFile().listFiles((_, name) -> !name.equals("7.title")))
        .singleElement()
        .satisfies(file -> assertThat(file).hasContent("other content"));
  }

  @Test
  void secondServerLeavesARunningCopyAlone() throws Exception {
    List<Integer> fetched = new ArrayList<>();
    new TitleCopier(directory)
        .copyTitle(
            7,
            manifest,
            piece -> {
              // Sealing reopens the file too.
              FileChannel.open(directory.resolve("7.partial")).close();
              assertThat(Files.readString(Path.of("/proc/locks"))).containsAnyOf(listInodeFields());
              new TitleCopier(directory)
                  .copyTitle(
                      7,
                      manifest,
                      other -> {
                        fetched.add(other);
                        return PIECES.get(other);
                      });
              return PIECES.get(piece);
            });

    assertThat(fetched).isEmpty();
    assertThat(directory.toFile().list()).containsExactly("7.title");
  }

  @Test
  void copyThatNoLongerFitsFreesItsSpace() {
    var usableBytes = new AtomicLong(1L << 30);
    var copier = new TitleCopier(directory, usableBytes::get);

    assertThatThrownBy(() ->
            copier.copyTitle(
                7,
                manifest,
                piece -> {
                  usableBytes.set(256 << 20);
                  return PIECES.get(piece);
                }))
        .hasMessageContaining("bytes free");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void onlyPartialFilesThatNoServerResumesAreDeleted() throws IOException {
    for (String name : List.of("1", "2", "3", "4", "5", "notes")) {
      Path file = Files.writeString(directory.resolve(name + ".partial"), "bytes");
      if (!List.of("1", "2").contains(name)) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
      }
    }

    try (var _ = CopyLock.tryAcquire(directory, 5)) {
      new TitleCopier(directory).deleteOrphanedFiles(id -> id == 1, id -> id == 1 || id == 3);
    }

    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder("2.partial", "3.partial", "5.partial", "notes.partial");
  }

  private String[] listInodeFields() throws IOException {
    List<String> fields = new ArrayList<>();
    for (String name : directory.toFile().list()) {
      fields.add(":" + Files.getAttribute(directory.resolve(name), "unix:ino") + " ");
    }
    return fields.toArray(String[]::new);
  }

  private static Manifest createManifest() {
    ByteBuffer hashes = ByteBuffer.allocate(PIECES.size() * Manifest.HASH_BYTES);
    PIECES.forEach(piece -> hashes.put(Manifest.hashBytes(ByteBuffer.wrap(piece))));
    return Manifest.fromHashes(5, 2, hashes.array());
  }
}
