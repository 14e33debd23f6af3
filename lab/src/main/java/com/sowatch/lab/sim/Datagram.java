package com.sowatch.lab.sim;

import com.sowatch.lab.network.HostGroup;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TrackerMessage;

/** The messages between hosts and simulated trackers, as objects. */
sealed interface Datagram {
  /** An exchange on its way to a tracker. */
  record Inbound(HostIdentity sender, Exchange exchange, long arrivalMs) implements Datagram {}

  /** A reply on its way to a host. */
  record Outbound(long peerId, Reply reply, long sentMs, long arrivalMs) implements Datagram {}

  /** A probe on its way to {@code tracker}, which may be an alternate port. */
  record InboundProbe(HostIdentity sender, Endpoint tracker, Probe probe, long arrivalMs)
      implements Datagram {}

  /** A browser's signal on its way to a tracker. */
  record InboundSignal(long senderId, Signal signal, long arrivalMs) implements Datagram {}

  /** A notice or a reflection on its way to a host's router. */
  record OutboundMessage(
      long peerId, TrackerMessage message, Endpoint origin, Endpoint target, long arrivalMs)
      implements Datagram {
    void deliverTo(HostGroup group) {
      group.deliverMessage(peerId, message, origin, target, arrivalMs);
    }
  }
}
