package com.sowatch.client.logic;

import com.sowatch.protocol.Hashing;

/**
 * Decides how far ahead of playback a viewer fetches.
 *
 * <p>A lease reserves a whole slot, but a title at half the slot rate uses it half of the time. The
 * viewers of a contended peer therefore take turns: each fills a buffer at the slot's full rate,
 * then gives up its lease until the buffer has drained. Elsewhere the buffer stays short, because
 * whatever it holds at a seek or a departure is wasted. See journal/turn-taking.md.
 */
public final class BufferPolicy {
  /** The normal buffer, which rides out a failover. */
  static final int PREFETCH_MS = 6_000;

  /** A viewer holds leases only while its next missing piece is due within this time. */
  static final int REFILL_MS = 20_000;

  /** The deepest buffer. */
  public static final int FULL_BUFFER_MS = 60_000;

  private boolean isFilling;
  private long fillStartMs;
  private int targetMs = FULL_BUFFER_MS;

  /**
   * Returns when to start on the piece whose turn is at {@code turnMs}.
   *
   * @param maxBufferMs the most that the cache can spare
   */
  long findStartMs(long turnMs, boolean isSourceContended, long maxBufferMs, long nowMs) {
    if (!isSourceContended || maxBufferMs < 2 * REFILL_MS) {
      fillStartMs = nowMs;
      return turnMs - PREFETCH_MS;
    }
    long bufferMs = turnMs - nowMs;
    if (!isFilling) {
      fillStartMs = nowMs;
      targetMs = FULL_BUFFER_MS;
    } else if (bufferMs < REFILL_MS / 2 && nowMs - fillStartMs > REFILL_MS) {
      // An outage has emptied every buffer. Equal targets would keep all slots busy for a minute.
      targetMs = REFILL_MS + Math.floorMod(Hashing.mixBits(turnMs), FULL_BUFFER_MS - REFILL_MS);
    }
    isFilling = bufferMs <= (isFilling ? Math.min(maxBufferMs, targetMs) : REFILL_MS);
    return isFilling ? nowMs : turnMs - REFILL_MS;
  }
}
