package com.sowatch.lab.sim;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reflection;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Answers probes as a tracker does, from its own port, its alternate one, or a third. */
final class Reflector {
  /** Between one tracker's three ports, the first of which is below this value. */
  static final int PORT_STRIDE = 10_000;

  private Reflector() {}

  /** Passes each reflection and its origin to {@code network}. */
  static void answerProbe(
      Datagram.InboundProbe datagram, BiConsumer<Reflection, Endpoint> network) {
    long id = datagram.probe().id();
    Endpoint observed = Objects.requireNonNull(datagram.sender().getOrigin());
    Endpoint tracker = datagram.tracker();
    int alternatePort = tracker.port() % PORT_STRIDE + PORT_STRIDE;
    network.accept(new Reflection(id, observed, false, alternatePort), tracker);
    if (datagram.probe().isFilterTest()) {
      network.accept(
          new Reflection(id, observed, true, alternatePort),
          tracker.withPort(alternatePort + PORT_STRIDE));
    }
  }
}
