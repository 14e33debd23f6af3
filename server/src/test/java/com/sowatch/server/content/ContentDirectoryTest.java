package com.sowatch.server.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentDirectoryTest {
  private static final int PIECE_BYTES = 1_000;

  private final List<Runnable> verifications = new ArrayList<>();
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
    verifications.forEach(Runnable::run);
    assertThat(content.getIntactTitleIds().stream()).containsExactly(3);
  }

  @Test
  void damagedFileIsNotReportedUntilItIsPublishedAgain() throws IOException {
    publishTitle(2_500);
    byte[] bytes = Files.readAllBytes(titleFile);
    bytes[bytes.length - 1] ^= 1;
    Files.write(titleFile, bytes);

    content.scanFiles();
    verifications.forEach(Runnable::run);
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

  private byte[] publishTitle(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    Path input = Files.write(temporaryDirectory.resolve("input"), bytes);
    try (StagedTitle staged = StagedTitle.stageFile(input, directory, PIECE_BYTES)) {
      staged.commit(3);
    }
    content.scanFiles();
    return bytes;
  }
}
