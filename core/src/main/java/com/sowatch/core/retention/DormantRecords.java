package com.sowatch.core.retention;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.state.MemberTables;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Reachability;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Logs where dormant peers are and how to wake them. They return only after minutes, so a new
 * leader would otherwise lose the cached titles for that long.
 *
 * <p>A peer that can dial or be a relay has a second record, of the same length, under a hash of
 * its id. Earlier releases cannot read a longer record, but delete one whose key is no member.
 */
final class DormantRecords {
  static final int NO_SHARD = -1;

  /** A column of this many bits can hold any shard's id, or {@link #NO_SHARD}. */
  static final int SHARD_BITS = 13;

  private static final int RECORD_BYTES = 19;

  /** Ends a relay record, in place of a class. */
  private static final byte RELAY_RECORD_MARKER = -1;

  private static final int RELAY_RECORD_PADDING_BYTES =
      RECORD_BYTES - Long.BYTES - Short.BYTES - Byte.BYTES;
  private static final int MAX_LOADS_PER_TICK = 1_000;
  private static final int MAX_LOADED_RANGES_PER_TICK = 16_384;

  /** By stored code. */
  private static final List<Reachability> REACHABILITIES =
      List.of(
          Reachability.UNKNOWN,
          Reachability.OPEN,
          Reachability.INDEPENDENT_MAPPING,
          Reachability.DEPENDENT_MAPPING,
          Reachability.UDP_BLOCKED,
          Reachability.WEBRTC,
          Reachability.SERVERS_ONLY);

  private static final RowLayout.Segment SEGMENT = MemberLayout.DORMANT_RECORDS;
  private static final IntColumn WAKE_SHARD_ID = SEGMENT.addInt(SHARD_BITS, NO_SHARD);
  private static final IntColumn REACHABILITY_CODE = SEGMENT.addInt(3);
  private static final FlagColumn IS_ADDRESS_OUTDATED = SEGMENT.addFlag();

  /** As logged: twice the relay slots, plus 1 if the peer can dial. 0 without a relay record. */
  private static final IntColumn RELAY_ABILITIES = SEGMENT.addInt(9);

  private final MemberTables tables;
  private final Rows rows;
  private final Members members;
  private final RecordWriter writer;

  /** Keys and values. Finding their members at once would delay the start of the term. */
  private ByteBuffer inherited;

  DormantRecords(ShardTable table, MemberTables tables) {
    this.tables = tables;
    rows = tables.rows;
    members = tables.members;
    writer = tables.writer;
    int count = table.getRecordCount(ShardTable.Kind.DORMANT_PEER);
    ByteBuffer copy = ByteBuffer.allocate(count * (Long.BYTES + RECORD_BYTES));
    // Relay records come first, because indexing a peer needs its abilities.
    for (boolean isRelayPass : List.of(true, false)) {
      table.forEachRecord(
          ShardTable.Kind.DORMANT_PEER,
          (key, value) -> {
            if (isRelayRecord(value) == isRelayPass) {
              copy.putLong(key).put(value);
            }
          });
    }
    inherited = copy.flip();
  }

  /** Returns whether the peer offers only cached titles here. */
  boolean isCacheOnly(int peer) {
    return getWakeShardId(peer) != NO_SHARD;
  }

  /** Returns the shard that gets the heartbeats of a peer that {@link #isCacheOnly}. */
  int getWakeShardId(int peer) {
    return rows.get(peer, WAKE_SHARD_ID);
  }

  /** Returns the class in the peer's latest exchange, with this leader or an earlier one. */
  Reachability getReachability(int peer) {
    return REACHABILITIES.get(rows.get(peer, REACHABILITY_CODE));
  }

  void recordAddressChange(int peer) {
    rows.set(peer, IS_ADDRESS_OUTDATED, true);
  }

  /** Logs what has changed. {@code wakeShardId} may be {@link #NO_SHARD}. */
  void updateRecord(int peer, int wakeShardId, Reachability reachability) {
    boolean isChanged = wakeShardId != getWakeShardId(peer) || rows.get(peer, IS_ADDRESS_OUTDATED);
    if (reachability != getReachability(peer)) {
      rows.set(peer, REACHABILITY_CODE, REACHABILITIES.indexOf(reachability));
      isChanged = true;
    }
    if (wakeShardId == NO_SHARD) {
      deleteRecord(peer);
      return;
    }
    updateRelayRecord(
        peer, 2 * tables.relays.getSlotCount(peer) + (tables.relays.canDial(peer) ? 1 : 0));
    if (isChanged) {
      rows.set(peer, WAKE_SHARD_ID, wakeShardId);
      rows.set(peer, IS_ADDRESS_OUTDATED, false);
      Endpoint address = members.getEndpoint(peer, 0);
      writer
          .putRecord(ShardTable.Kind.DORMANT_PEER, members.getPeerId(peer), RECORD_BYTES)
          .putLong(address.addressHigh())
          .putLong(address.addressLow())
          .putShort((short) wakeShardId)
          .put((byte) rows.get(peer, REACHABILITY_CODE));
    }
  }

  void deleteRecord(int peer) {
    updateRelayRecord(peer, 0);
    if (isCacheOnly(peer)) {
      rows.set(peer, WAKE_SHARD_ID, NO_SHARD);
      writer.deleteRecord(ShardTable.Kind.DORMANT_PEER, members.getPeerId(peer));
    }
  }

  boolean hasInheritedPeers() {
    return inherited.hasRemaining();
  }

  /** Passes some more of the peers that only earlier leaders have heard to {@code listener}. */
  void loadInheritedPeers(IntConsumer listener) {
    int rangeCount = 0;
    for (int i = 0;
        i < MAX_LOADS_PER_TICK
            && rangeCount < MAX_LOADED_RANGES_PER_TICK
            && inherited.hasRemaining();
        i++) {
      long peerId = inherited.getLong();
      if (isRelayRecord(inherited)) {
        loadRelayRecord();
        continue;
      }
      var address = new Endpoint(inherited.getLong(), inherited.getLong(), 0);
      int wakeShardId = inherited.getShort();
      int reachabilityCode = inherited.get();
      int peer = members.findMember(peerId);
      if (peer != NONE && !tables.sessions.isHeard(peer)) {
        members.replaceAddress(peer, address);
        rows.set(peer, WAKE_SHARD_ID, wakeShardId);
        rows.set(peer, REACHABILITY_CODE, reachabilityCode);
        rangeCount += tables.holdings.getRangeCount(peer);
        listener.accept(peer);
      } else if (peer == NONE || !isCacheOnly(peer)) {
        writer.deleteRecord(ShardTable.Kind.DORMANT_PEER, peerId);
      }
    }
    if (inherited.capacity() > 0 && !inherited.hasRemaining()) {
      inherited = ByteBuffer.allocate(0);
    }
  }

  private static boolean isRelayRecord(ByteBuffer value) {
    return value.get(value.position() + RECORD_BYTES - 1) == RELAY_RECORD_MARKER;
  }

  private void updateRelayRecord(int peer, int abilities) {
    if (abilities == rows.get(peer, RELAY_ABILITIES)) {
      return;
    }
    rows.set(peer, RELAY_ABILITIES, abilities);
    long peerId = members.getPeerId(peer);
    if (abilities == 0) {
      writer.deleteRecord(ShardTable.Kind.DORMANT_PEER, computeRelayKey(peerId));
    } else {
      writer
          .putRecord(ShardTable.Kind.DORMANT_PEER, computeRelayKey(peerId), RECORD_BYTES)
          .putLong(peerId)
          .putShort((short) abilities)
          .put(new byte[RELAY_RECORD_PADDING_BYTES])
          .put(RELAY_RECORD_MARKER);
    }
  }

  private void loadRelayRecord() {
    long peerId = inherited.getLong();
    int abilities = inherited.getShort();
    inherited.position(inherited.position() + RELAY_RECORD_PADDING_BYTES + Byte.BYTES);
    int peer = members.findMember(peerId);
    if (peer != NONE && !tables.sessions.isHeard(peer)) {
      rows.set(peer, RELAY_ABILITIES, abilities);
      tables.relays.setAbilities(peer, abilities % 2 == 1, abilities / 2);
    } else if (peer == NONE || rows.get(peer, RELAY_ABILITIES) == 0) {
      writer.deleteRecord(ShardTable.Kind.DORMANT_PEER, computeRelayKey(peerId));
    }
  }

  private static long computeRelayKey(long peerId) {
    return ~Hashing.mixBits(peerId);
  }
}
