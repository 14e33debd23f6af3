package com.sowatch.replication.raft;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps two running replicas with one node id from both counting toward quorums, as when a frozen
 * host resumes after its replacement. Each start of a replica is a new incarnation, whose survey
 * supersedes the node's others on every member. Thread-safe.
 */
final class IncarnationGuard {
  /** Not a field of any JRaft message. */
  private static final int FIELD_NUMBER = 1_000;

  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES + 1;

  /** Incarnations that are this close are from one process. */
  private static final long MAX_PROCESS_START_COUNT = 1L << 32;

  private final long ownIncarnation;
  private final UnknownFieldSet ownField;

  /**
   * By node id and incarnation, whether that is superseded. No entry is ever evicted, because a
   * frozen host can resume after any number of restarts of its replacement.
   */
  private final Map<Integer, NavigableMap<Long, Boolean>> incarnations = new HashMap<>();

  private Runnable listener = () -> {};

  /** A process numbers its incarnations consecutively, from a random start. */
  IncarnationGuard(long ownIncarnation) {
    this.ownIncarnation = ownIncarnation;
    ownField =
        UnknownFieldSet.newBuilder()
            .addField(
                FIELD_NUMBER, UnknownFieldSet.Field.newBuilder().addFixed64(ownIncarnation).build())
            .build();
  }

  /** Returns the sender's incarnation, which the chunks of a snapshot lack. */
  static Optional<Long> findIncarnation(Message message) {
    List<Long> values = message.getUnknownFields().getField(FIELD_NUMBER).getFixed64List();
    return values.stream().findFirst();
  }

  long getOwnIncarnation() {
    return ownIncarnation;
  }

  /** Serializes {@code message} with this replica's incarnation. */
  byte[] encodeMessage(Message message) {
    return message.toBuilder().setUnknownFields(ownField).build().toByteArray();
  }

  /** Records an incarnation, and returns false if it is superseded. */
  boolean admitIncarnation(int nodeId, long incarnation) {
    return !mergeEntry(nodeId, incarnation, false);
  }

  synchronized void supersedeOthers(int nodeId, long incarnation) {
    List.copyOf(getEntries(nodeId).keySet())
        .forEach(each -> mergeEntry(nodeId, each, each != incarnation));
  }

  synchronized boolean hasSupersededEntry(int nodeId) {
    return getEntries(nodeId).containsValue(true);
  }

  /** Returns, for each incarnation of {@code nodeId}, whether it is superseded. */
  synchronized Map<Long, Boolean> copyEntries(int nodeId) {
    return Map.copyOf(getEntries(nodeId));
  }

  /** {@code listener} runs after each change of the entries, and must not block. */
  synchronized void setListener(Runnable listener) {
    this.listener = listener;
  }

  /** Returns the input of {@link #mergeEntries}. */
  synchronized byte[] encodeEntries() {
    int count = incarnations.values().stream().mapToInt(Map::size).sum();
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + count * ENTRY_BYTES).putInt(count);
    incarnations.forEach((nodeId, entries) ->
        entries.forEach((incarnation, isSuperseded) ->
            buffer.putInt(nodeId).putLong(incarnation).put((byte) (isSuperseded ? 1 : 0))));
    return buffer.array();
  }

  void mergeEntries(ByteBuffer buffer) {
    for (int count = buffer.getInt(); count > 0; count--) {
      mergeEntry(buffer.getInt(), buffer.getLong(), buffer.get() != 0);
    }
  }

  private synchronized boolean mergeEntry(int nodeId, long incarnation, boolean isSuperseded) {
    NavigableMap<Long, Boolean> entries = getEntries(nodeId);
    Boolean previous = entries.get(incarnation);
    if (previous == null) {
      // One entry for each process, however often it restarts its replica.
      Long next = entries.higherKey(incarnation);
      if (next != null && isEarlierStart(incarnation, next)) {
        return true;
      }
      Long preceding = entries.lowerKey(incarnation);
      if (preceding != null && isEarlierStart(preceding, incarnation)) {
        entries.remove(preceding);
      }
    }
    boolean result = entries.merge(incarnation, isSuperseded, Boolean::logicalOr);
    if (previous == null || previous != result) {
      listener.run();
    }
    return result;
  }

  private static boolean isEarlierStart(long incarnation, long other) {
    return other - incarnation > 0 && other - incarnation < MAX_PROCESS_START_COUNT;
  }

  private NavigableMap<Long, Boolean> getEntries(int nodeId) {
    return incarnations.computeIfAbsent(nodeId, _ -> new TreeMap<>());
  }
}
