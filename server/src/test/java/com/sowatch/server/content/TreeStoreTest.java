package com.sowatch.server.content;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreeStoreTest {
  private static final Title TITLE = new Title(3, 250_000, 100_000, 1_000);

  @TempDir Path directory;
  private ContentDirectory content;
  private CatalogueEntry entry;
  private TreeRoot root;
  private Path treePath;
  private byte[] treeBytes;

  @BeforeEach
  void publishTitle() throws IOException {
    byte[] bytes = new byte[(int) TITLE.byteCount()];
    new Random(1).nextBytes(bytes);
    var source =
        TitleSource.readPath(Files.write(directory.resolve("input"), bytes), TITLE.pieceBytes());
    try (StagedTitle staged = StagedTitle.stageTitle(source, directory, "")) {
      staged.commitUnsynced(TITLE.id());
      entry = new CatalogueEntry("film", TITLE, staged.getManifest().getDigest());
      root = requireNonNull(staged.getTreeRoot());
    }
    content = new ContentDirectory(directory, Runnable::run);
    content.scanFiles();
    treePath = StagedTree.resolvePath(directory, entry.manifestDigest());
    treeBytes = Files.readAllBytes(treePath);
  }

  @Test
  void missingTreeIsRebuiltAfterARequest() throws IOException {
    Files.delete(treePath);

    assertThat(content.findTree(TITLE.id())).isNull();
    content.repairTrees();

    assertThat(requireNonNull(content.findTree(TITLE.id())).path()).hasBinaryContent(treeBytes);
  }

  @Test
  void damagedTreeIsRebuiltAfterARequest() throws IOException {
    content.findTree(TITLE.id());
    content.repairTrees();
    Files.write(treePath, new byte[treeBytes.length - 1]);

    content.findTree(TITLE.id());
    content.repairTrees();

    assertThat(treePath).hasBinaryContent(treeBytes);
  }

  @Test
  void treeOfAnotherTitleIsRebuiltAfterARequest() throws IOException {
    Path input = Files.write(directory.resolve("other"), new byte[(int) TITLE.byteCount()]);
    var source = TitleSource.readPath(input, TITLE.pieceBytes());
    try (StagedTitle other = StagedTitle.stageTitle(source, directory, "")) {
      other.commitUnsynced(TITLE.id() + 1);
      Path otherPath = StagedTree.resolvePath(directory, other.getManifest().getDigest());
      Files.write(treePath, Files.readAllBytes(otherPath));
    }

    content.findTree(TITLE.id());
    content.repairTrees();

    assertThat(treePath).hasBinaryContent(treeBytes);
  }

  @Test
  void titleFileGivesThePublishersRoot() throws IOException {
    assertThat(TreeStore.buildTree(directory, entry, "")).isEqualTo(root);
  }

  @Test
  void damagedTitleGetsNoTree() throws IOException {
    Files.delete(treePath);
    Path titlePath = TitleFile.resolvePath(directory, TITLE.id());
    byte[] bytes = Files.readAllBytes(titlePath);
    bytes[bytes.length - 1]++;
    Files.write(titlePath, bytes);

    assertThatIOException().isThrownBy(() -> TreeStore.buildTree(directory, entry, ""));

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("input", "3.title");
  }

  @Test
  void treeIsDeletedWithItsTitle() throws IOException {
    content.deleteUnusedTrees();
    content.deleteUnusedTrees();
    Files.delete(TitleFile.resolvePath(directory, TITLE.id()));
    content.scanFiles();

    content.deleteUnusedTrees();
    assertThat(treePath).exists();
    content.deleteUnusedTrees();

    assertThat(treePath).doesNotExist();
  }
}
