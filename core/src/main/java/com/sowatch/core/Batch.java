package com.sowatch.core;

import com.sowatch.protocol.Notice;
import java.util.List;

/**
 * What a shard decided in one interval. The runtime proposes {@code records}, even if there are
 * none, and sends the interval's acknowledgements and notices only once they have committed: a
 * deposed leader cannot commit, so it cannot answer.
 *
 * @param records input for {@link com.sowatch.core.table.ShardTable#apply}
 * @param reports they count only with the commit, since their viewers repeat them otherwise
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes are handed to the log without a copy.
public record Batch(byte[] records, List<AddressedNotice> notices, List<ReceivedReport> reports) {
  /** A notice, and the sender of its recipient's latest exchange. */
  public record AddressedNotice(Sender recipient, Notice notice) {}
}
