package com.sowatch.cli.demo;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What the browsers of the demonstration played, by their own records.
 *
 * @param segmentDigests the SHA-256 of each published segment, by its file name
 */
record WebDemoReport(List<Browser> browsers, Map<String, String> segmentDigests) {
  /**
   * What web/demo/report.js sends.
   *
   * @param gatewayUrl empty while it has no gateway
   * @param segmentDigests those of the segments that its player was given
   */
  record Browser(
      double playedSeconds,
      boolean hasEnded,
      String gatewayUrl,
      long peerBytes,
      long serverBytes,
      int pieceCount,
      int latePieceCount,
      int rejectedTransferCount,
      int stallCount,
      Map<String, String> segmentDigests,
      List<String> errors) {}

  List<String> listFailures() {
    List<String> failures = new ArrayList<>();
    browsers.forEach(browser -> failures.addAll(browser.errors));
    if (!browsers.stream().allMatch(this::hasExactBytes)) {
      failures.add("a player was not given exactly the published segments");
    }
    // A rejected transfer has at most one piece of 2 MB.
    if (browsers.stream()
        .allMatch(browser -> browser.peerBytes <= 2_000_000L * browser.rejectedTransferCount)) {
      failures.add("no peer supplied a verified byte");
    }
    if (browsers.stream().allMatch(browser -> browser.rejectedTransferCount == 0)) {
      failures.add("no corrupt transfer was rejected");
    }
    return failures;
  }

  String formatSummary() {
    var text =
        new StringBuilder(
            "\n"
                + "Browser  MB from peers  MB from servers  Rejected  Late pieces  Stalls  Exact"
                + " bytes\n");
    for (int index = 0; index < browsers.size(); index++) {
      Browser browser = browsers.get(index);
      text.append(
          String.format(
              Locale.ROOT,
              "%7d  %13.1f  %15.1f  %8d  %11s  %6d  %11s%n",
              index + 1,
              browser.peerBytes / 1e6,
              browser.serverBytes / 1e6,
              browser.rejectedTransferCount,
              browser.latePieceCount + " of " + browser.pieceCount,
              browser.stallCount,
              hasExactBytes(browser) ? "yes" : "no"));
    }
    long peerBytes = browsers.stream().mapToLong(Browser::peerBytes).sum();
    long allBytes = peerBytes + browsers.stream().mapToLong(Browser::serverBytes).sum();
    return text + "%nBytes from peers: %d%%".formatted(100 * peerBytes / Math.max(1, allBytes));
  }

  private boolean hasExactBytes(Browser browser) {
    return browser.segmentDigests.equals(segmentDigests);
  }
}
