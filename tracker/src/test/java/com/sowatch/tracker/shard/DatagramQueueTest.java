package com.sowatch.tracker.shard;

import static com.sowatch.tracker.shard.DatagramQueue.CAPACITY;
import static com.sowatch.tracker.shard.DatagramQueue.GROUP_SIZE;
import static com.sowatch.tracker.shard.DatagramQueue.MAX_FIFO_DELAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Timing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DatagramQueueTest {
  private static final Endpoint ORIGIN = Endpoint.fromIpv4(1, 1);

  private final List<Integer> handledIndexes = new ArrayList<>();
  private int discardedCount;
  private final DatagramQueue queue =
      new DatagramQueue(
          (_, _) -> {},
          (datagram, _) -> handledIndexes.add(datagram.getInt()),
          () -> discardedCount++);

  @Test
  void keepsOrderWhileDelayIsShort() {
    addDatagrams(0, 2 * GROUP_SIZE, 0);

    drainQueue(MAX_FIFO_DELAY_MS);

    assertThat(handledIndexes).isEqualTo(listIndexes(0, 2 * GROUP_SIZE));
  }

  @Test
  void newDatagramsOvertakeBacklog() {
    addDatagrams(0, 1_000, 0);
    addDatagrams(1_000, 1_000 + GROUP_SIZE, 500);

    queue.handleGroup(500);
    assertThat(handledIndexes).isEqualTo(listIndexes(1_000, 1_000 + GROUP_SIZE));

    drainQueue(600);
    assertThat(handledIndexes).hasSize(1_000 + GROUP_SIZE).doesNotHaveDuplicates();
    assertThat(discardedCount).isZero();
  }

  @Test
  void discardsDatagramsWhoseReplyWouldBeIgnored() {
    addDatagrams(0, 5, 0);
    addDatagrams(5, 8, 1);

    drainQueue(Timing.REPLY_TIMEOUT_MS);

    assertThat(handledIndexes).containsExactly(5, 6, 7);
    assertThat(discardedCount).isEqualTo(5);
  }

  @Test
  void fullQueueDiscardsOldestDatagrams() {
    addDatagrams(0, CAPACITY + 3, 0);

    drainQueue(0);

    assertThat(handledIndexes).isEqualTo(listIndexes(3, CAPACITY + 3));
    assertThat(discardedCount).isEqualTo(3);
  }

  private void addDatagrams(int startIndex, int endIndex, long nowMs) {
    // One buffer, as from a socket.
    ByteBuffer datagram = ByteBuffer.allocate(Integer.BYTES);
    for (int index = startIndex; index < endIndex; index++) {
      queue.addDatagram(datagram.putInt(0, index), ORIGIN, nowMs);
    }
  }

  private void drainQueue(long nowMs) {
    while (!queue.isEmpty()) {
      queue.handleGroup(nowMs);
    }
  }

  private static List<Integer> listIndexes(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).boxed().toList();
  }
}
