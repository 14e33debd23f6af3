package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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
  void flippedBitInAnAppendNeverLeavesAGap() throws IOException {
    List<ControlTable.Page> states = new ArrayList<>(List.of(table.readAll()));
    int baseLength = (int) Files.size(path);
    for (String key : List.of("key0", "key1")) {
      writeValue(key, "changed");
      file.saveTable();
      states.add(table.readAll());
    }
    byte[] bytes = Files.readAllBytes(path);

    for (int bit = 8 * baseLength; bit < 8 * bytes.length; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(path, damaged);
      var loaded = new ControlTable();
      boolean isIntact = new TableFile(path, loaded).loadTable();
      assertThat(states.contains(loaded.readAll())).as("state after bit %d", bit).isTrue();
      assertThat(isIntact).as("bit %d", bit).isEqualTo(loaded.readAll().equals(states.getLast()));
    }
  }

  @Test
  void copyTakenDuringAnAppendIsABackup() throws IOException {
    int baseLength = (int) Files.size(path);
    writeValue("key0", "changed");
    file.saveTable();
    byte[] bytes = Files.readAllBytes(path);

    for (int length = baseLength; length < bytes.length; length++) {
      Files.write(path, Arrays.copyOf(bytes, length));
      assertThat(new ControlBackup(path).getValues("key")).hasSize(200);
    }
    Files.write(path, Arrays.copyOf(bytes, baseLength - 1));
    assertThatThrownBy(() -> new ControlBackup(path)).hasMessageContaining("damaged");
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
