package com.sowatch.protocol;

/**
 * What a viewer received of one title, and how it played, since its previous report. It repeats a
 * report unchanged until a shard acknowledges it. See journal/reports.md.
 *
 * @param firstSequence that of the first exchange to this shard with this report, or 0 if this is
 *     it. A shard that has accepted that exchange, or a later one, has counted the report
 * @param viewingMs how long the title was open
 * @param startupMs the sum for {@code startupCount} starts
 * @param isMoved whether it was sent to another shard before, which may have counted it
 * @param number tells it from the other recent reports of its viewer's process; 0 if unknown
 * @param ageSeconds at least the time since it was first sent, up to {@link #MAX_UINT16}
 */
public record ViewingReport(
    long firstSequence,
    int titleId,
    int peerKibibytes,
    int serverKibibytes,
    int originKibibytes,
    int viewingMs,
    int startupCount,
    int startupMs,
    int stallCount,
    int stallMs,
    @OptionalField(omitsDefault = true) boolean isMoved,
    @OptionalField(omitsDefault = true) int number,
    @OptionalField(omitsDefault = true) int ageSeconds) {
  /** One that is being repeated, and a new one. */
  public static final int MAX_COUNT_PER_EXCHANGE = 2;

  // A viewer reports any excess later.
  public static final int MAX_KIBIBYTES = 1 << 22;
  public static final int MAX_DURATION_MS = 3_600_000;
  public static final int MAX_EVENT_COUNT = 255;

  public static final int MAX_UINT16 = 65_535;

  public ViewingReport {
    Arguments.checkRange("firstSequence", firstSequence, 0, Long.MAX_VALUE);
    Arguments.checkRange("titleId", titleId, 0, Limits.MAX_TITLE_ID);
    Arguments.checkRange("peerKibibytes", peerKibibytes, 0, MAX_KIBIBYTES);
    Arguments.checkRange("serverKibibytes", serverKibibytes, 0, MAX_KIBIBYTES);
    Arguments.checkRange("originKibibytes", originKibibytes, 0, MAX_KIBIBYTES);
    Arguments.checkRange("viewingMs", viewingMs, 0, MAX_DURATION_MS);
    Arguments.checkRange("startupCount", startupCount, 0, MAX_EVENT_COUNT);
    Arguments.checkRange("startupMs", startupMs, 0, MAX_DURATION_MS);
    Arguments.checkRange("stallCount", stallCount, 0, MAX_EVENT_COUNT);
    Arguments.checkRange("stallMs", stallMs, 0, MAX_DURATION_MS);
    Arguments.checkRange("number", number, 0, MAX_UINT16);
    Arguments.checkRange("ageSeconds", ageSeconds, 0, MAX_UINT16);
  }

  /** Returns this report for a further exchange. */
  public ViewingReport withDelivery(long sequence, boolean newIsMoved, int newAgeSeconds) {
    return new ViewingReport(
        sequence,
        titleId,
        peerKibibytes,
        serverKibibytes,
        originKibibytes,
        viewingMs,
        startupCount,
        startupMs,
        stallCount,
        stallMs,
        newIsMoved,
        number,
        newAgeSeconds);
  }
}
