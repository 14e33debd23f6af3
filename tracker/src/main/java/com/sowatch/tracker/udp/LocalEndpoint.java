package com.sowatch.tracker.udp;

import com.sowatch.protocol.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The socket and the address at which a datagram arrived. A NAT admits a reply only from there, and
 * a wildcard socket would otherwise send from the address that the kernel picks.
 *
 * @param gateway the connection that takes replies in place of their recipient, if there is one
 */
public record LocalEndpoint(
    BatchSocket socket, Endpoint endpoint, @Nullable GatewayConnection gateway) {
  /** A browser's connection to the web gateway at {@code endpoint}. */
  public record GatewayConnection(Endpoint endpoint, long connectionId) {}

  public LocalEndpoint(BatchSocket socket, Endpoint endpoint) {
    this(socket, endpoint, null);
  }

  public LocalEndpoint withGateway(GatewayConnection connection) {
    return new LocalEndpoint(socket, endpoint, connection);
  }

  /** Returns the endpoint of {@code other} on this address. */
  public LocalEndpoint withSocket(BatchSocket other) {
    return new LocalEndpoint(other, endpoint.withPort(other.getEndpoint().port()));
  }
}
