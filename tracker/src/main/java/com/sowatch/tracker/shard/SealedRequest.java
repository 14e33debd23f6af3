package com.sowatch.tracker.shard;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.GatewayTrailer;
import com.sowatch.tracker.udp.BatchSocket;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A datagram that waits for its serving thread. It is not decrypted before its turn, so discarding
 * it costs almost nothing.
 */
final class SealedRequest implements ClientRequest {
  /** Reuses one thread's requests, the latest first, whose bytes are still in the cache. */
  static final class Pool {
    /** Fits an ordinary exchange. A longer one gets a buffer of its own. */
    private static final int BUFFER_BYTES = 448;

    /** Covers one batch of a busy shard. */
    private static final int MAX_FREE_COUNT = 4_096;

    private final Deque<SealedRequest> freeRequests = new ArrayDeque<>();

    /** Returns a copy of a datagram that {@code socket} has just received. */
    SealedRequest copyDatagram(BatchSocket socket, int index, long nowMs) {
      int length = socket.getLength(index);
      LocalEndpoint destination = socket.getDestination(index);
      SealedRequest request =
          length > BUFFER_BYTES || freeRequests.isEmpty()
              ? new SealedRequest(Math.max(length, BUFFER_BYTES), destination)
              : freeRequests.removeLast();
      socket.copyPayload(index, request.content.limit(length).array());
      request.setAddresses(socket.getOrigin(index), destination);
      request.receivedMs = nowMs;
      return request;
    }

    void releaseRequest(SealedRequest request) {
      if (request.content.capacity() == BUFFER_BYTES && freeRequests.size() < MAX_FREE_COUNT) {
        freeRequests.addLast(request);
      }
    }
  }

  final ByteBuffer content;
  private LocalEndpoint destination;
  private long originHigh;
  private long originLow;
  private int originPort;
  private long receivedMs;

  private SealedRequest(int capacity, LocalEndpoint destination) {
    content = ByteBuffer.allocate(capacity);
    this.destination = destination;
  }

  Endpoint getOrigin() {
    return new Endpoint(originHigh, originLow, originPort);
  }

  LocalEndpoint getDestination() {
    return destination;
  }

  @Override
  public long getClaimedPeerId() {
    return Datagrams.readClaimedPeerId(content);
  }

  @Override
  public boolean claimsServerRole() {
    return Datagrams.claimsServerRole(content);
  }

  @Override
  public long getReceivedMs() {
    return receivedMs;
  }

  /** Makes the browser the origin, and its gateway the way back. */
  void applyTrailer(GatewayTrailer trailer) {
    var connection = new LocalEndpoint.GatewayConnection(getOrigin(), trailer.connectionId());
    setAddresses(trailer.origin(), destination.withGateway(connection));
  }

  /** A pooled request is in the old generation, where each new reference costs the collector. */
  private void setAddresses(Endpoint origin, LocalEndpoint newDestination) {
    originHigh = origin.addressHigh();
    originLow = origin.addressLow();
    originPort = origin.port();
    if (!destination.equals(newDestination)) {
      destination = newDestination;
    }
  }
}
