package com.sowatch.lab.workload;

import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;

/**
 * What one viewer does, by the clock: stalls do not postpone it.
 *
 * @param steps its joins and seeks, in order
 */
public record Session(List<Step> steps, long endMs, boolean leavesWithNotice) {
  /** From {@code timeMs} on, the viewer plays {@code title} from {@code piece}. */
  public record Step(long timeMs, Title title, int piece) {
    /** Returns the piece whose turn it is at {@code nowMs}. */
    public int getPieceAt(long nowMs) {
      return (int)
          Math.min(piece + (nowMs - timeMs) / title.pieceDurationMs(), title.getPieceCount() - 1);
    }
  }

  /** The pieces of a title from {@code start} to {@code end}, exclusive. */
  public record Run(int titleId, int start, int end) {}

  /** Returns the step that is in effect at {@code nowMs}. */
  public Step findStep(long nowMs) {
    int index = steps.size() - 1;
    while (index > 0 && steps.get(index).timeMs() > nowMs) {
      index--;
    }
    return steps.get(index);
  }

  /** Returns the time of the first step after {@code nowMs}, or else the end. */
  public long findNextChangeMs(long nowMs) {
    for (Step step : steps) {
      if (step.timeMs() > nowMs) {
        return Math.min(step.timeMs(), endMs);
      }
    }
    return endMs;
  }

  /** Returns the pieces played from {@code startMs} until {@code untilMs}, oldest first. */
  public List<Run> findRunsBetween(long startMs, long untilMs) {
    List<Run> runs = new ArrayList<>(2);
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      long fromMs = Math.max(startMs, step.timeMs());
      long toMs = Math.min(untilMs, i + 1 < steps.size() ? steps.get(i + 1).timeMs() : endMs);
      if (fromMs < toMs && step.getPieceAt(fromMs) < step.getPieceAt(toMs)) {
        runs.add(new Run(step.title().id(), step.getPieceAt(fromMs), step.getPieceAt(toMs)));
      }
    }
    return runs;
  }

  /** Returns the last {@code maxPieceCount} pieces played before {@code nowMs}, oldest first. */
  public List<Run> findPlayedRuns(long nowMs, int maxPieceCount) {
    List<Run> runs = new ArrayList<>();
    int remainingCount = maxPieceCount;
    long stepEndMs = nowMs;
    for (Step step : steps.reversed()) {
      if (step.timeMs() < stepEndMs) {
        int end = step.getPieceAt(stepEndMs);
        int start = Math.max(step.piece(), end - remainingCount);
        if (start < end) {
          runs.addFirst(new Run(step.title().id(), start, end));
          remainingCount -= end - start;
        }
        stepEndMs = step.timeMs();
      }
    }
    return runs;
  }
}
