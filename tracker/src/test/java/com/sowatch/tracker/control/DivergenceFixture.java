package com.sowatch.tracker.control;

import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A tracker that can lose writes, and two followers. */
abstract class DivergenceFixture {
  @TempDir Path directory;
  final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  final ModelFollower server = new ModelFollower("server-1", signer);
  final ModelFollower other = new ModelFollower("server-2", signer);
  MockControlGroup group;
  MockControlGroup.Node node;

  @BeforeEach
  void startGroup() throws IOException {
    group = new MockControlGroup(directory);
    node = group.addNode();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  /** Lets {@code follower} poll, and then takes the trackers back to {@code table}. */
  void loseWrites(ModelFollower follower, ControlTable.Page table, boolean isRestore)
      throws Exception {
    follower.pollNode(node);
    group.close();
    group = new MockControlGroup(directory, table, isRestore);
    node = group.addNode();
    node.store.confirmCopy();
  }

  List<DivergedTitle> importAll() throws InterruptedException {
    return node.resolveTitles(DivergenceSelection.ALL, true);
  }
}
