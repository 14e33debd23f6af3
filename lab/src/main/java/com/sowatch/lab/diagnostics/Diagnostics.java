package com.sowatch.lab.diagnostics;

import com.sowatch.lab.workload.World;
import java.util.Arrays;

/** Sums of each counter by cohort and by interval of the run, warm-up included. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // Counters index one flat array, which every transfer updates.
public final class Diagnostics {
  public static final int INTERVAL_MS = 10_000;

  private static final int[] OFFSETS = new int[Counter.values().length + 1];

  static {
    for (Counter counter : Counter.values()) {
      OFFSETS[counter.ordinal() + 1] = OFFSETS[counter.ordinal()] + counter.getValueCount();
    }
  }

  private static final int ROW_LENGTH = OFFSETS[OFFSETS.length - 1];

  final World world;
  final Cohorts cohorts;

  /** Scoring starts exactly at the start of this interval. */
  final int firstScoredInterval;

  final int intervalCount;
  private final long originMs;
  private final int cohortCount;
  private final long[] values;

  public Diagnostics(World world) {
    this.world = world;
    cohorts = new Cohorts(world);
    cohortCount = cohorts.names.size();
    firstScoredInterval = (int) Math.ceilDiv(world.scenario().getWarmUpMs(), INTERVAL_MS);
    originMs = world.scenario().getWarmUpMs() - (long) firstScoredInterval * INTERVAL_MS;
    intervalCount = (int) Math.ceilDiv(world.scenario().getEndMs() - originMs, INTERVAL_MS);
    values = new long[intervalCount * cohortCount * ROW_LENGTH];
  }

  /** Adds the sums of {@code other}, which must be of the same world. */
  public void merge(Diagnostics other) {
    Arrays.setAll(values, index -> values[index] + other.values[index]);
  }

  void add(int cohort, Counter counter, int label, long amount, long nowMs) {
    int interval = (int) ((nowMs - originMs) / INTERVAL_MS);
    if (interval < intervalCount) {
      values[findIndex(interval, cohort, counter, label)] += amount;
    }
  }

  long getValue(int interval, int cohort, Counter counter, int label) {
    return values[findIndex(interval, cohort, counter, label)];
  }

  private int findIndex(int interval, int cohort, Counter counter, int label) {
    return (interval * cohortCount + cohort) * ROW_LENGTH + OFFSETS[counter.ordinal()] + label;
  }
}
