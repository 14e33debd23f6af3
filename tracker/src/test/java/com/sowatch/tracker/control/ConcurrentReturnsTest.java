package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentReturnsTest {
  @Test
  void recordsThatAnotherFollowerHasReturnedNeedNoTransaction(@TempDir Path directory)
      throws Exception {
    var signer = new DocumentSigner(KeyRing.generate(), "catalogue");
    try (var lost = new MockControlGroup(directory);
        var empty = new MockControlGroup(directory)) {
      MockControlGroup.Node source = lost.addNode();
      source.publishTitle("film", 1);
      List<SignedTitleRecord> records = source.catalogue.readChanges(0, signer, "", "").records();
      MockControlGroup.Node node = empty.addNode();
      node.catalogue.mergeRecords(records, signer);
      node.isPartitioned = true;

      assertThat(node.catalogue.mergeRecords(records, signer)).isEmpty();
    }
  }
}
