package com.sowatch.lab.cluster;

import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.SessionKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The datagram key and the latest access pass of each host of one group, which would cost two HMACs
 * for each exchange. All tokens and passes have one key id and one expiry.
 */
final class CredentialCache {
  // The fields of a host's row. A row without a key or a pass has zeros.
  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW = 1;
  private static final int PASS_TITLE_ID = 2;
  private static final int PASS_MAC_HIGH = 3;
  private static final int PASS_MAC_LOW = 4;
  private static final int FIELD_COUNT = 5;

  private final int groupCount;
  private final int keyId;
  private final long expiryEpochSecond;
  private long[] rows = new long[0];

  CredentialCache(int groupCount, int keyId, long expiryEpochSecond) {
    this.groupCount = groupCount;
    this.keyId = keyId;
    this.expiryEpochSecond = expiryEpochSecond;
  }

  void putKey(long peerId, SessionKey key) {
    int offset = reserveRow(peerId);
    rows[offset + KEY_HIGH] = key.datagramHigh();
    rows[offset + KEY_LOW] = key.datagramLow();
  }

  /** Returns a key that seals and opens datagrams but cannot sign tickets, or null. */
  @Nullable SessionKey findKey(long peerId) {
    int offset = findRow(peerId);
    return offset < 0 || rows[offset + KEY_HIGH] == 0
        ? null
        : new SessionKey(rows[offset + KEY_HIGH], rows[offset + KEY_LOW], 0, 0);
  }

  void putPass(AccessPass pass) {
    int offset = reserveRow(pass.viewerId());
    rows[offset + PASS_TITLE_ID] = pass.titleId();
    rows[offset + PASS_MAC_HIGH] = pass.macHigh();
    rows[offset + PASS_MAC_LOW] = pass.macLow();
  }

  @Nullable AccessPass findPass(long peerId, int titleId) {
    int offset = findRow(peerId);
    return offset < 0 || rows[offset + PASS_TITLE_ID] != titleId || rows[offset + PASS_MAC_LOW] == 0
        ? null
        : new AccessPass(
            keyId,
            peerId,
            titleId,
            expiryEpochSecond,
            rows[offset + PASS_MAC_HIGH],
            rows[offset + PASS_MAC_LOW]);
  }

  /** Returns -1 beyond the table, since a received {@code peerId} is not yet authenticated. */
  private int findRow(long peerId) {
    long offset = (long) (PeerIds.getSerial(peerId) / groupCount) * FIELD_COUNT;
    return offset >= 0 && offset < rows.length ? (int) offset : -1;
  }

  private int reserveRow(long peerId) {
    int index = PeerIds.getSerial(peerId) / groupCount;
    if (findRow(peerId) < 0) {
      rows = Arrays.copyOf(rows, (index + index / 2 + 1) * FIELD_COUNT);
    }
    return index * FIELD_COUNT;
  }
}
