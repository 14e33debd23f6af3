package com.sowatch.core.member;

import com.sowatch.core.flat.RowLayout;

/**
 * The segments of a member's row, each named after the class that owns it. Those that ranking reads
 * of a source come first, so they share a few cache lines.
 */
public final class MemberLayout {
  public static final RowLayout ROW = new RowLayout();

  /** A column of this many bits can hold any member. */
  public static final int MEMBER_BITS = 24;

  /** The same for the number of a peer's ranges. Earlier releases stored up to 65,536. */
  public static final int RANGE_COUNT_BITS = 17;

  public static final RowLayout.Segment MEMBERS = ROW.addSegment(3);
  public static final RowLayout.Segment LOCATOR = ROW.addSegment(1);
  public static final RowLayout.Segment REPUTATIONS = ROW.addSegment(1);
  public static final RowLayout.Segment CLAIMS = ROW.addSegment(2);
  public static final RowLayout.Segment SERVER_INDEX = ROW.addSegment(1);
  public static final RowLayout.Segment SUPPLIES = ROW.addSegment(10);
  public static final RowLayout.Segment SLOT_ACCOUNTS = ROW.addSegment(13);
  public static final RowLayout.Segment HOLDINGS = ROW.addSegment(6);
  public static final RowLayout.Segment RELAYS = ROW.addSegment(1);
  public static final RowLayout.Segment FAILED_PAIRS = ROW.addSegment(3);
  public static final RowLayout.Segment SWARM_REGISTRY = ROW.addSegment(4);
  public static final RowLayout.Segment PATHS = ROW.addSegment(22);
  public static final RowLayout.Segment MEMBERS_ADDRESS = ROW.addSegment(4);
  public static final RowLayout.Segment SESSIONS = ROW.addSegment(9);
  public static final RowLayout.Segment RELAY_INDEX = ROW.addSegment(2);
  public static final RowLayout.Segment SESSION_GUARD = ROW.addSegment(1);
  public static final RowLayout.Segment CONTACT_MONITOR = ROW.addSegment(2);
  public static final RowLayout.Segment HINT_QUEUE = ROW.addSegment(2);
  public static final RowLayout.Segment UPGRADE_CANDIDATES = ROW.addSegment(1);
  public static final RowLayout.Segment LARGE_RECORD_LIMITER = ROW.addSegment(1);
  public static final RowLayout.Segment LEASES = ROW.addSegment(1);
  public static final RowLayout.Segment ENDPOINT_LEDGER = ROW.addSegment(3);
  public static final RowLayout.Segment FAILURE_RECORDS = ROW.addSegment(1);
  public static final RowLayout.Segment LEASE_HISTORIES = ROW.addSegment(2);
  public static final RowLayout.Segment NOTICE_ISSUER = ROW.addSegment(3);
  public static final RowLayout.Segment PLAYBACKS = ROW.addSegment(8);
  public static final RowLayout.Segment CACHE_SERVICE = ROW.addSegment(2);
  public static final RowLayout.Segment COUNTED_COPIES = ROW.addSegment(3);
  public static final RowLayout.Segment RETENTION_ADVISOR = ROW.addSegment(2);
  public static final RowLayout.Segment DORMANT_RECORDS = ROW.addSegment(1);
  public static final RowLayout.Segment DORMANT_BUDGET = ROW.addSegment(1);
  public static final RowLayout.Segment DORMANT_INDEX = ROW.addSegment(2);
  public static final RowLayout.Segment WAKE_PLANNER = ROW.addSegment(4);

  private MemberLayout() {}
}
