package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AppendQueueTest {
  private static final int BYTES_PER_50_MS = CatchUpThrottle.BYTES_PER_SECOND / 20;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private final AppendQueue queue = new AppendQueue(new CatchUpThrottle(), tasks::add);

  @Test
  void catchUpIsThrottledAndLaterAppendsKeepTheirOrder() {
    long startNanos = System.nanoTime();
    submitAppend("current", BYTES_PER_50_MS, false);
    submitAppend("late", 100, true);
    for (String name : List.of("a", "b", "c")) {
      submitAppend(name, BYTES_PER_50_MS, true);
    }
    submitAppend("next", 100, false);
    assertThat(events).containsExactly("current", "late");

    runTasks();

    assertThat(events).containsExactly("current", "late", "a", "b", "c", "next");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(100));
  }

  @Test
  void failureOfADelayedAppendIsReportedAndTheNextIsSent() {
    Runnable failingSend =
        () -> {
          throw new ReplicationException("the send queue is full");
        };
    queue.submitAppend(BYTES_PER_50_MS, true, failingSend, _ -> events.add("failure"));
    submitAppend("next", 100, false);

    runTasks();

    assertThat(events).containsExactly("failure", "next");
  }

  private void submitAppend(String name, int byteCount, boolean isLagging) {
    queue.submitAppend(byteCount, isLagging, () -> events.add(name), _ -> events.add("failure"));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
