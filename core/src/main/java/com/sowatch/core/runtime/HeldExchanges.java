package com.sowatch.core.runtime;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Role;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * The exchanges that wait for a shard's next leader. Refusing them would make each client poll
 * through the election, and still leave it a retry time behind the new leader.
 */
final class HeldExchanges {
  /** Covers the replacement of a paused leader, and leaves time for the reply. */
  static final int MAX_HOLD_MS = 1_500;

  private static final int CAPACITY = 32_768;

  /** Between two releases, the thread reads its socket and handles commits. */
  private static final int MAX_RELEASE_COUNT = 1_024;

  private record Held(Sender sender, Exchange exchange, long heldMs) {}

  /** Servers are released first, or the new leader would have no source for its first lists. */
  private record Queues(Deque<Held> servers, Deque<Held> viewers) {}

  private final Map<Integer, Queues> queuesByShardId = new HashMap<>();
  private int count;

  boolean isEmpty() {
    return count == 0;
  }

  /** Returns false if too many are held. */
  boolean tryHold(Sender sender, Exchange exchange, long nowMs) {
    if (count == CAPACITY) {
      return false;
    }
    Queues queues =
        queuesByShardId.computeIfAbsent(
            exchange.shardId(), _ -> new Queues(new ArrayDeque<>(), new ArrayDeque<>()));
    (sender.getRole() == Role.SERVER ? queues.servers : queues.viewers)
        .add(new Held(sender, exchange, nowMs));
    count++;
    return true;
  }

  /**
   * Passes on exchanges that have waited too long, or whose shard is no longer waiting.
   *
   * @return whether more may be due
   */
  boolean releaseExchanges(
      IntPredicate isShardWaiting, BiConsumer<Sender, Exchange> consumer, long nowMs) {
    int endCount = count - MAX_RELEASE_COUNT;
    for (var entry : queuesByShardId.entrySet()) {
      long latestMs = isShardWaiting.test(entry.getKey()) ? nowMs - MAX_HOLD_MS : nowMs;
      releaseQueue(entry.getValue().servers, latestMs, endCount, consumer);
      releaseQueue(entry.getValue().viewers, latestMs, endCount, consumer);
    }
    return count == endCount;
  }

  private void releaseQueue(
      Deque<Held> queue, long latestMs, int endCount, BiConsumer<Sender, Exchange> consumer) {
    while (count > endCount && !queue.isEmpty() && queue.element().heldMs <= latestMs) {
      Held held = queue.remove();
      count--;
      consumer.accept(held.sender, held.exchange);
    }
  }
}
