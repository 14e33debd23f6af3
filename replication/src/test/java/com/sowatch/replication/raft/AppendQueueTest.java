package com.sowatch.replication.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
    queue.submitAppend(
        BYTES_PER_50_MS, true, failingSend, completedFuture(true), _ -> events.add("failure"));
    submitAppend("next", 100, false);

    runTasks();

    assertThat(events).containsExactly("failure", "next");
  }

  @Test
  void catchUpWaitsForAResponseWhileItsWindowIsFull() throws InterruptedException {
    var completion = new CompletableFuture<Boolean>();
    var sendCount = new AtomicInteger();
    for (int count = 0; count <= AppendQueue.MAX_PENDING_THROTTLED_COUNT; count++) {
      queue.submitAppend(64 << 10, true, sendCount::incrementAndGet, completion, _ -> {});
    }

    Thread worker = Thread.ofPlatform().daemon().start(this::runTasks);
    await().until(() -> worker.getState() == Thread.State.WAITING || !worker.isAlive());
    assertThat(sendCount).hasValue(AppendQueue.MAX_PENDING_THROTTLED_COUNT);

    completion.complete(true);
    worker.join();
    assertThat(sendCount).hasValue(AppendQueue.MAX_PENDING_THROTTLED_COUNT + 1);
  }

  private void submitAppend(String name, int byteCount, boolean isLagging) {
    queue.submitAppend(
        byteCount,
        isLagging,
        () -> events.add(name),
        completedFuture(true),
        _ -> events.add("failure"));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
