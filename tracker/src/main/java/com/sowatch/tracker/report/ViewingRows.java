package com.sowatch.tracker.report;

import com.sowatch.protocol.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Numbers the rows of a tracker's {@link ViewingCounters}: first the titles', then two for each
 * ISP. Row 0 has every title without its own. Thread-safe.
 */
final class ViewingRows {
  static final String OTHER = "(other)";
  static final int MAX_TITLE_COUNT = 100;
  static final int MAX_ISP_COUNT = 1_000;
  static final int FIRST_ISP_ROW = 1 + MAX_TITLE_COUNT;
  static final int COUNT = FIRST_ISP_ROW + 2 * (1 + MAX_ISP_COUNT);

  /** Each replacement starts new series in Prometheus. */
  private static final int MAX_REPLACEMENT_COUNT = 5;

  /** {@code baseCounts} are what earlier titles have left in the row. */
  @SuppressWarnings("ArrayRecordComponent")
  record TitleRow(int row, int titleId, long sinceMs, long[] baseCounts) {}

  // Serving threads use both without a lock. A stale row or a lost addition only blurs the choice.
  private final byte[] rowsByTitleId = new byte[Limits.MAX_TITLE_ID + 1];
  private final float[] recentKibibytesByTitleId = new float[Limits.MAX_TITLE_ID + 1];

  private final List<TitleRow> titleRows = new ArrayList<>();
  private final Map<String, Integer> rowsByIspName = new HashMap<>(Map.of(OTHER, FIRST_ISP_ROW));
  private volatile boolean hasFreeTitleRow = true;

  int findTitleRow(int titleId) {
    return rowsByTitleId[titleId];
  }

  /** Returns the title's row, and counts its bytes toward having its own. */
  int recordTitle(int titleId, int kibibytes) {
    recentKibibytesByTitleId[titleId] += kibibytes;
    int row = rowsByTitleId[titleId];
    return row == 0 && hasFreeTitleRow ? addTitle(titleId) : row;
  }

  /** Returns the row of the ISP's control group. The next one is of its cohort. */
  synchronized int findIspRow(String name) {
    if (rowsByIspName.size() <= MAX_ISP_COUNT) {
      rowsByIspName.putIfAbsent(name, FIRST_ISP_ROW + 2 * rowsByIspName.size());
    }
    return rowsByIspName.getOrDefault(name, FIRST_ISP_ROW);
  }

  synchronized Map<String, Integer> copyIspRows() {
    return Map.copyOf(rowsByIspName);
  }

  synchronized List<TitleRow> listTitleRows() {
    return List.copyOf(titleRows);
  }

  /** Gives a title the row of another that has had under half its bytes, and ages those bytes. */
  void replaceIdleTitles(IntFunction<long[]> rowReader) {
    for (int i = 0; i < MAX_REPLACEMENT_COUNT && !hasFreeTitleRow; i++) {
      if (!tryReplaceTitle(findBusiestOtherTitle(), rowReader)) {
        break;
      }
    }
    for (int titleId = 0; titleId <= Limits.MAX_TITLE_ID; titleId++) {
      if (recentKibibytesByTitleId[titleId] > 0) {
        recentKibibytesByTitleId[titleId] =
            (float) Math.floor(0.8 * recentKibibytesByTitleId[titleId]);
      }
    }
  }

  private int findBusiestOtherTitle() {
    int busiestId = 0;
    float maxKibibytes = -1;
    for (int titleId = 0; titleId <= Limits.MAX_TITLE_ID; titleId++) {
      if (rowsByTitleId[titleId] == 0 && recentKibibytesByTitleId[titleId] > maxKibibytes) {
        busiestId = titleId;
        maxKibibytes = recentKibibytesByTitleId[titleId];
      }
    }
    return busiestId;
  }

  private synchronized boolean tryReplaceTitle(int titleId, IntFunction<long[]> rowReader) {
    TitleRow idlest =
        Collections.min(
            titleRows,
            Comparator.comparingDouble(each -> recentKibibytesByTitleId[each.titleId()]));
    if (recentKibibytesByTitleId[titleId] <= 2 * recentKibibytesByTitleId[idlest.titleId()]) {
      return false;
    }
    int row = idlest.row();
    rowsByTitleId[idlest.titleId()] = 0;
    titleRows.set(
        row - 1, new TitleRow(row, titleId, System.currentTimeMillis(), rowReader.apply(row)));
    rowsByTitleId[titleId] = (byte) row;
    return true;
  }

  private synchronized int addTitle(int titleId) {
    if (rowsByTitleId[titleId] == 0 && hasFreeTitleRow) {
      int row = titleRows.size() + 1;
      titleRows.add(
          new TitleRow(row, titleId, System.currentTimeMillis(), new long[Measure.COUNT]));
      rowsByTitleId[titleId] = (byte) row;
      hasFreeTitleRow = row < MAX_TITLE_COUNT;
    }
    return rowsByTitleId[titleId];
  }
}
