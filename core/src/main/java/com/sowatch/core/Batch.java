package com.sowatch.core;

import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Timing;
import java.util.List;

/**
 * What a shard decided in one interval. The runtime proposes {@code records}, even if there are
 * none, and sends the replies only once they have committed: a deposed leader cannot commit, so it
 * cannot answer.
 *
 * @param records input for {@link ShardTable#apply}
 * @param openedMs when the first reply was decided
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes are handed to the log without a copy.
public record Batch(
    byte[] records, List<AddressedReply> replies, List<AddressedNotice> notices, long openedMs) {
  /** A notice, and the sender of its source's latest exchange. */
  public record AddressedNotice(Sender recipient, RendezvousNotice notice) {}

  /** A reply and its destination. */
  public record AddressedReply(Sender recipient, Reply reply) {}

  /** Returns whether the replies may still be sent. After a pause they may name silent sources. */
  public boolean isDeliverable(long nowMs) {
    return nowMs - openedMs < Timing.REPLY_TIMEOUT_MS;
  }
}
