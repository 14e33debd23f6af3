package com.sowatch.core;

/** One slot of {@code source}, charged until {@code viewer} gives it up or it expires. */
final class Lease {
  final long id;
  final Member source;
  final Member viewer;
  final long viewerIncarnation;

  /** The exchange that granted it. Only a later exchange can show that the viewer lacks it. */
  final long grantedSequence;

  long expiryMs;

  /** The latest list left it out, but the viewer may still be using it. */
  boolean isRetired;

  boolean isReleased;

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
  boolean isOfCurrentIncarnation() {
    return viewerIncarnation == viewer.incarnation;
  }
}
