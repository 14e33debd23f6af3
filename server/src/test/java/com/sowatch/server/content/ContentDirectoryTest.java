package com.sowatch.server.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Title;
import com.sowatch.server.media.TitleSource;
import com.sowatch.source.storage.StoredPiece;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentDirectoryTest {
  private static final int PIECE_BYTES = 1_000;

  private final Queue<Runnable> verifications = new ArrayDeque<>();
  @TempDir private Path temporaryDirectory;
  private Path directory;
  private Path titleFile;
  private ContentDirectory content;

  @BeforeEach
  void createDirectory() throws IOException {
    directory = Files.createDirectory(temporaryDirectory.resolve("content"));
    titleFile = directory.resolve("3.title");
    content = new ContentDirectory(directory, verifications::add);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 999, 1_000, 1_001, 25_500})
  void publishedPiecesEqualTheInput(int byteCount) throws IOException {
    byte[] expected = publishTitle(byteCount);

    var actual = new ByteArrayOutputStream();
    for (int piece = 0; content.findPiece(3, piece) != null; piece++) {
      actual.write(content.findPiece(3, piece).readVerifiedBytes());
    }
    assertThat(actual.toByteArray()).isEqualTo(expected);
    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
    assertThat(verifications).as("a sealed file is not hashed at startup").isEmpty();
    assertThat(directory.toFile().list()).containsExactly("3.title");
  }

  @Test
  void copiedFileIsReportedOnlyAfterItIsHashed() throws IOException {
    publishTitle(2_500);
    Files.write(titleFile, Files.readAllBytes(titleFile));

    content.scanFiles();
    assertThat(content.getIntactTitleIds().stream()).isEmpty();
    runVerifications();
    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
  }

  @Test
  void damagedFileIsNotReportedUntilItIsPublishedAgain() throws IOException {
    publishTitle(2_500);
    byte[] bytes = Files.readAllBytes(titleFile);
    bytes[bytes.length - 1] ^= 1;
    Files.write(titleFile, bytes);

    content.scanFiles();
    runVerifications();
    assertThat(content.getIntactTitleIds().stream()).isEmpty();
    assertThat(content.countDamagedTitles()).isEqualTo(1);

    publishTitle(2_500);
    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
  }

  @Test
  void failedPieceOrRemovalEndsTheReport() throws IOException {
    publishTitle(2_500);
    content.onPieceDamaged(3, 1);
    content.scanFiles();
    assertThat(content.getIntactTitleIds().stream()).isEmpty();
    assertThat(content.findPiece(3, 0)).isNotNull();

    Files.delete(titleFile);
    content.scanFiles();
    assertThat(content.findManifest(3)).isNull();
  }

  @Test
  void otherContentNeverReplacesATitle() throws IOException {
    publishTitle(2_500);
    byte[] expected = Files.readAllBytes(titleFile);

    assertThatThrownBy(() -> publishTitle(2_501)).hasMessageContaining("holds other content");
    assertThat(titleFile).hasBinaryContent(expected);
    assertThat(directory.toFile().list()).containsExactly("3.title");
  }

  @Test
  void opensStoredFormatAndRefusesUnknownVersion() throws IOException {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "53575446000000010000000000000000"
                    + "53574d4600000001000000000000000300000003"
                    + "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
                    + "616263");
    Files.write(titleFile, stored);
    assertThat(TitleFile.readHeader(titleFile).locatePiece(0).readVerifiedBytes())
        .asString()
        .isEqualTo("abc");

    stored[7] = 2;
    Files.write(titleFile, stored);
    assertThatThrownBy(() -> TitleFile.readHeader(titleFile))
        .hasMessageContaining("unsupported title file version 2");
    content.scanFiles();
    assertThat(content.countDamagedTitles()).isEqualTo(1);
  }

  @Test
  void largeUnverifiedFileDoesNotDelayASmallOne() throws IOException {
    publishTitle(100 * PIECE_BYTES);
    Files.write(directory.resolve("4.title"), Files.readAllBytes(titleFile));
    Files.delete(titleFile);
    content.scanFiles();
    verifications.remove().run();
    publishTitle(2 * PIECE_BYTES);
    Files.write(titleFile, Files.readAllBytes(titleFile));
    content.scanFiles();

    verifications.remove().run();
    verifications.remove().run();

    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
    runVerifications();
    assertThat(content.getIntactTitleIds().stream()).containsExactly(3, 4);
  }

  @Test
  void scanAndUploadsLoadNoManifest() throws IOException {
    int pieceCount = 100_000;
    Path input = Files.write(temporaryDirectory.resolve("input"), new byte[pieceCount]);
    try (StagedTitle staged =
        StagedTitle.stageTitle(TitleSource.readPath(input, 1), directory, "")) {
      staged.commitUnsynced(0);
    }
    for (int titleId = 1; titleId < 100; titleId++) {
      Files.createLink(directory.resolve(titleId + ".title"), directory.resolve("0.title"));
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    content.scanFiles();
    for (int titleId = 0; titleId < 100; titleId++) {
      assertThat(content.findPiece(titleId, pieceCount - 1).readVerifiedBytes()).hasSize(1);
    }

    // The manifests have 320 MB.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(20_000_000);
    assertThat(content.getIntactTitleIds().cardinality()).isEqualTo(100);
    assertThat(content.findManifest(99).getPieceCount()).isEqualTo(pieceCount);
  }

  @Test
  void unreadableFilesDoNotHideTheOthers() throws Exception {
    Files.createSymbolicLink(directory.resolve("1.title"), Path.of("1.title"));
    String pipe = directory.resolve("2.title").toString();
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();

    publishTitle(1);

    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
    assertThat(content.countDamagedTitles()).isEqualTo(2);
  }

  @Test
  void otherContentNeverReplacesATitleThatWasCopiedWithoutItsTime() throws IOException {
    publishTitle(2_500);
    byte[] expected = Files.readAllBytes(titleFile);
    Files.write(titleFile, expected);

    assertThatThrownBy(() -> publishTitle(2_501)).hasMessageContaining("holds other content");
    assertThat(titleFile).hasBinaryContent(expected);
  }

  @Test
  void unidentifiedFileIsKeptUnderAnotherName() throws IOException {
    publishTitle(2_500);
    flipBit(7);
    byte[] expected = Files.readAllBytes(titleFile);

    publishTitle(2_501);

    assertThat(directory.toFile().listFiles((_, name) -> name.endsWith(".quarantined")))
        .singleElement()
        .satisfies(file -> assertThat(file).hasBinaryContent(expected));
  }

  @Test
  void flippedBitInAnyHeaderOrHashIsRepairedAndDeleted() throws IOException {
    publishTitle(2_500);
    String digest = content.findManifest(3).getDigest();
    var entry = new CatalogueEntry("film", new Title(3, 2_500, PIECE_BYTES, 1), digest);
    for (int offset : new int[] {76, 0, 7, 16, 23, 31, 35, 36}) {
      publishTitle(2_500);
      flipBit(offset);
      assertThatCode(() -> publishTitle(2_500)).doesNotThrowAnyException();
      assertThat(content.findManifest(3).getDigest()).isEqualTo(digest);

      flipBit(offset);
      new TitleCopier(directory).deleteTitle(entry);
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void titleIsReportedAgainAfterItsDirectoryWasMissing() throws IOException {
    publishTitle(2_500);
    Path moved = Files.move(directory, temporaryDirectory.resolve("moved"));
    content.onPieceDamaged(3, 0);
    runVerifications();

    Files.move(moved, directory);
    content.scanFiles();

    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
  }

  @Test
  void damageUnderAnIntactSealOutlastsScans() throws IOException {
    publishTitle(2_500);
    flipBit(2_600);

    content.onPieceDamaged(3, 2);
    runVerifications();
    content.scanFiles();

    assertThat(content.countDamagedTitles()).isOne();
  }

  @Test
  void damageUnderAnIntactSealOutlastsARestart() throws IOException {
    publishTitle(2_500);
    flipBit(2_600);
    content.onPieceDamaged(3, 2);
    runVerifications();

    var restarted = new ContentDirectory(directory, Runnable::run);
    restarted.scanFiles();

    assertThat(restarted.getIntactTitleIds().stream()).isEmpty();
    assertThat(restarted.countDamagedTitles()).isOne();
  }

  @Test
  void noTitleIsReportedWhileScansKeepFailing() throws IOException {
    var nowMs = new AtomicLong();
    content = new ContentDirectory(directory, verifications::add, _ -> null, nowMs::get);
    publishTitle(2_500);
    Path moved = Files.move(directory, temporaryDirectory.resolve("moved"));
    for (; nowMs.get() < 10_000; nowMs.addAndGet(1_000)) {
      assertThatThrownBy(content::scanFiles).isInstanceOf(IOException.class);
      assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
    }
    assertThat(content.getIntactTitleIds().stream()).isEmpty();

    Files.move(moved, directory);
    content.scanFiles();
    nowMs.addAndGet(60_000);
    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
  }

  @Test
  void sealedTitleWithAReadErrorIsReportedOnlyAfterThatPieceIsRead() throws IOException {
    var nowMs = new AtomicLong();
    content = new ContentDirectory(directory, verifications::add, _ -> null, nowMs::get);
    publishTitle(1);
    // A directory opens, and then fails each read. Its entries make it as large as the file.
    Path moved = Files.move(titleFile, temporaryDirectory.resolve("moved"));
    for (int index = 0; index < 20; index++) {
      Files.createDirectories(titleFile.resolve("entry-" + index));
    }
    content.onPieceDamaged(3, 0);
    runVerifications();
    Files.move(titleFile, temporaryDirectory.resolve("unreadable"));
    Files.move(moved, titleFile);

    nowMs.set(10_000);
    content.scanFiles();

    assertThat(content.getIntactTitleIds().stream()).isEmpty();
    runVerifications();
    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
  }

  @Test
  void fileThatBlocksAScanEndsOnlyItsOwnReport() throws Exception {
    var nowMs = new AtomicLong();
    var blockingPoint = new CyclicBarrier(2);
    Thread testThread = Thread.currentThread();
    // The clock is read for each unchanged file, so it can block a scan there.
    LongSupplier clock =
        () -> {
          if (!Thread.currentThread().equals(testThread)
              && StackWalker.getInstance()
                  .walk(frames ->
                      frames.anyMatch(frame -> frame.getMethodName().equals("refreshEntry")))) {
            assertThatCode(
                    () -> {
                      blockingPoint.await();
                      blockingPoint.await();
                    })
                .doesNotThrowAnyException();
          }
          return nowMs.get();
        };
    content = new ContentDirectory(directory, verifications::add, _ -> null, clock);
    publishTitle(2_500);
    Files.createLink(directory.resolve("4.title"), titleFile);
    content.scanFiles();
    ExecutorService scanner = Executors.newSingleThreadExecutor();
    try {
      var _ =
          scanner.submit(() -> {
            content.scanFiles();
            return true;
          });
      blockingPoint.await(30, TimeUnit.SECONDS);
      nowMs.set(10_000);

      assertThat(content.getIntactTitleIds().cardinality()).isOne();
      assertThat(content.isReadable()).isTrue();

      Files.createLink(directory.resolve("5.title"), titleFile);
      assertThat(content.abandonBlockedScan()).isTrue();
      content.scanFiles();
      assertThat(content.getIntactTitleIds().stream()).hasSize(2).contains(5);
      assertThat(content.isScanned(3)).isNotEqualTo(content.isScanned(4));

      blockingPoint.await(30, TimeUnit.SECONDS);
      scanner.close();
      assertThat(content.getIntactTitleIds().stream()).containsExactly(3, 4, 5);
    } finally {
      scanner.shutdownNow();
    }
  }

  @Test
  void publishingQuarantinesAFileWhoseHeaderCannotBeRead() throws IOException {
    // A regular file whose first bytes give EIO.
    Files.createSymbolicLink(titleFile, Path.of("/proc/self/mem"));

    publishTitle(2_500);

    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
    assertThat(directory).isDirectoryContaining("glob:**.quarantined");
  }

  @Test
  void fileThatAnotherTitleOverwritesIsNotServedBeforeTheNextScan() throws IOException {
    publishTitle(2_500);
    Path input = Files.write(temporaryDirectory.resolve("other"), new byte[2_500]);
    try (StagedTitle staged =
        StagedTitle.stageTitle(TitleSource.readPath(input, PIECE_BYTES), directory, "")) {
      staged.commitUnsynced(4);
    }

    Files.write(titleFile, Files.readAllBytes(directory.resolve("4.title")));

    assertThatThrownBy(() -> content.findPiece(3, 0).readVerifiedBytes())
        .isInstanceOf(StoredPiece.DamagedException.class);
  }

  /** Keeps the modification time, as a failing disk does. */
  private void flipBit(int offset) throws IOException {
    FileTime time = Files.getLastModifiedTime(titleFile);
    byte[] bytes = Files.readAllBytes(titleFile);
    bytes[offset] ^= 1;
    Files.setLastModifiedTime(Files.write(titleFile, bytes), time);
  }

  private void runVerifications() {
    while (!verifications.isEmpty()) {
      verifications.remove().run();
    }
  }

  private byte[] publishTitle(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    Path input = Files.write(temporaryDirectory.resolve("input"), bytes);
    try (StagedTitle staged =
        StagedTitle.stageTitle(TitleSource.readPath(input, PIECE_BYTES), directory, "")) {
      staged.commitUnsynced(3);
    }
    content.scanFiles();
    return bytes;
  }
}
