package com.sowatch.core.hint;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.Batch;
import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Sessions;
import com.sowatch.protocol.Hint;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a member at most one hint between two of its exchanges, within the shard's budget. A hint
 * beyond the budget is dropped, since the member's refresh finds the same later.
 */
public final class HintQueue {
  /** With a burst of one second, no 5 s exceed 0.02 hints a viewer and second. */
  private static final double HINTS_PER_VIEWER_SECOND = 0.015;

  /** In a shard with a few viewers, their share would be less than one hint in a whole interval. */
  private static final double MIN_HINTS_PER_SECOND = 0.25;

  /** A hint that would advance the exchange by less is not worth its datagram. */
  private static final int MIN_ADVANCE_MS = 2_000;

  /** When the member's next exchange is due; never if it is to get no hint. */
  private static final TimeColumn DUE_MS = MemberLayout.HINT_QUEUE.addTime();

  private static final FlagColumn IS_AWAITING_UPGRADE = MemberLayout.HINT_QUEUE.addFlag();

  private final int shardId;
  private final Rows rows;
  private final Sessions sessions;
  private final List<Batch.AddressedNotice> hints = new ArrayList<>();
  private double tokenCount = 1;
  private long refilledMs;
  private boolean isSuspended;

  public HintQueue(int shardId, Rows rows, Sessions sessions, long nowMs) {
    this.shardId = shardId;
    this.rows = rows;
    this.sessions = sessions;
    refilledMs = nowMs;
  }

  /** Adds the budget of {@code viewerCount} viewers since the previous call. */
  public void refillBudget(int viewerCount, long nowMs) {
    double ratePerSecond = Math.max(MIN_HINTS_PER_SECOND, HINTS_PER_VIEWER_SECOND * viewerCount);
    tokenCount =
        Math.min(
            Math.max(1, ratePerSecond), tokenCount + ratePerSecond * (nowMs - refilledMs) / 1_000);
    refilledMs = nowMs;
  }

  /** An overloaded tracker asks for no exchange. */
  public void setSuspended(boolean newIsSuspended) {
    isSuspended = newIsSuspended;
  }

  public boolean hasBudget() {
    return tokenCount >= 1 && !isSuspended;
  }

  /** Allows one hint to {@code member} before {@code dueMs}, which may be {@link Rows#NEVER}. */
  public void allowHint(int member, long dueMs) {
    rows.set(member, DUE_MS, dueMs);
  }

  public long getDueMs(int member) {
    return rows.get(member, DUE_MS);
  }

  /** Returns whether a hint would advance the member's next exchange. */
  public boolean isHintUseful(int member, long nowMs) {
    return nowMs + MIN_ADVANCE_MS < getDueMs(member);
  }

  /** Returns whether the viewer is among the {@link UpgradeCandidates}, and has got no hint yet. */
  public boolean isAwaitingUpgrade(int viewer) {
    return rows.get(viewer, IS_AWAITING_UPGRADE);
  }

  public void setAwaitingUpgrade(int viewer, boolean isAwaiting) {
    rows.set(viewer, IS_AWAITING_UPGRADE, isAwaiting);
  }

  /** Asks {@code member} for an exchange, if that is useful and the budget allows it. */
  public void addHint(int member, long nowMs) {
    if (hasBudget() && isHintUseful(member, nowMs)) {
      tokenCount--;
      allowHint(member, NEVER);
      setAwaitingUpgrade(member, false);
      var hint =
          new Hint(shardId, sessions.getIncarnation(member), sessions.getLastSequence(member));
      hints.add(new Batch.AddressedNotice(sessions.getSender(member), hint));
    }
  }

  public boolean isEmpty() {
    return hints.isEmpty();
  }

  /** Returns {@code notices} and the hints since the previous call. */
  public List<Batch.AddressedNotice> takeHints(List<Batch.AddressedNotice> notices) {
    if (hints.isEmpty()) {
      return notices;
    }
    List<Batch.AddressedNotice> all = new ArrayList<>(notices);
    all.addAll(hints);
    hints.clear();
    return all;
  }
}
