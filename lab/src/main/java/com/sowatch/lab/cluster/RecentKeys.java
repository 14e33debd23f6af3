package com.sowatch.lab.cluster;

import com.sowatch.protocol.auth.SessionKey;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache of the datagram keys of recent exchanges, which their replies need. */
final class RecentKeys {
  /** A thread has about 1,000 exchanges in flight, and a larger table would not stay cached. */
  private static final int ENTRY_COUNT = 8_192;

  /** The peer id and the two halves of the key. */
  private static final int ENTRY_LENGTH = 3;

  private final long[] entries = new long[ENTRY_COUNT * ENTRY_LENGTH];

  void putKey(long peerId, SessionKey key) {
    int index = getIndex(peerId);
    entries[index] = peerId;
    entries[index + 1] = key.datagramHigh();
    entries[index + 2] = key.datagramLow();
  }

  /** Returns a key that opens datagrams but cannot sign tickets, or null. */
  @Nullable SessionKey findKey(long peerId) {
    int index = getIndex(peerId);
    // An unused entry must not give peer 0 a key of zeros.
    return entries[index] == peerId && entries[index + 1] != 0
        ? new SessionKey(entries[index + 1], entries[index + 2], 0, 0)
        : null;
  }

  private static int getIndex(long peerId) {
    return Hashing.hash(peerId, ENTRY_COUNT - 1) * ENTRY_LENGTH;
  }
}
