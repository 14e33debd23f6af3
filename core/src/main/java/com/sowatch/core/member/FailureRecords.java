package com.sowatch.core.member;

import com.sowatch.core.reachability.FailedPairs;
import com.sowatch.core.reputation.Reputation;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import java.nio.ByteBuffer;

/**
 * Logs each peer's {@link Reputation} and {@link FailedPairs}, with the times that they have left.
 * The record is stored like a {@link LeaseHistory}, from which its odd length tells it apart.
 */
final class FailureRecords {
  /** A new leader adds about this much to the times of a peer that is not silent. */
  private static final int REFRESH_INTERVAL_MS = 8_000;

  private static final Reputation NO_REPUTATION = new Reputation();

  private FailureRecords() {}

  static boolean isFailureRecord(ByteBuffer value) {
    return value.remaining() % 2 == 1;
  }

  /** The id is stored inverted. */
  static long readPeerId(ByteBuffer value) {
    return ~value.getLong();
  }

  /** Reads what follows the peer's id in the record. */
  static void readRecord(Member peer, ByteBuffer value, long nowMs) {
    peer.record.failuresRefreshMs = nowMs;
    peer.reputation = Reputation.decode(value, nowMs);
    FailedPairs.decodePairs(peer, value, nowMs);
  }

  /** Deletes the record instead if nothing is left to store. */
  static void writeRecord(Member peer, RecordWriter writer, long nowMs) {
    Reputation reputation = peer.reputation == null ? NO_REPUTATION : peer.reputation;
    ByteBuffer pairs = FailedPairs.encodePairs(peer, nowMs);
    if (!reputation.hasAccuser() && !pairs.hasRemaining()) {
      deleteRecord(peer, writer);
      return;
    }
    peer.record.failuresRefreshMs = nowMs + REFRESH_INTERVAL_MS;
    int length = Long.BYTES + Reputation.ENCODED_BYTES + pairs.remaining();
    ByteBuffer value = writer.putRecord(ShardTable.Kind.SHARED_ENDPOINT, computeKey(peer), length);
    reputation.encode(value.putLong(~peer.peerId), nowMs);
    value.put(pairs);
  }

  static void deleteRecord(Member peer, RecordWriter writer) {
    if (peer.record.failuresRefreshMs != Long.MAX_VALUE) {
      peer.record.failuresRefreshMs = Long.MAX_VALUE;
      writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, computeKey(peer));
    }
  }

  private static long computeKey(Member peer) {
    return ~Hashing.mixBits(peer.peerId);
  }
}
