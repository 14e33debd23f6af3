package com.sowatch.lab.diagnostics;

import com.sowatch.lab.workload.Session;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What some viewers had to receive while scoring, and what they brought. Not thread-safe. */
public final class DemandLog {
  /**
   * A viewer from its arrival, or from the start of scoring.
   *
   * @param uplinkMbit 0 unless it can upload
   * @param cache what it held at {@code startMs}
   */
  public record Presence(
      long startMs,
      int isp,
      RouterKind router,
      long peerId,
      double uplinkMbit,
      List<Session.Run> cache) {
    private boolean canUpload() {
      return uplinkMbit > 0 && router.canServe(RouterKind.OPEN);
    }

    private RangeLog.Range createRange(long timeMs, int start, int end) {
      return new RangeLog.Range(peerId, isp, timeMs, start, end);
    }
  }

  /** What viewers played and had not held before, with the deadline of each first piece. */
  final RangeLog needs = new RangeLog();

  /** What uploaders brought, with the times of their arrival. */
  final RangeLog supplies = new RangeLog();

  /** An empty range for each title that an uploader plays, and so may fetch for others too. */
  final RangeLog relays = new RangeLog();

  final Map<Integer, Double> uplinkBytesByIsp = new HashMap<>();

  /** Adds a viewer that followed {@code session} until {@code endMs}. */
  public void addViewer(Presence presence, Session session, long endMs) {
    Map<Integer, RangeSet> heldByTitle = new HashMap<>();
    for (Session.Run run : presence.cache()) {
      heldByTitle.put(
          run.titleId(),
          heldByTitle.getOrDefault(run.titleId(), RangeSet.EMPTY).addRange(run.start(), run.end()));
      if (presence.canUpload()) {
        supplies.addRange(
            run.titleId(), presence.createRange(presence.startMs(), run.start(), run.end()));
      }
    }
    if (presence.canUpload()) {
      uplinkBytesByIsp.merge(
          presence.isp(), presence.uplinkMbit() * 125 * (endMs - presence.startMs()), Double::sum);
      session.steps().stream()
          .map(step -> step.title().id())
          .distinct()
          .forEach(titleId -> relays.addRange(titleId, presence.createRange(0, 0, 0)));
    }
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
          long turnMs = step.timeMs() + (needed.getStart(range) - step.piece() + 1L) * durationMs;
          needs.addRange(
              titleId,
              presence.createRange(
                  turnMs + Timing.PIECE_DEADLINE_MS, needed.getStart(range), needed.getEnd(range)));
        }
        heldByTitle.put(titleId, held.addRange((int) start, (int) end));
      }
    }
  }
}
