package com.sowatch.lab.check;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * What a run scores and checks. Times count from the start of the run.
 *
 * @param trackerRoundTripMs the configured round trip, which list latency excludes
 * @param auditShare the share of the sources whose holdings are audited after a tracker fault
 * @param export null if this process sees every viewer and source of the run
 */
public record RecorderSettings(
    long scoreStartMs,
    long scoreEndMs,
    int trackerRoundTripMs,
    double auditShare,
    @Nullable Export export) {
  /**
   * In a run on several hosts, the observations of a sample of whole sources go into each host's
   * result, and are checked when the results are merged.
   *
   * @param clockToleranceMs how far the clocks of two hosts may differ
   */
  public record Export(double sourceShare, int clockToleranceMs) {}

  /** An audit delays its source by a few round trips, so only a sample is audited. */
  public static final double DEFAULT_AUDIT_SHARE = 0.02;

  public RecorderSettings {
    Arguments.checkRange("scoreStartMs", scoreStartMs, 0, scoreEndMs - 1_000);
  }

  public int countSeconds() {
    return (int) Math.ceilDiv(scoreEndMs - scoreStartMs, 1_000);
  }

  public int getClockToleranceMs() {
    return export == null ? 0 : export.clockToleranceMs();
  }

  boolean isChecked(long sourceId) {
    return export == null || isSampled(sourceId, export.sourceShare());
  }

  boolean isAudited(long sourceId) {
    return isSampled(~sourceId, auditShare);
  }

  private static boolean isSampled(long key, double share) {
    return (Hashing.mixBits(key) >>> 11) * 0x1p-53 < share;
  }
}
