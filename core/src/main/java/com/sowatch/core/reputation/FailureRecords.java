package com.sowatch.core.reputation;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.reachability.FailedPairs;
import com.sowatch.core.reachability.Relays;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * Logs each peer's {@link Reputation}, {@link FailedPairs} and suspension as a relay, with the
 * times that they have left. The record is stored like a {@link LeaseHistories lease history}, from
 * which its odd length tells it apart.
 */
public final class FailureRecords {
  /** A new leader adds about this much to the times of a peer that is not silent. */
  private static final int REFRESH_INTERVAL_MS = 8_000;

  /** The same if only pairs have failed, as is true of most busy peers. Those last 10 minutes. */
  private static final int PAIR_REFRESH_INTERVAL_MS = 120_000;

  /**
   * A suspension is stored as a pair with this key, which earlier releases match with no address.
   */
  private static final long SUSPENSION_KEY = 4;

  private static final int PAIR_BYTES = Long.BYTES + Integer.BYTES;
  private static final Reputation NO_REPUTATION = new Reputation();

  /** When the peer's record is next rewritten; never if it has none. */
  private static final TimeColumn REFRESH_MS = MemberLayout.FAILURE_RECORDS.addTime();

  private final Rows rows;
  private final Members members;
  private final Reputations reputations;
  private final FailedPairs failedPairs;
  private final Relays relays;
  private final RecordWriter writer;

  public FailureRecords(
      Rows rows,
      Members members,
      Reputations reputations,
      FailedPairs failedPairs,
      Relays relays,
      RecordWriter writer) {
    this.rows = rows;
    this.members = members;
    this.reputations = reputations;
    this.failedPairs = failedPairs;
    this.relays = relays;
    this.writer = writer;
  }

  public static boolean isFailureRecord(ByteBuffer value) {
    return value.remaining() % 2 == 1;
  }

  /** Consumes nothing. The id is stored inverted. */
  public static long getPeerId(ByteBuffer value) {
    return ~value.getLong(value.position());
  }

  public void loadRecord(int peer, ByteBuffer value, long nowMs) {
    value.getLong();
    rows.set(peer, REFRESH_MS, nowMs);
    reputations.setReputation(peer, Reputation.decode(value, nowMs));
    long originKey = value.hasRemaining() ? value.getLong() : 0;
    while (value.hasRemaining()) {
      long key = value.getLong();
      int durationMs = value.getInt();
      if (key == SUSPENSION_KEY) {
        relays.suspendRelay(peer, durationMs, nowMs);
      } else {
        failedPairs.loadPair(peer, originKey, key, nowMs + durationMs);
      }
    }
  }

  /** Call for each exchange, or a later leader would restart the member's backoff. */
  public void refreshRecord(int member, long nowMs) {
    long refreshMs = rows.get(member, REFRESH_MS);
    if (refreshMs != NEVER && nowMs >= refreshMs) {
      writeRecord(member, nowMs);
    }
  }

  /** Deletes the record instead if nothing is left to store. A server has none. */
  public void writeRecord(int source, long nowMs) {
    if (members.isServer(source)) {
      return;
    }
    Reputation reputation =
        Objects.requireNonNullElse(reputations.findReputation(source), NO_REPUTATION);
    ByteBuffer pairs = encodePairs(source, nowMs);
    if (!reputation.hasReporter() && !pairs.hasRemaining()) {
      deleteRecord(source);
      return;
    }
    boolean hasOnlyPairs = !reputation.hasReporter() && !relays.isSuspended(source, nowMs);
    rows.set(
        source,
        REFRESH_MS,
        nowMs + (hasOnlyPairs ? PAIR_REFRESH_INTERVAL_MS : REFRESH_INTERVAL_MS));
    int length = Long.BYTES + Reputation.ENCODED_BYTES + pairs.remaining();
    ByteBuffer value =
        writer.putRecord(ShardTable.Kind.SHARED_ENDPOINT, computeKey(source), length);
    reputation.encode(value.putLong(~members.getPeerId(source)), nowMs);
    value.put(pairs);
  }

  public void deleteRecord(int peer) {
    if (rows.get(peer, REFRESH_MS) != NEVER) {
      rows.set(peer, REFRESH_MS, NEVER);
      writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, computeKey(peer));
    }
  }

  /** Returns an even number of bytes, which is 0 without a pair or a suspension. */
  private ByteBuffer encodePairs(int peer, long nowMs) {
    List<FailedPairs.Pair> pairs = failedPairs.listPairs(peer, nowMs);
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES + (1 + pairs.size()) * PAIR_BYTES);
    value.putLong(failedPairs.getOriginKey(peer));
    for (FailedPairs.Pair pair : pairs) {
      value.putLong(pair.addressKey()).putInt((int) (pair.expiryMs() - nowMs));
    }
    int suspensionMs = relays.getRemainingSuspensionMs(peer, nowMs);
    if (suspensionMs > 0) {
      value.putLong(SUSPENSION_KEY).putInt(suspensionMs);
    }
    return value.position() == Long.BYTES ? value.limit(0) : value.flip();
  }

  private long computeKey(int peer) {
    return ~Hashing.mixBits(members.getPeerId(peer));
  }
}
