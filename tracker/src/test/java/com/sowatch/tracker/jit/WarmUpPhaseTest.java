package com.sowatch.tracker.jit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WarmUpPhaseTest {
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final WarmUpPhase phase = new WarmUpPhase(() -> true, () -> end.complete(true));

  @Test
  void smallReplicaNeedsNoWarmUp() {
    phase.startIfNeeded(WarmUpPhase.MIN_RECORD_COUNT - 1, this::runUntilEnded);

    assertThat(phase.isRunning()).isFalse();
  }

  @Test
  void leadershipEndsTheWarmUpForGood() throws Exception {
    var exit = new CompletableFuture<Boolean>();
    phase.startIfNeeded(
        WarmUpPhase.MIN_RECORD_COUNT,
        () -> {
          runUntilEnded();
          exit.complete(true);
        });
    assertThat(phase.isRunning()).isTrue();

    phase.endPhase();

    assertThat(exit.get(1, TimeUnit.MINUTES)).isTrue();
    phase.startIfNeeded(WarmUpPhase.MIN_RECORD_COUNT, this::runUntilEnded);
    assertThat(phase.isRunning()).isFalse();
  }

  @Test
  void warmUpEndsAlthoughTheCompilerStaysBusy() throws Exception {
    phase.startIfNeeded(WarmUpPhase.MIN_RECORD_COUNT, phase::awaitCompiler);

    assertThat(end.get(1, TimeUnit.MINUTES)).isTrue();
    assertThat(phase.isRunning()).isFalse();
  }

  private void runUntilEnded() {
    while (phase.awaitCompiler()) {
      Thread.onSpinWait();
    }
  }
}
