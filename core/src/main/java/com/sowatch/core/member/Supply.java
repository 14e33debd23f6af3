package com.sowatch.core.member;

/** What a source offered this leader in its latest exchange with a fresh echo. */
public final class Supply {
  public long listableUntilMs = Member.NEVER;

  /** When the source will have missed a heartbeat and its repetition. */
  public long overdueMs = Member.NEVER;

  public int port;
  public int budget;
  public int leaseLimit;
  public int loadPercent;

  /** The source's clock minus the leader's, too low by the delay of the last exchange. */
  public long clockOffsetMs;

  public int recentDemand;
}
