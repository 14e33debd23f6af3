package com.sowatch.lab.diagnostics;

import com.sowatch.lab.workload.Session;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/** What some viewers had to receive while scoring, and what they brought. Not thread-safe. */
public final class DemandLog {
  static final int ISP = 0;
  static final int TITLE_ID = 1;
  static final int START = 2;
  static final int END = 3;
  static final int FIELD_COUNT = 4;

  /**
   * A viewer from its arrival, or from the start of scoring.
   *
   * @param uplinkMbit 0 unless it can upload
   * @param cache what it held at {@code startMs}
   */
  public record Presence(long startMs, int isp, double uplinkMbit, List<Session.Run> cache) {}

  /**
   * The ranges that viewers played and had not held before, as {@link #FIELD_COUNT} values each.
   */
  final IntArrayList neededRanges = new IntArrayList();

  /** The ranges that uploaders brought, in the same form. */
  final IntArrayList suppliedRanges = new IntArrayList();

  final Map<Integer, Double> uplinkBytesByIsp = new HashMap<>();

  /** Adds a viewer that followed {@code session} until {@code endMs}. */
  public void addViewer(Presence presence, Session session, long endMs) {
    Map<Integer, RangeSet> heldByTitle = new HashMap<>();
    for (Session.Run run : presence.cache()) {
      heldByTitle.put(
          run.titleId(),
          heldByTitle.getOrDefault(run.titleId(), RangeSet.EMPTY).addRange(run.start(), run.end()));
      if (presence.uplinkMbit() > 0) {
        addRange(suppliedRanges, presence.isp(), run.titleId(), run.start(), run.end());
      }
    }
    uplinkBytesByIsp.merge(
        presence.isp(), presence.uplinkMbit() * 125 * (endMs - presence.startMs()), Double::sum);
    for (Session.Step step : session.steps()) {
      long stepEndMs = Math.min(endMs, session.findNextChangeMs(step.timeMs()));
      int durationMs = step.title().pieceDurationMs();
      long start =
          step.piece() + Math.ceilDiv(Math.max(0, presence.startMs() - step.timeMs()), durationMs);
      // A viewer that starts within a piece plays up to one piece behind its session.
      long end =
          step.piece()
              + Math.floorDiv(stepEndMs - Timing.PIECE_DEADLINE_MS - step.timeMs(), durationMs);
      end = Math.min(end, step.title().getPieceCount());
      if (start < end) {
        int titleId = step.title().id();
        RangeSet held = heldByTitle.getOrDefault(titleId, RangeSet.EMPTY);
        RangeSet needed = RangeSet.of((int) start, (int) end);
        for (int range = 0; range < held.getRangeCount(); range++) {
          needed = needed.removeRange(held.getStart(range), held.getEnd(range));
        }
        for (int range = 0; range < needed.getRangeCount(); range++) {
          addRange(
              neededRanges, presence.isp(), titleId, needed.getStart(range), needed.getEnd(range));
        }
        heldByTitle.put(titleId, held.addRange((int) start, (int) end));
      }
    }
  }

  private static void addRange(IntArrayList ranges, int isp, int titleId, int start, int end) {
    ranges.addInt(isp);
    ranges.addInt(titleId);
    ranges.addInt(start);
    ranges.addInt(end);
  }
}
