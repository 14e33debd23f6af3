package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilenceTimerTest {
  private final Random random = new Random(1);

  @Test
  void renewalsOfAnOutageAreSpreadAndBackOff() {
    List<List<Integer>> renewalSeconds =
        IntStream.range(0, 200).mapToObj(_ -> listRenewalSeconds(3_600, false)).toList();

    assertThat(renewalSeconds).allSatisfy(seconds -> assertThat(seconds).hasSizeBetween(4, 7));
    assertThat(renewalSeconds.stream().map(List::getFirst).distinct())
        .allMatch(second -> second >= 20 && second <= 140)
        .hasSizeGreaterThan(80);
  }

  @Test
  void viewerThatGetsRepliesDoesNotRenew() {
    assertThat(listRenewalSeconds(3_600, true)).isEmpty();
  }

  private List<Integer> listRenewalSeconds(int secondCount, boolean hasReplies) {
    var timer = new SilenceTimer(random);
    return IntStream.range(0, secondCount)
        .filter(second -> {
          if (hasReplies && second % 15 == 0) {
            timer.recordReply();
          }
          return timer.recordExchange(second * 1_000L);
        })
        .boxed()
        .toList();
  }
}
