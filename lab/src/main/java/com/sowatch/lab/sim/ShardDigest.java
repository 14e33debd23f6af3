package com.sowatch.lab.sim;

import com.sowatch.protocol.Reply;
import com.sowatch.protocol.wire.PlaintextCodec;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** A checksum of what shards send and log. A refactoring leaves it unchanged for every seed. */
final class ShardDigest {
  /** In a report's diagnostics. */
  static final String REPORT_KEY = "shard_digest";

  private final PlaintextCodec codec = new PlaintextCodec();
  private final CRC32C messages = new CRC32C();
  private final CRC32C records = new CRC32C();

  void addReply(Reply reply) {
    messages.update(codec.encodeReply(reply));
  }

  void addMessage(Object message) {
    messages.update(message.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Omits the format version, so the division into batches makes no difference. */
  void addRecords(byte[] batch) {
    records.update(batch, 1, batch.length - 1);
  }

  /** Returns the checksum of the messages in the high half, and that of the records in the low. */
  long getValue() {
    return messages.getValue() << Integer.SIZE | records.getValue();
  }
}
