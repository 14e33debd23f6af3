package com.sowatch.cli.demo;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the demonstration's viewers received.
 *
 * @param bytesByIsp by the viewers' ISP; rejected and abandoned transfers are included
 * @param natViewerCount the viewers behind a NAT router
 * @param natPeerBytes the bytes that those supplied
 * @param refetchedPieceCount the rejected copies whose viewer later accepted the piece
 * @param intactViewerCount the viewers whose whole copy of the title equals the published file
 */
record DemoReport(
    Map<String, Map<Origin, Long>> bytesByIsp,
    int viewerCount,
    int natViewerCount,
    long natPeerBytes,
    int relayedPieceCount,
    int intactViewerCount,
    int pieceCount,
    int latePieceCount,
    int rejectedPieceCount,
    int refetchedPieceCount) {
  /** Where a transfer came from, seen from its viewer. */
  enum Origin {
    SAME_METRO_PEER("peer, same metro"),
    SAME_ISP_PEER("peer, same ISP"),
    OTHER_ISP_PEER("peer, other ISP"),
    SERVER("server"),
    DIRECT_SERVER("server, direct"),
    REJECTED("rejected");

    private final String label;

    Origin(String label) {
      this.label = label;
    }
  }

  /** Returns the share of all received bytes that peers supplied intact. */
  double computePeerShare() {
    return (double) sumBytes(Origin.SAME_METRO_PEER, Origin.SAME_ISP_PEER, Origin.OTHER_ISP_PEER)
        / Math.max(1, sumBytes(Origin.values()));
  }

  /** Returns the conditions that the run has missed. */
  List<String> listFailures() {
    List<String> failures = new ArrayList<>();
    if (latePieceCount > 0) {
      failures.add(latePieceCount + " pieces were late");
    }
    if (computePeerShare() <= 0.5) {
      failures.add("peers supplied no more than half of the bytes");
    }
    if (natViewerCount > 0 && natPeerBytes == 0) {
      failures.add("no peer behind NAT supplied a byte");
    }
    if (natViewerCount > 0 && relayedPieceCount == 0) {
      failures.add("no piece passed through a relay");
    }
    if (rejectedPieceCount == 0 || refetchedPieceCount != rejectedPieceCount) {
      failures.add("no corrupt piece was rejected, or one was not fetched again");
    }
    if (intactViewerCount != viewerCount) {
      failures.add((viewerCount - intactViewerCount) + " viewers lack an exact copy of the title");
    }
    return failures;
  }

  String formatSummary() {
    StringBuilder text = new StringBuilder("%n%-22s".formatted("MB received, from"));
    bytesByIsp.keySet().forEach(isp -> text.append("%9s".formatted(isp)));
    text.append("%9s%n".formatted("total"));
    for (Origin origin : Origin.values()) {
      text.append("  %-20s".formatted(origin.label));
      bytesByIsp
          .values()
          .forEach(bytes -> text.append(formatMegabytes(bytes.getOrDefault(origin, 0L))));
      text.append(formatMegabytes(sumBytes(origin))).append('\n');
    }
    return text
        + """

        Bytes from peers:  %d%%
        Behind NAT:        %d of %d viewers, which supplied %s MB
        Relayed pieces:    %d
        Late pieces:       %d of %d
        Corrupt pieces:    %d rejected, %d fetched again
        Exact copies:      %d of %d viewers
        """
            .formatted(
                Math.round(100 * computePeerShare()),
                natViewerCount,
                viewerCount,
                formatMegabytes(natPeerBytes).strip(),
                relayedPieceCount,
                latePieceCount,
                pieceCount,
                rejectedPieceCount,
                refetchedPieceCount,
                intactViewerCount,
                viewerCount);
  }

  private long sumBytes(Origin... origins) {
    return bytesByIsp.values().stream()
        .flatMap(bytes -> Stream.of(origins).map(origin -> bytes.getOrDefault(origin, 0L)))
        .reduce(0L, Long::sum);
  }

  private static String formatMegabytes(long byteCount) {
    return String.format(Locale.ROOT, "%9.1f", byteCount / 1e6);
  }
}
