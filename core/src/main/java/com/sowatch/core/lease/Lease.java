package com.sowatch.core.lease;

import com.sowatch.core.member.Member;

/** One slot of {@code source}, charged until {@code viewer} gives it up or it expires. */
public final class Lease {
  public final long id;
  public final Member source;
  final Member viewer;
  public final long viewerIncarnation;

  /** The exchange that granted it. Only a later exchange can show that the viewer lacks it. */
  final long grantedSequence;

  public long expiryMs = Long.MIN_VALUE;

  /** The latest list left it out, but the viewer may still be using it. */
  public boolean isRetired;

  boolean isReleased;

  /** An inherited lease is charged at once, but its expiry is scheduled later. */
  boolean isScheduled;

  /** Whether the source was costly when this leader granted the lease. */
  boolean isCostly;

  Lease(long id, Member source, Member viewer, long viewerIncarnation, long grantedSequence) {
    this.id = id;
    this.source = source;
    this.viewer = viewer;
    this.viewerIncarnation = viewerIncarnation;
    this.grantedSequence = grantedSequence;
  }

  /** Returns false for a lease of the viewer's earlier process, which only expiry can release. */
  public boolean isOfCurrentIncarnation() {
    return viewerIncarnation == viewer.session.incarnation;
  }

  /** Returns whether the viewer's latest exchange was granted it. */
  public boolean isFromLatestExchange() {
    return grantedSequence == viewer.session.lastSequence;
  }
}
