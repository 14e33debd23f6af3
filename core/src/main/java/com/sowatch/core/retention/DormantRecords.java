package com.sowatch.core.retention;

import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reachability;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Logs where dormant peers are and how to wake them. They return only after minutes, so a new
 * leader would otherwise lose the cached titles for that long.
 */
final class DormantRecords {
  private static final int RECORD_BYTES = 19;
  private static final int MAX_LOADS_PER_TICK = 1_000;
  private static final int MAX_LOADED_RANGES_PER_TICK = 16_384;

  /** By stored code. */
  private static final List<Reachability> REACHABILITIES =
      List.of(
          Reachability.UNKNOWN,
          Reachability.OPEN,
          Reachability.INDEPENDENT_MAPPING,
          Reachability.DEPENDENT_MAPPING,
          Reachability.UDP_BLOCKED);

  private final RecordWriter writer;
  private final MemberRegistry members;

  /** Keys and values. Finding their members at once would delay the start of the term. */
  private ByteBuffer inherited;

  DormantRecords(ShardTable table, RecordWriter writer, MemberRegistry members) {
    this.writer = writer;
    this.members = members;
    int count = table.getRecordCount(ShardTable.Kind.DORMANT_PEER);
    ByteBuffer copy = ByteBuffer.allocate(count * (Long.BYTES + RECORD_BYTES));
    table.forEachRecord(
        ShardTable.Kind.DORMANT_PEER, (peerId, value) -> copy.putLong(peerId).put(value));
    inherited = copy.flip();
  }

  /** Logs what has changed. {@code wakeShardId} may be {@link CacheState#NO_SHARD}. */
  void updateRecord(Member peer, int wakeShardId, Reachability reachability) {
    CacheState state = peer.cache;
    Endpoint address = peer.getAddress();
    if (wakeShardId == CacheState.NO_SHARD) {
      deleteRecord(peer);
    } else if (wakeShardId != state.wakeShardId
        || reachability != state.reachability
        || state.address == null
        || !state.address.hasSameAddress(address)) {
      state.wakeShardId = wakeShardId;
      state.address = address;
      writer
          .putRecord(ShardTable.Kind.DORMANT_PEER, peer.peerId, RECORD_BYTES)
          .putLong(address.addressHigh())
          .putLong(address.addressLow())
          .putShort((short) wakeShardId)
          .put((byte) REACHABILITIES.indexOf(reachability));
    }
    // Storing even the same reference makes the collector scan the member.
    if (state.reachability != reachability) {
      state.reachability = reachability;
    }
  }

  void deleteRecord(Member peer) {
    if (peer.cache.wakeShardId != CacheState.NO_SHARD) {
      peer.cache.wakeShardId = CacheState.NO_SHARD;
      writer.deleteRecord(ShardTable.Kind.DORMANT_PEER, peer.peerId);
    }
  }

  /** Passes some more of the peers that only earlier leaders have heard to {@code listener}. */
  void loadInheritedPeers(Consumer<Member> listener) {
    int rangeCount = 0;
    for (int i = 0;
        i < MAX_LOADS_PER_TICK
            && rangeCount < MAX_LOADED_RANGES_PER_TICK
            && inherited.hasRemaining();
        i++) {
      long peerId = inherited.getLong();
      var address = new Endpoint(inherited.getLong(), inherited.getLong(), 0);
      int wakeShardId = inherited.getShort();
      Reachability reachability = REACHABILITIES.get(inherited.get());
      Member peer = members.findMember(peerId);
      if (peer != null && peer.session.sender == null) {
        peer.family = address.getFamily();
        peer.cache.address = address;
        peer.cache.wakeShardId = wakeShardId;
        peer.cache.reachability = reachability;
        rangeCount += peer.record.ranges.length;
        listener.accept(peer);
      } else if (peer == null || peer.cache.wakeShardId == CacheState.NO_SHARD) {
        writer.deleteRecord(ShardTable.Kind.DORMANT_PEER, peerId);
      }
    }
    if (inherited.capacity() > 0 && !inherited.hasRemaining()) {
      inherited = ByteBuffer.allocate(0);
    }
  }
}
