package com.sowatch.lab.sim;

import com.sowatch.lab.network.HostIdentity;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;

/** The messages between hosts and simulated trackers, as objects. */
sealed interface Datagram {
  /** An exchange on its way to a tracker. */
  record Inbound(HostIdentity sender, Exchange exchange, long arrivalMs) implements Datagram {}

  /** A reply on its way to a host. */
  record Outbound(long peerId, Reply reply, long sentMs, long arrivalMs) implements Datagram {}
}
