package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.Objects;

/**
 * When a viewer can use one lease, on its own clock. The source enforces the window, so a wrong
 * estimate costs a transfer and never a slot.
 */
final class LeaseSchedule {
  /** What clocks that differ by 4% gain on each other between two lists. */
  private static final int MAX_CLOCK_ERROR_MS = 800;

  private static final int POSTPONEMENT_STEP_MS = 120;

  /** A shard takes a source's clock reading that is this late for a change of that clock. */
  private static final int MIN_OFFER_DELAY_MS = 400;

  private LeaseWindow window = LeaseWindow.WHOLE;
  private int transferMs;
  private int leadMs;

  /** The source's clock minus the viewer's, too low by about a round trip to the tracker. */
  private long offsetMs;

  /** Whether a list has set that, and for which process of the source. */
  private boolean isDated;

  private long incarnation;

  /** Whether the latest list's dating was ignored, as that of an offer that a tracker read late. */
  private boolean isDatingSkipped;

  /** The sum of the corrections since then. */
  private long postponedMs;

  /** Adopts a list whose request was first sent at {@code firstSentMs}. */
  void update(Assignment assignment, WindowTiming timing, long firstSentMs, long receivedMs) {
    Ticket ticket = assignment.ticket();
    long newOffsetMs =
        ticket.expiryMs() - Timing.LEASE_MS - timing.findIssueMs(firstSentMs, receivedMs);
    boolean isSameClock = isDated && ticket.sourceIncarnation() == incarnation;
    long errorMs = newOffsetMs - offsetMs - postponedMs;
    isDatingSkipped = isSameClock && !isDatingSkipped && errorMs < -MIN_OFFER_DELAY_MS;
    if (!isDatingSkipped) {
      if (isSameClock) {
        timing.recordClockError(Math.abs(errorMs), receivedMs);
      }
      offsetMs = newOffsetMs;
      postponedMs = 0;
    }
    isDated = true;
    incarnation = ticket.sourceIncarnation();
    window = assignment.ticket().window();
    transferMs = assignment.transferMs();
    leadMs = assignment.leadSeconds() * 1_000;
  }

  int getLeadMs() {
    return leadMs;
  }

  boolean hasLongLead() {
    return leadMs > Assignment.DEFAULT_LEAD_MS;
  }

  /** Returns how long before its playback time a piece may be fetched. */
  int getHorizonMs(WindowTiming timing) {
    return Math.max(leadMs, timing.getMinLeadMs() + (window.isWhole() ? 0 : LeaseWindow.FRAME_MS));
  }

  /**
   * Returns when to try next to fetch the piece whose playback time is at {@code playbackTimeMs}:
   * now if it is within the lead, or if the next window would be too late.
   */
  long findStartMs(long playbackTimeMs, WindowTiming timing, long nowMs) {
    long leadStartMs = Math.max(nowMs, playbackTimeMs - Math.max(leadMs, timing.getMinLeadMs()));
    if (window.isWhole()) {
      return leadStartMs;
    }
    if (timing.isLinkSlow()) {
      return Long.MAX_VALUE;
    }
    long openMs = nowMs - window.getAgeMs(nowMs + offsetMs - timing.getClockMarginMs());
    long nextOpenMs = openMs + LeaseWindow.FRAME_MS;
    long lastStartMs = openMs + window.getDurationMs() - timing.getGuardMs() - transferMs;
    if (nowMs > lastStartMs + WindowTiming.START_SLACK_MS) {
      return nextOpenMs;
    }
    if (playbackTimeMs - timing.getMinLeadMs() + Cadence.START_TOLERANCE_MS < nextOpenMs) {
      return nowMs;
    }
    return leadStartMs <= Math.max(nowMs, lastStartMs) ? leadStartMs : nextOpenMs;
  }

  /**
   * Moves the estimate of the window later, if a transfer that was refused may have come before it.
   * Returns whether it has.
   */
  boolean tryPostpone(long startedMs, WindowTiming timing, long nowMs) {
    int ageMs = window.getAgeMs(startedMs + offsetMs - timing.getClockMarginMs());
    if (window.isWhole() || ageMs > 2 * POSTPONEMENT_STEP_MS || postponedMs >= MAX_CLOCK_ERROR_MS) {
      return false;
    }
    // A short window may have closed during the request's handshake.
    if (ageMs + nowMs - startedMs + timing.getGuardMs() >= window.getDurationMs()) {
      return false;
    }
    long shiftMs = ageMs + nowMs - startedMs + POSTPONEMENT_STEP_MS;
    offsetMs -= shiftMs;
    postponedMs += shiftMs;
    timing.recordClockError(2 * postponedMs, nowMs);
    return true;
  }

  /** Returns whether the source may have ended {@code transfer} because its window closed. */
  boolean isNearEnd(Transfer transfer, long nowMs) {
    // A renewal may have moved the lease's window since the start.
    LeaseWindow used = Objects.requireNonNull(transfer.getTicket()).window();
    long startedMs = transfer.startedMs;
    return !used.isWhole()
        && used.getAgeMs(startedMs + offsetMs) + nowMs - startedMs + MAX_CLOCK_ERROR_MS
            >= used.getDurationMs();
  }
}
