package com.sowatch.source;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;

/** Sends exchanges to trackers, without blocking and without any guarantee of delivery. */
@FunctionalInterface
public interface TrackerTransport {
  void send(Endpoint tracker, Exchange exchange);
}
