package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFileTest {
  private final ControlTable table = new ControlTable();
  private Path path;
  private TableFile file;

  @BeforeEach
  void saveLargeTable(@TempDir Path directory) throws IOException {
    path = directory.resolve("control-table.gz");
    file = new TableFile(path, table);
    for (int i = 0; i < 200; i++) {
      writeValue("key" + i, UUID.randomUUID().toString());
    }
    file.saveTable();
  }

  @Test
  void changeIsAppendedUntilTheFileHasDoubled() throws IOException {
    byte[] base = Files.readAllBytes(path);

    writeValue("key0", null);
    file.saveTable();
    assertThat(Files.readAllBytes(path))
        .startsWith(base)
        .hasSizeBetween(base.length + 1, base.length + 300);

    for (int i = 0; i < 100; i++) {
      assertThat(loadTable()).isEqualTo(table.readAll());
      writeValue("key1", "value" + i);
      file.saveTable();
    }
    assertThat(Files.size(path)).isLessThan(2L * base.length + 600);
  }

  @Test
  void tornAppendLosesOnlyItself() throws IOException {
    writeValue("key0", "first");
    file.saveTable();
    ControlTable.Page expected = table.readAll();
    int intactLength = (int) Files.size(path);
    writeValue("key0", "second");
    file.saveTable();
    byte[] bytes = Files.readAllBytes(path);

    // The last two bytes are zero anyway.
    for (int length = intactLength; length < bytes.length - 3; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      Files.write(path, truncated);
      assertThat(loadTable()).isEqualTo(expected);
      Files.write(path, Arrays.copyOf(truncated, bytes.length));
      assertThat(loadTable()).isEqualTo(expected);
    }
  }

  @Test
  void tableOfANewEpochReplacesTheFile() throws IOException {
    var entry = new ControlTable.Entry("other", "value", 1);
    table.applyPage(
        new ControlTable.Page(Collections.singletonList(entry), 1L << 32, 1L << 32), true);
    file.saveTable();

    assertThat(loadTable().entries()).containsExactly(entry);
  }

  private void writeValue(String key, String value) {
    table.applyTransaction(
        new Transaction(Map.of(), Collections.singletonMap(key, value), false, null));
  }

  private ControlTable.Page loadTable() throws IOException {
    var loaded = new ControlTable();
    new TableFile(path, loaded).loadTable();
    return loaded.readAll();
  }
}
