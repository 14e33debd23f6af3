package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ShardTableTest {
  @Test
  void unknownFormatIsRefusedByName() {
    assertThatThrownBy(() -> new ShardTable().apply(new byte[] {2}))
        .hasMessageContaining("format version 2 is unknown");
  }

  @Test
  void splitRecordsFitTheLimitAndHaveTheSameEffect() {
    RecordWriter writer = new RecordWriter();
    RandomGenerator random = new SplittableRandom(1);
    for (int i = 0; i < 500; i++) {
      byte[] value = new byte[random.nextInt(87)];
      random.nextBytes(value);
      writer.putRecord(ShardTable.Kind.SOURCE, random.nextInt(100), value.length).put(value);
      writer.deleteRecord(ShardTable.Kind.SOURCE, random.nextInt(200));
    }
    byte[] records = writer.takeRecords();
    ShardTable expected = new ShardTable();
    expected.apply(records);

    List<byte[]> parts = ShardTable.splitRecords(records, 100);

    ShardTable actual = new ShardTable();
    parts.forEach(actual::apply);
    assertThat(parts).allSatisfy(part -> assertThat(part).hasSizeBetween(2, 100));
    assertThat(actual.takeSnapshot()).isEqualTo(expected.takeSnapshot());
  }
}
