package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Ticket;
import org.jspecify.annotations.Nullable;

/**
 * The I/O of NAT traversal. Datagrams leave by the socket that carries exchanges. No method may
 * call back into the viewer's logic. The defaults suit a network without NAT or handshakes.
 */
public interface PathEnvironment {
  /** Returns whether {@link #openPath} traverses NAT by itself. See {@link SignalExchange}. */
  default boolean usesWebRtc() {
    return false;
  }

  default void sendProbe(Endpoint tracker, Probe probe) {}

  /**
   * Sends one punch.
   *
   * @param isHopLimited whether it must expire just beyond the sender's own router. A Linux router
   *     that accepts an unsolicited datagram remaps the port that it was meant for
   */
  default void sendPunch(Endpoint target, long leaseId, boolean isHopLimited) {}

  /** Asks {@code sourceId}, by multicast on the viewer's link, for a punch with {@code nonce}. */
  default void sendLocalQuery(long sourceId, long nonce) {}

  /** Answers such queries on the link of {@code localEndpoint}, or on none if it is null. */
  default void answerLocalQueries(@Nullable Endpoint localEndpoint) {}

  /**
   * Connects to a peer, and keeps the connection alive until {@link #closePath}.
   *
   * @return true if the path is open already. Otherwise the environment may later report that it
   *     opened or failed; the logic has its own timeout
   */
  default boolean openPath(Path path) {
    return true;
  }

  /** Presents the latest ticket of a relayed path, which may still be opening, to its relay. */
  default void renewPath(Path path) {}

  /**
   * Connects to a relay as a lease's source, unless it has, and serves the viewer that joins it.
   */
  default void dialRelay(Endpoint relay, Ticket ticket) {}

  /** Ends a connection or its handshake. Called once for each path, also for a failed one. */
  default void closePath(Path path) {}

  /** Returns the socket's endpoint on the interface that leads to the trackers, if it is known. */
  default @Nullable Endpoint getLocalEndpoint() {
    return null;
  }
}
