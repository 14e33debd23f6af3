package com.sowatch.tracker.udp;

import com.sowatch.protocol.Endpoint;

/**
 * The socket and the address at which a datagram arrived. A NAT admits a reply only from there, and
 * a wildcard socket would otherwise send from the address that the kernel picks.
 */
public record LocalEndpoint(BatchSocket socket, Endpoint endpoint) {
  /** Returns the endpoint of {@code other} on this address. */
  public LocalEndpoint withSocket(BatchSocket other) {
    return new LocalEndpoint(other, endpoint.withPort(other.getEndpoint().port()));
  }

  /** Queues a copy of a datagram until {@link BatchSocket#flush}, or until the batch is full. */
  public void writeDatagram(byte[] payload, int offset, int length, Endpoint recipient) {
    socket.writeDatagram(payload, offset, length, endpoint, recipient);
  }
}
