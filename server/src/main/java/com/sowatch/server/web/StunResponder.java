package com.sowatch.server.web;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import com.sowatch.server.web.GatewayMetrics.Outcome;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Answers the binding requests of RFC 8489. A sender's address may be spoofed, so responses are
 * limited for each subscriber and in all. Not thread-safe.
 */
final class StunResponder {
  static final int SUBSCRIBER_RATE = 200;

  private static final int HEADER_BYTES = 20;
  private static final short BINDING_REQUEST = 0x0001;
  private static final short BINDING_SUCCESS = 0x0101;
  private static final short XOR_MAPPED_ADDRESS = 0x0020;
  private static final int MAGIC_COOKIE = 0x2112a442;
  private static final int COOKIE_OFFSET = 4;
  private static final long SECOND_NS = 1_000_000_000;
  private static final int BUCKET_COUNT = 1 << 16;

  private final GatewayMetrics metrics;
  private final long totalSpacingNs;
  private final long hashSeed = ThreadLocalRandom.current().nextLong();
  private final ByteBuffer response = ByteBuffer.allocate(HEADER_BYTES + 24);

  // The generic cell rate algorithm's state, with a burst of 1 s.
  private final long[] subscriberChargedNs = new long[BUCKET_COUNT];
  private long totalChargedNs = Long.MIN_VALUE;

  StunResponder(int totalRate, GatewayMetrics metrics) {
    this.metrics = metrics;
    totalSpacingNs = SECOND_NS / totalRate;
    Arrays.fill(subscriberChargedNs, Long.MIN_VALUE);
  }

  /** Returns the response, in a buffer that the next call overwrites, or null. */
  @Nullable ByteBuffer answerRequest(ByteBuffer datagram, InetSocketAddress sender, long nowNs) {
    ByteBuffer request = datagram.slice();
    if (request.limit() < HEADER_BYTES
        || request.getShort(0) != BINDING_REQUEST
        || request.getChar(2) != request.limit() - HEADER_BYTES
        || request.getInt(COOKIE_OFFSET) != MAGIC_COOKIE) {
      metrics.datagrams.incrementCount(Outcome.STUN_MALFORMED);
      return null;
    }
    if (!tryChargeResponse(Endpoint.fromSocketAddress(sender), nowNs)) {
      metrics.datagrams.incrementCount(Outcome.STUN_RATE_LIMITED);
      return null;
    }
    metrics.datagrams.incrementCount(Outcome.STUN_ANSWERED);
    byte[] address = sender.getAddress().getAddress();
    response.clear().putShort(BINDING_SUCCESS).putShort((short) (8 + address.length));
    response.put(request.slice(COOKIE_OFFSET, HEADER_BYTES - COOKIE_OFFSET));
    response.putShort(XOR_MAPPED_ADDRESS).putShort((short) (4 + address.length));
    response.putShort((short) (address.length == 4 ? 1 : 2));
    response.putShort((short) (sender.getPort() ^ (MAGIC_COOKIE >>> 16)));
    for (int i = 0; i < address.length; i++) {
      response.put((byte) (address[i] ^ request.get(COOKIE_OFFSET + i)));
    }
    return response.flip();
  }

  private boolean tryChargeResponse(Endpoint sender, long nowNs) {
    int index =
        (int) Hashing.mixBits(sender.getSubscriberNetwork() ^ hashSeed) & (BUCKET_COUNT - 1);
    if (Math.max(subscriberChargedNs[index], totalChargedNs) >= nowNs + SECOND_NS) {
      return false;
    }
    subscriberChargedNs[index] =
        Math.max(subscriberChargedNs[index], nowNs) + SECOND_NS / SUBSCRIBER_RATE;
    totalChargedNs = Math.max(totalChargedNs, nowNs) + totalSpacingNs;
    return true;
  }
}
