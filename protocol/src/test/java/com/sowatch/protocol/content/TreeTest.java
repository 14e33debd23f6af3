package com.sowatch.protocol.content;

import static com.sowatch.protocol.Title.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.protocol.Track;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeTest {
  private static final int PIECE_BYTES = 2 * BLOCK_BYTES + 100;

  private record Tree(byte[] bytes, TreeRoot root) {
    byte[] readPart(TreePart part) {
      return readRange(part.offset(), part.length());
    }

    byte[] readRange(long offset, int length) {
      return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    TreeHeader readHeader() {
      return TreeHeader.decode(root, readPart(root.locateHeader()));
    }

    byte[] readRecord(int piece) {
      TreeHeader header = readHeader();
      return readRange(header.locateRecord(piece), BlockHashes.computeRecordBytes(header.layout()));
    }
  }

  @Test
  void encodingMatchesTheDocumentedExample() throws IOException {
    Tree tree = buildTree("abcde".getBytes(US_ASCII), 3, null);

    assertThat(tree.root)
        .isEqualTo(
            new TreeRoot("f679c23ad11c6c14c6545654394bd0728502b54b7149b46572da1c3a7c82addf", 108));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 8, 9})
  void everyBlockMatchesItsRecord(int pieceCount) throws IOException {
    byte[] content = new byte[pieceCount * PIECE_BYTES - BLOCK_BYTES];
    new Random(pieceCount).nextBytes(content);
    Tree tree = buildTree(content, PIECE_BYTES, null);

    for (int piece = 0; piece < pieceCount; piece++) {
      BlockHashes hashes = BlockHashes.fromRecord(tree.readHeader(), piece, tree.readRecord(piece));
      int length = tree.readHeader().layout().getPieceLength(piece);
      for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
        int block = offset / BLOCK_BYTES;
        int start = piece * PIECE_BYTES + offset;
        int blockBytes = Math.min(BLOCK_BYTES, length - offset);
        assertThat(hashes.matchesBlock(block, ByteBuffer.wrap(content, start, blockBytes)))
            .isTrue();
        assertThat(hashes.matchesBlock(block, ByteBuffer.wrap(content, start, blockBytes - 1)))
            .isFalse();
        content[start]++;
        assertThat(hashes.matchesBlock(block, ByteBuffer.wrap(content, start, blockBytes)))
            .isFalse();
      }
    }
  }

  @Test
  void alteredTruncatedOrMovedRecordIsRefused() throws IOException {
    // All pieces have equal bytes, so only the indexes in the hashes tell their records apart.
    Tree tree = buildTree(new byte[5 * PIECE_BYTES], PIECE_BYTES, null);
    TreeHeader header = tree.readHeader();
    byte[] record = tree.readRecord(2);

    List<byte[]> wrongRecords =
        new ArrayList<>(List.of(tree.readRecord(3), Arrays.copyOf(record, record.length - 32)));
    for (int index = 0; index < record.length; index++) {
      byte[] altered = record.clone();
      altered[index] ^= 1;
      wrongRecords.add(altered);
    }

    for (byte[] wrong : wrongRecords) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> BlockHashes.fromRecord(header, 2, wrong));
    }
  }

  @Test
  void alteredHeaderIsRefused() throws IOException {
    Tree tree = buildTree(new byte[10], 3, null);
    byte[] header = tree.readPart(tree.root.locateHeader());
    header[60] ^= 1;

    assertThatIllegalArgumentException().isThrownBy(() -> TreeHeader.decode(tree.root, header));
  }

  @Test
  void everyFileIsFoundInOneSmallPage() throws IOException {
    byte[] playlist = new byte[60_000];
    new Random(1).nextBytes(playlist);
    List<FileIndex.Entry> files = new ArrayList<>();
    files.add(new FileIndex.Entry("master.m3u8", ByteBuffer.wrap(playlist, 0, 500), 0, 0));
    files.add(new FileIndex.Entry("vidéo/index.m3u8", ByteBuffer.wrap(playlist), 0, 0));
    for (int index = 0; index < 9_000; index++) {
      String path = "v%d/segment-%d.m4s".formatted(index / 1_800, index % 1_800);
      files.add(new FileIndex.Entry(path, ByteBuffer.allocate(0), index, 1));
    }
    var index = new FileIndex(List.of(new Track(0, 1, 4_000)), files);
    Tree tree = buildTree(new byte[9_000], PIECE_BYTES, index);
    TreeHeader header = tree.readHeader();

    assertThat(tree.root.headerBytes()).isLessThan(8_000);
    assertThat(header.entryPath()).isEqualTo("master.m3u8");
    assertThat(header.tracks()).isEqualTo(index.tracks());
    assertThat(header.pages()).allMatch(page -> page.part().length() < 8_000);
    for (FileIndex.Entry expected : files) {
      assertThat(findFile(tree, header, expected.path())).isEqualTo(expected);
    }
    for (String absent : List.of("", "a", "v9/segment-1.m4s", "z".repeat(40))) {
      assertThat(findFile(tree, header, absent)).isNull();
    }
  }

  private static FileIndex.@Nullable Entry findFile(Tree tree, TreeHeader header, String path) {
    TreePart page = header.locatePage(path);
    TreeFile file =
        page == null ? null : TreeFile.findInPage(page.verifyBytes(tree.readPart(page)), path);
    if (file == null || file.headPart() == null) {
      return file == null ? null : file.entry();
    }
    TreePart head = requireNonNull(file.headPart());
    return new FileIndex.Entry(
        path,
        head.verifyBytes(tree.readPart(head)),
        file.entry().tailOffset(),
        file.entry().tailLength());
  }

  private static Tree buildTree(byte[] content, int pieceBytes, @Nullable FileIndex index)
      throws IOException {
    var layout =
        new Manifest.Layout(
            content.length, pieceBytes, index == null ? 0 : index.getEncodedLength());
    ByteBuffer output = ByteBuffer.allocate(1 << 20);
    var writer =
        new TreeWriter(
            layout, index, (offset, bytes) -> output.put((int) offset, bytes, 0, bytes.limit()));
    ByteBuffer hashes = ByteBuffer.allocate(layout.getPieceCount() * Manifest.HASH_BYTES);
    for (int piece = 0; piece < layout.getPieceCount(); piece++) {
      ByteBuffer bytes = ByteBuffer.wrap(content, piece * pieceBytes, layout.getPieceLength(piece));
      writer.addPiece(piece, bytes);
      hashes.put(Manifest.hashBytes(bytes));
    }
    Manifest manifest = Manifest.fromHashes(content.length, pieceBytes, hashes.array(), index);
    return new Tree(output.array(), writer.finishTree(manifest.getDigest()));
  }
}
