package com.sowatch.core.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The replicated state of a shard: opaque records by kind and key. Applying a batch decides nothing
 * and maintains no index, so a follower pays one hash lookup for a record. A new leader builds its
 * working state from the table. Not thread-safe.
 *
 * <p>A batch and a snapshot have one format: a version byte, then for each record its kind (1
 * byte), key (8) and length (4; -1 deletes it), and its value, all big-endian. In a batch, a kind
 * with {@link #PATCH_FLAG} changes parts of a stored value instead: for each part, the record has
 * its offset (4), length (4) and bytes.
 */
public final class ShardTable {
  static final byte FORMAT_VERSION = 3;
  static final int HEADER_BYTES = 13;
  static final int DELETED = -1;
  static final int PATCH_FLAG = 0x40;
  static final int PATCH_PART_HEADER_BYTES = 8;

  private static final int PREFETCH_COUNT = 64;

  /** The kinds of record. */
  public enum Kind {
    MAP_VERSION(0),
    SOURCE(1),
    LEASE(2),
    RETENTION_EPOCH(3),
    SHARED_ENDPOINT(4),
    SHARD_COUNT(5),
    DORMANT_PEER(6);

    final byte code;

    Kind(int code) {
      this.code = (byte) code;
    }
  }

  /** Receives a record. {@code value} is valid only during the call. */
  public interface RecordConsumer {
    void accept(long key, ByteBuffer value);
  }

  private final int[] prefetchKinds = new int[PREFETCH_COUNT];
  private final long[] prefetchKeys = new long[PREFETCH_COUNT];
  private final long[] prefetchLocations = new long[PREFETCH_COUNT];
  private final CellPrefetcher cellPrefetcher = new CellPrefetcher(PREFETCH_COUNT);
  private RecordStore[] storesByKind = createStores();

  /** Stored so that the compiler keeps the reads of {@link #prefetchRecords}. */
  @SuppressWarnings("unused")
  private long checksum;

  /** Applies the records of one batch. */
  public void apply(byte[] records) {
    apply(ByteBuffer.wrap(records));
  }

  /** Applies the records of one batch, consuming {@code records}. */
  public void apply(ByteBuffer records) {
    byte version = records.get();
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "shard record format version " + version + " is unknown; expected " + FORMAT_VERSION);
    }
    while (records.hasRemaining()) {
      int count = prefetchRecords(records);
      for (int i = 0; i < count; i++) {
        applyRecord(records, prefetchLocations[i]);
      }
    }
  }

  /**
   * Lets the cache misses of the next records overlap, and returns their number. Each loop is
   * short, because the processor overlaps only the misses within a few hundred instructions.
   */
  private int prefetchRecords(ByteBuffer records) {
    int count = 0;
    for (int offset = records.position();
        count < PREFETCH_COUNT && offset < records.limit();
        offset += getRecordLength(records, offset)) {
      prefetchKinds[count] = records.get(offset) & ~PATCH_FLAG;
      prefetchKeys[count++] = records.getLong(offset + 1);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += storesByKind[prefetchKinds[i]].touchSlot(prefetchKeys[i]);
    }
    for (int i = 0; i < count; i++) {
      prefetchLocations[i] = storesByKind[prefetchKinds[i]].guessLocation(prefetchKeys[i]);
    }
    for (int i = 0; i < count; i++) {
      storesByKind[prefetchKinds[i]].addPrefetch(prefetchLocations[i], cellPrefetcher);
    }
    checksum = sum + cellPrefetcher.touchCells();
    return count;
  }

  private void applyRecord(ByteBuffer records, long guessedLocation) {
    int kind = records.get();
    RecordStore store = storesByKind[kind & ~PATCH_FLAG];
    long key = records.getLong();
    int length = records.getInt();
    if (length == DELETED) {
      store.removeValue(key);
    } else if ((kind & PATCH_FLAG) == 0) {
      store.putValue(key, guessedLocation, records, length);
    } else {
      for (int end = records.position() + length; records.position() < end; ) {
        store.patchValue(key, records.getInt(), records, records.getInt());
      }
    }
  }

  /** Includes the header. */
  private static int getRecordLength(ByteBuffer records, int offset) {
    return HEADER_BYTES + Math.max(0, records.getInt(offset + HEADER_BYTES - Integer.BYTES));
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
      int length = getRecordLength(ByteBuffer.wrap(records), offset);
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
    int valueBytes = Arrays.stream(storesByKind).mapToInt(RecordStore::getValueBytes).sum();
    ByteBuffer snapshot =
        ByteBuffer.allocate(1 + HEADER_BYTES * getRecordCount() + valueBytes).put(FORMAT_VERSION);
    for (Kind kind : Kind.values()) {
      forEachRecord(
          kind,
          (key, value) ->
              snapshot.put(kind.code).putLong(key).putInt(value.remaining()).put(value));
    }
    return snapshot.array();
  }

  /** Replaces the table's content. */
  public void restore(byte[] snapshot) {
    storesByKind = createStores();
    apply(snapshot);
  }

  public int getRecordCount() {
    int count = 0;
    for (RecordStore store : storesByKind) {
      count += store.getRecordCount();
    }
    return count;
  }

  public int getRecordCount(Kind kind) {
    return storesByKind[kind.code].getRecordCount();
  }

  public void forEachRecord(Kind kind, RecordConsumer consumer) {
    storesByKind[kind.code].forEachRecord(consumer);
  }

  private static RecordStore[] createStores() {
    return Arrays.stream(Kind.values()).map(_ -> new RecordStore()).toArray(RecordStore[]::new);
  }
}
