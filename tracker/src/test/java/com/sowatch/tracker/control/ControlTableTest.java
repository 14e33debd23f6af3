package com.sowatch.tracker.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ControlTableTest {
  private final ControlTable table = new ControlTable();

  @Test
  void logEntryOfAnUnknownFormatIsRefusedByName() {
    ByteBuffer entry = UTF_8.encode("{\"format\": \"sowatch-control-entry/2\"}");

    assertThatThrownBy(() -> new ControlMachine(() -> {}).applyEntry(entry))
        .hasMessageContaining("sowatch-control-entry/2");
  }

  @Test
  void staleExpectationChangesNothingEvenAfterDeletion() {
    writeValue("key", "a");
    writeValue("key", null);

    assertThat(table.applyTransaction(new Transaction(Map.of("key", 0L), Map.of("x", "b"))))
        .isFalse();
    assertThat(table.getValues("")).isEmpty();
    assertThat(table.getRevision()).isEqualTo(2);
  }

  @Test
  void prefixHasValuesOnlyWithALiveKey() {
    writeValue("servers/1", "a");
    writeValue("servers/1", null);
    writeValue("titles/1", "b");
    assertThat(table.hasValues("servers/")).isFalse();

    writeValue("servers/2", "c");

    assertThat(table.hasValues("servers/")).isTrue();
  }

  @Test
  void pagedCopyConvergesWhileTheTableChanges() {
    var random = new Random(1);
    var copy = new ControlTable();
    int partialPageCount = 0;
    for (int round = 0; round < 200; round++) {
      for (int i = 0; i < 5; i++) {
        writeValue("key" + random.nextInt(40), random.nextInt(4) == 0 ? null : "value" + round);
      }
      ControlTable.Page page = table.readPage(copy.getRevision(), 1 + random.nextInt(120));
      copy.applyPage(page, false);
      if (page.isLast()) {
        assertThat(copy.readAll()).isEqualTo(table.readAll());
      } else {
        partialPageCount++;
      }
    }
    assertThat(partialPageCount).isBetween(20, 180);
  }

  @Test
  void pageNeverSplitsTransaction() {
    table.applyTransaction(new Transaction(Map.of(), Map.of("a", "1", "b", "2")));
    writeValue("c", "3");

    assertThat(table.readPage(0, 1).entries())
        .extracting(ControlTable.Entry::key)
        .containsExactly("a", "b");
  }

  @Test
  void storedFormRoundTripsAndDetectsDamage() throws IOException {
    writeValue("key", "é");
    byte[] bytes = TableFormat.encodeTable(table.readAll());
    assertThat(TableFormat.decodeTable(new ByteArrayInputStream(bytes))).isEqualTo(table.readAll());

    bytes[bytes.length / 2] ^= 1;
    assertThatThrownBy(() -> TableFormat.decodeTable(new ByteArrayInputStream(bytes)))
        .isInstanceOf(IOException.class);
  }

  private void writeValue(String key, String value) {
    table.applyTransaction(new Transaction(Map.of(), Collections.singletonMap(key, value)));
  }
}
