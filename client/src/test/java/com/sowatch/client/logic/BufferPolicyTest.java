package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BufferPolicyTest {
  @Test
  void uninterruptedFillEndsAtFullBuffer() {
    assertThat(LongStream.range(0, 100).map(startMs -> measureFilledBufferMs(startMs, 0)))
        .allMatch(bufferMs -> bufferMs > BufferPolicy.FULL_BUFFER_MS);
  }

  @Test
  void fillsAfterOutageEndAtDifferentTimes() {
    var buffersMs =
        LongStream.range(0, 100)
            .map(startMs -> measureFilledBufferMs(startMs, 60_000))
            .summaryStatistics();

    assertThat(buffersMs.getMin()).isBetween((long) BufferPolicy.REFILL_MS, 30_000L);
    assertThat(buffersMs.getMax()).isGreaterThan(50_000);
  }

  /** Pieces of 4 s arrive just in time during the outage, and every 2 s afterwards. */
  private static long measureFilledBufferMs(long startMs, int outageMs) {
    var policy = new BufferPolicy();
    long nowMs = startMs;
    long turnMs = startMs + BufferPolicy.PREFETCH_MS;
    while (policy.findStartMs(turnMs, true, Long.MAX_VALUE, nowMs) == nowMs) {
      nowMs += nowMs < startMs + outageMs ? 4_000 : 2_000;
      turnMs += 4_000;
    }
    return turnMs - nowMs;
  }
}
