package com.sowatch.core.hint;

import com.sowatch.core.Batch;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.Hint;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a member at most one hint between two of its exchanges, within the shard's budget. A hint
 * beyond the budget is dropped, since the member's heartbeat finds the same a little later.
 */
public final class HintQueue {
  /** With a burst of one second, no 5 s exceed 0.02 hints a viewer and second. */
  private static final double HINTS_PER_VIEWER_SECOND = 0.015;

  /** In a shard with a few viewers, their share would be less than one hint in a whole interval. */
  private static final double MIN_HINTS_PER_SECOND = 0.25;

  /** A hint that would advance the exchange by less is not worth its datagram. */
  private static final int MIN_ADVANCE_MS = 2_000;

  private final int shardId;
  private final List<Batch.AddressedNotice> hints = new ArrayList<>();
  private double tokenCount = 1;
  private long refilledMs;
  private boolean isSuspended;

  public HintQueue(int shardId, long nowMs) {
    this.shardId = shardId;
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

  /** Allows one hint to {@code member} before {@code dueMs}, which may be {@link Member#NEVER}. */
  public static void allowHint(Member member, long dueMs) {
    member.hint.dueMs = dueMs;
  }

  /** Returns whether a hint would advance the member's next exchange. */
  public static boolean isHintUseful(Member member, long nowMs) {
    return nowMs + MIN_ADVANCE_MS < member.hint.dueMs;
  }

  /** Asks {@code member} for an exchange, if that is useful and the budget allows it. */
  public void addHint(Member member, long nowMs) {
    if (hasBudget() && isHintUseful(member, nowMs)) {
      tokenCount--;
      member.hint.dueMs = Member.NEVER;
      var hint = new Hint(shardId, member.session.incarnation, member.session.lastSequence);
      hints.add(new Batch.AddressedNotice(member.getSender(), hint));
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
