package com.sowatch.core.lease;

/** Why the latest list named a lease. */
public enum LeaseRole {
  PLAYBACK,

  /** It supplies the pieces that are due before a better lease's window opens. */
  BRIDGE,

  /** It adds capacity to fill a deep buffer. */
  PREFETCH,

  /** It is for the pieces from {@link Leases#getFirstPiece} on, out of order. */
  EARLY
}
