package com.sowatch.admin;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What viewers reported in a period. docs/launch.md defines the figures.
 *
 * @param by {@code isp}, {@code title} or {@code cohort}
 * @param rows the most bytes first
 * @param possibleDuplicates null if no viewer's report can have been counted twice
 * @param timeline empty unless it was asked for
 */
public record SavingsReport(
    String by,
    Instant start,
    Instant end,
    Row total,
    List<Row> rows,
    List<Gap> gaps,
    @Nullable PossibleDuplicates possibleDuplicates,
    List<Step> timeline) {
  /** A share or a mean is null if its denominator is 0. */
  public record Row(
      String name,
      long peerBytes,
      long serverBytes,
      long originBytes,
      @Nullable Double offload,
      @Nullable Double crossIspShare,
      double viewingSeconds,
      long startupCount,
      @Nullable Double meanStartupSeconds,
      long stallCount,
      double stallSeconds,
      @Nullable Double rebufferingShare) {
    public Row withName(String newName) {
      return new Row(
          newName,
          peerBytes,
          serverBytes,
          originBytes,
          offload,
          crossIspShare,
          viewingSeconds,
          startupCount,
          meanStartupSeconds,
          stallCount,
          stallSeconds,
          rebufferingShare);
    }
  }

  /** Figures are missing at some time from {@code start} to {@code end}. */
  public record Gap(Instant start, Instant end, String cause) {}

  /** Viewers' reports that the figures include, and may include twice. Both are upper bounds. */
  public record PossibleDuplicates(long reportCount, long byteCount) {}

  /** The report's first rows, for the part of the period since the previous step. */
  public record Step(Instant end, List<Row> rows) {}
}
