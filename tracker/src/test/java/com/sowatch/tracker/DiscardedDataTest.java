package com.sowatch.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscardedDataTest {
  @Test
  void startMovesDataOnlyAfterAnInterruptedDiscard(@TempDir Path directory) throws IOException {
    Path table = Files.createFile(directory.resolve("control-table.gz"));
    DiscardedData.finishDiscard(directory);
    assertThat(table).exists();

    Files.createDirectories(directory.resolve("discarded.tmp/replication"));
    DiscardedData.finishDiscard(directory);

    assertThat(directory.toFile().listFiles())
        .singleElement()
        .satisfies(each -> assertThat(each.list()).containsOnly("control-table.gz", "replication"));
  }
}
