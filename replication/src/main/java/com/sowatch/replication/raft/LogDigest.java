package com.sowatch.replication.raft;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a replica has in its log, in enough detail to tell two histories of one group apart.
 *
 * @param entries some consecutive entries, by index
 */
record LogDigest(
    long incarnation,
    long appliedIndex,
    long appliedEntryTerm,
    long lastEntryTerm,
    Map<Long, Entry> entries) {
  /** {@code checksum} covers the entry's data. */
  record Entry(long term, long checksum) {}

  static LogDigest decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    var digest =
        new LogDigest(
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            new TreeMap<>());
    while (buffer.hasRemaining()) {
      digest.entries.put(buffer.getLong(), new Entry(buffer.getLong(), buffer.getLong()));
    }
    return digest;
  }

  /** Returns whether one index has the same term but other data, which Raft never produces. */
  boolean contradicts(LogDigest other) {
    return entries.entrySet().stream()
        .anyMatch(each -> {
          Entry entry = other.entries.get(each.getKey());
          return entry != null
              && entry.term == each.getValue().term
              && entry.checksum != each.getValue().checksum;
        });
  }

  /** Returns whether the entries are equal at each index that both have. */
  boolean agreesWith(LogDigest other) {
    return entries.entrySet().stream()
        .allMatch(each ->
            other.entries.getOrDefault(each.getKey(), each.getValue()).equals(each.getValue()));
  }

  byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate((4 + 3 * entries.size()) * Long.BYTES)
            .putLong(incarnation)
            .putLong(appliedIndex)
            .putLong(appliedEntryTerm)
            .putLong(lastEntryTerm);
    entries.forEach(
        (index, entry) -> buffer.putLong(index).putLong(entry.term).putLong(entry.checksum));
    return buffer.array();
  }
}
