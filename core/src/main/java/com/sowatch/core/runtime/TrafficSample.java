package com.sowatch.core.runtime;

/** Counts the exchanges of one thread since its last cycle. */
final class TrafficSample {
  int exchangeCount;
  int admittedJoinCount;
  int refusedJoinCount;

  /** Exchanges that follow a lost datagram, and the joins among them. */
  int retryCount;

  int retriedJoinCount;
}
