package com.sowatch.protocol;

/** Why a viewer stopped using a source. */
public enum FailureKind {
  /** No connection, or no byte in time. */
  UNREACHABLE,
  /** The transfer would have missed its deadline. */
  SLOW,
  /** The source had no free slot, did not accept the ticket, or did not hold the piece. */
  REFUSED,
  /** The bytes did not match the manifest. */
  CORRUPT,
  /** The transfer was too slow or stopped, but the viewer's own link may be the cause. */
  SUSPECTED,
  /** No path to the peer opened. That says little about either end. */
  NO_PATH
}
