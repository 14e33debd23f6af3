package com.sowatch.core.runtime;

/** A datagram that has been read from the socket, but not yet authenticated. */
public interface ReceivedDatagram {
  long getClaimedPeerId();

  boolean claimsServerRole();

  /** Returns the time of the read, by {@link Scheduler#readMs}. */
  long getReceivedMs();
}
