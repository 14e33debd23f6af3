package com.sowatch.protocol;

/** The bounds on message fields. They keep every message within one datagram. */
public final class Limits {
  public static final int MAX_SHARD_COUNT = 4_096;
  public static final int MAX_REPLICA_COUNT = 7;
  public static final int MAX_PIECE_COUNT = 1 << 20;
  public static final int MAX_SLOT_COUNT = 65_535;

  /** The number of consecutive title ids in one scope of a server's holdings. */
  public static final int TITLES_PER_SCOPE = 512;

  /** The most scopes that one source may register with one shard. */
  public static final int MAX_SCOPE_COUNT = 2_048;

  public static final int MAX_TITLE_ID = TITLES_PER_SCOPE * MAX_SCOPE_COUNT - 1;

  /** The most ranges of one title that a peer may report. */
  public static final int MAX_PEER_RANGE_COUNT = 32;

  /** The most ranges of all titles that a peer may register with one shard. */
  public static final int MAX_PEER_RANGE_TOTAL = 8_192;

  /** The most bytes of holdings in one message, by {@link Holding#getEncodedLength}. */
  public static final int MAX_HOLDINGS_BYTES = 640;

  /** The most assignments in one list. */
  public static final int MAX_LIST_SIZE = 8;

  /** The most leases that a viewer may hold in one shard, replaced ones included. */
  public static final int MAX_HELD_LEASE_COUNT = 2 * MAX_LIST_SIZE;

  public static final int MAX_FAILURE_COUNT = 8;

  /** The most servers that trackers put in a descriptor, which is no datagram. */
  public static final int MAX_DESCRIPTOR_SERVER_COUNT = 512;

  private Limits() {}
}
