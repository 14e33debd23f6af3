package com.sowatch.client.logic;

import com.sowatch.protocol.RendezvousNotice;
import java.util.ArrayList;
import java.util.List;

/**
 * The source's half of a rendezvous: a few punches, or a connection to a relay, for each notice
 * that is new, recent and within the rate. Call {@link #poll} after {@link #onNotice}.
 */
public final class PunchScheduler {
  /**
   * The first delay lets the viewer, whose list left with the notice, open its own router first.
   */
  private static final int[] PUNCH_DELAYS_MS = {100, 250, 550};

  /**
   * A tracker's estimate of this clock is late by one exchange's delay, and early only by drift.
   */
  private static final int MAX_NOTICE_AGE_MS = 4_000;

  private static final int MAX_NOTICE_LEAD_MS = 1_000;

  /** Notices are remembered until they would be too old anyway. */
  private static final int RETENTION_MS = MAX_NOTICE_AGE_MS + MAX_NOTICE_LEAD_MS + 1;

  /** The most notices in {@link #RETENTION_MS}, for each slot and at most 16 slots. */
  private static final int NOTICES_PER_SLOT = 8;

  private static final int MAX_COUNTED_SLOTS = 16;

  private static final class AcceptedNotice {
    final RendezvousNotice notice;
    final long receivedMs;
    int punchCount;

    AcceptedNotice(RendezvousNotice notice, long receivedMs) {
      this.notice = notice;
      this.receivedMs = receivedMs;
    }

    long getNextPunchMs() {
      return punchCount < PUNCH_DELAYS_MS.length
          ? receivedMs + PUNCH_DELAYS_MS[punchCount]
          : Long.MAX_VALUE;
    }
  }

  private final PathEnvironment environment;
  private final long incarnation;
  private final List<AcceptedNotice> accepted = new ArrayList<>(0);
  private long nextMs = Long.MAX_VALUE;

  public PunchScheduler(PathEnvironment environment, long incarnation) {
    this.environment = environment;
    this.incarnation = incarnation;
  }

  /** Handles an authenticated notice, for a source that offers {@code slotCount} slots. */
  public void onNotice(RendezvousNotice notice, int slotCount, long nowMs) {
    accepted.removeIf(old -> nowMs - old.receivedMs >= RETENTION_MS);
    if (notice.sourceIncarnation() == incarnation
        && notice.issuedMs() >= nowMs - MAX_NOTICE_AGE_MS
        && notice.issuedMs() <= nowMs + MAX_NOTICE_LEAD_MS
        && accepted.size() < NOTICES_PER_SLOT * Math.min(slotCount, MAX_COUNTED_SLOTS)
        && accepted.stream().noneMatch(old -> old.notice.equals(notice))) {
      var entry = new AcceptedNotice(notice, nowMs);
      accepted.add(entry);
      nextMs = nowMs;
      if (notice.relayTicket() != null) {
        entry.punchCount = PUNCH_DELAYS_MS.length;
        environment.dialRelay(notice.endpoint(), notice.relayTicket());
      }
    }
  }

  /** Sends the punches that are due, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    if (nowMs >= nextMs) {
      nextMs = Long.MAX_VALUE;
      for (AcceptedNotice entry : accepted) {
        if (nowMs >= entry.getNextPunchMs()) {
          entry.punchCount++;
          environment.sendPunch(entry.notice.endpoint(), entry.notice.leaseId(), false);
        }
        nextMs = Math.min(nextMs, entry.getNextPunchMs());
      }
    }
    return nextMs;
  }
}
