package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import java.lang.ref.WeakReference;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class TaskRunnerTest {
  private WeakReference<int[]> input;

  @Test
  void resultDoesNotRetainTheInputOfItsTask() {
    Future<Integer> result;
    try (var runner = new TaskRunner(2)) {
      result = startTask(runner);
    }

    System.gc();

    assertThat(input.get()).isNull();
    assertThat(Futures.getUnchecked(result)).isEqualTo(7);
  }

  private Future<Integer> startTask(TaskRunner runner) {
    int[] census = new int[7];
    input = new WeakReference<>(census);
    return runner.startTask(() -> census.length);
  }
}
