package com.sowatch.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardTableTest {
  @Test
  void unknownFormatIsRefusedByName() {
    assertThatThrownBy(() -> new ShardTable().apply(new byte[] {9}))
        .hasMessageContaining("format version 9 is unknown");
  }

  /** With few lengths, a prefetched location often holds another key when its record is applied. */
  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void snapshotHasTheEffectOfEveryPutPatchAndDeletion(int lengthCount) {
    RecordWriter writer = new RecordWriter();
    Map<Long, ByteBuffer> expected = new HashMap<>();
    RandomGenerator random = new SplittableRandom(1);
    for (int i = 0; i < 5_000; i++) {
      long key = random.nextLong(-50, 50);
      byte[] bytes = new byte[random.nextInt(lengthCount)];
      random.nextBytes(bytes);
      ByteBuffer stored = expected.get(key);
      if (random.nextInt(3) == 0) {
        writer.deleteRecord(ShardTable.Kind.SOURCE, key);
        expected.remove(key);
      } else if (stored != null && random.nextBoolean()) {
        int offset = random.nextInt(stored.capacity() + 1);
        writer.patchRecord(ShardTable.Kind.SOURCE, key, 1, bytes.length);
        writer.startPatchPart(offset, bytes.length).put(bytes);
        int length = Math.max(stored.capacity(), offset + bytes.length);
        expected.put(key, ByteBuffer.allocate(length).put(0, stored.array()).put(offset, bytes));
      } else {
        writer.putRecord(ShardTable.Kind.SOURCE, key, bytes.length).put(bytes);
        expected.put(key, ByteBuffer.wrap(bytes));
      }
    }
    ShardTable table = new ShardTable();
    table.apply(writer.takeRecords());

    table.restore(table.takeSnapshot());

    Map<Long, ByteBuffer> actual = new HashMap<>();
    table.forEachRecord(
        ShardTable.Kind.SOURCE,
        (key, value) -> actual.put(key, ByteBuffer.allocate(value.remaining()).put(value).flip()));
    assertThat(actual).isEqualTo(expected);
    assertThat(table.getRecordCount()).isEqualTo(expected.size());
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
