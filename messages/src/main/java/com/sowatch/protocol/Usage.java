package com.sowatch.protocol;

import java.util.List;

/**
 * What a viewer did since its previous exchange. The shard releases every lease from an earlier
 * exchange that {@code leases} omits: the viewer accepts replies to its latest exchange only, so it
 * can never start using such a lease.
 *
 * @param directKibibytes what servers delivered without an assignment
 * @param releasedLeases the last bytes of leases that {@code leases} omits
 */
public record Usage(
    List<HeldLease> leases,
    List<SourceFailure> failures,
    int pieceCount,
    int latePieceCount,
    int directKibibytes,
    @OptionalField(omitsDefault = true) List<HeldLease> releasedLeases,
    @OptionalField(omitsDefault = true) List<ViewingReport> viewingReports) {
  public static final Usage NONE = new Usage(List.of(), List.of(), 0, 0, 0);

  public Usage {
    Arguments.checkRange(
        "lease count", leases.size() + releasedLeases.size(), 0, Limits.MAX_HELD_LEASE_COUNT);
    for (HeldLease released : releasedLeases) {
      Arguments.checkRange(
          "deliveredKibibytes of a released lease",
          released.deliveredKibibytes(),
          1,
          Integer.MAX_VALUE);
    }
    Arguments.checkRange("failure count", failures.size(), 0, Limits.MAX_FAILURE_COUNT);
    Arguments.checkRange(
        "viewing report count", viewingReports.size(), 0, ViewingReport.MAX_COUNT_PER_EXCHANGE);
    Arguments.checkRange("pieceCount", pieceCount, 0, 65_535);
    Arguments.checkRange("latePieceCount", latePieceCount, 0, pieceCount);
    Arguments.checkRange("directKibibytes", directKibibytes, 0, Integer.MAX_VALUE);
  }

  public Usage(
      List<HeldLease> leases,
      List<SourceFailure> failures,
      int pieceCount,
      int latePieceCount,
      int directKibibytes) {
    this(leases, failures, pieceCount, latePieceCount, directKibibytes, List.of(), List.of());
  }
}
