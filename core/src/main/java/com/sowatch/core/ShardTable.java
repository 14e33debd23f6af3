package com.sowatch.core;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The replicated state of a shard: opaque records by kind and key. Applying a batch decides nothing
 * and maintains no index, so a follower pays one hash lookup for a record. A new leader builds its
 * {@link Shard} from the table. Not thread-safe.
 *
 * <p>A batch and a snapshot have one format: a version byte, then for each record its kind (1
 * byte), key (8) and length (4; -1 deletes it), and its value, all big-endian.
 */
public final class ShardTable {
  static final byte FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 13;
  static final int DELETED = -1;

  enum Kind {
    MAP_VERSION(0),
    SOURCE(1),
    LEASE(2);

    final byte code;

    Kind(int code) {
      this.code = (byte) code;
    }
  }

  /** Receives a record's key and value. */
  interface RecordConsumer {
    void accept(long key, ByteBuffer value);
  }

  private final List<Long2ObjectHashMap<byte[]>> recordsByKind =
      Arrays.stream(Kind.values()).map(_ -> new Long2ObjectHashMap<byte[]>()).toList();
  private int snapshotBytes = 1;

  /** Applies the records of one {@link Batch}. */
  public void apply(byte[] records) {
    apply(ByteBuffer.wrap(records));
  }

  /** Applies the records of one {@link Batch}, consuming {@code records}. */
  public void apply(ByteBuffer records) {
    byte version = records.get();
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "shard record format version " + version + " is unknown; expected " + FORMAT_VERSION);
    }
    while (records.hasRemaining()) {
      Long2ObjectHashMap<byte[]> recordsByKey = recordsByKind.get(records.get());
      long key = records.getLong();
      int length = records.getInt();
      byte[] value = length == DELETED ? recordsByKey.remove(key) : recordsByKey.get(key);
      if (value != null) {
        snapshotBytes -= HEADER_BYTES + value.length;
      }
      if (length != DELETED) {
        // Most updates keep their length; overwriting them keeps garbage out of the old generation.
        if (value == null || value.length != length) {
          value = new byte[length];
          recordsByKey.put(key, value);
        }
        records.get(value);
        snapshotBytes += HEADER_BYTES + length;
      }
    }
  }

  /**
   * Divides a batch's records into parts of at most {@code maxBytes}, for a log that limits its
   * entries. Records are independent, so a leader may inherit any prefix of the parts.
   */
  public static List<byte[]> splitRecords(byte[] records, int maxBytes) {
    if (records.length <= maxBytes) {
      return List.of(records);
    }
    List<byte[]> parts = new ArrayList<>();
    ByteBuffer part = ByteBuffer.allocate(maxBytes).put(FORMAT_VERSION);
    for (int offset = 1; offset < records.length; ) {
      int valueLength = ByteBuffer.wrap(records).getInt(offset + HEADER_BYTES - Integer.BYTES);
      int length = HEADER_BYTES + Math.max(0, valueLength);
      if (length > part.remaining()) {
        parts.add(Arrays.copyOf(part.array(), part.position()));
        part.position(1);
      }
      part.put(records, offset, length);
      offset += length;
    }
    parts.add(Arrays.copyOf(part.array(), part.position()));
    return parts;
  }

  /** Returns a copy of the whole table, for {@link #restore}. */
  public byte[] takeSnapshot() {
    ByteBuffer snapshot = ByteBuffer.allocate(snapshotBytes).put(FORMAT_VERSION);
    for (int kind = 0; kind < recordsByKind.size(); kind++) {
      byte kindByte = (byte) kind;
      recordsByKind
          .get(kind)
          .forEachLong(
              (key, value) -> snapshot.put(kindByte).putLong(key).putInt(value.length).put(value));
    }
    return snapshot.array();
  }

  /** Replaces the table's content. */
  public void restore(byte[] snapshot) {
    recordsByKind.forEach(Long2ObjectHashMap::clear);
    snapshotBytes = 1;
    apply(snapshot);
  }

  public int getRecordCount() {
    return recordsByKind.stream().mapToInt(Long2ObjectHashMap::size).sum();
  }

  int getRecordCount(Kind kind) {
    return recordsByKind.get(kind.code).size();
  }

  void forEachRecord(Kind kind, RecordConsumer consumer) {
    recordsByKind
        .get(kind.code)
        .forEachLong((key, value) -> consumer.accept(key, ByteBuffer.wrap(value)));
  }
}
