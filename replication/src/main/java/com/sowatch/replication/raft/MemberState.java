package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;

/**
 * A replica's answer to a state query.
 *
 * @param memberIds the latest members in its log, both old and new during a change; with an empty
 *     log, the members with which it would create the group
 */
record MemberState(long term, LogId lastLogId, boolean isRecovered, Set<Integer> memberIds) {
  static MemberState decode(ByteBuffer buffer) {
    return new MemberState(
        buffer.getLong(),
        new LogId(buffer.getLong(), buffer.getLong()),
        buffer.get() != 0,
        readNodeIds(buffer));
  }

  static Set<Integer> readNodeIds(ByteBuffer buffer) {
    Set<Integer> nodeIds = new TreeSet<>();
    while (buffer.hasRemaining()) {
      nodeIds.add(buffer.getInt());
    }
    return nodeIds;
  }

  byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(3 * Long.BYTES + 1 + memberIds.size() * Integer.BYTES)
            .putLong(term)
            .putLong(lastLogId.getIndex())
            .putLong(lastLogId.getTerm())
            .put((byte) (isRecovered ? 1 : 0));
    memberIds.forEach(buffer::putInt);
    return buffer.array();
  }
}
