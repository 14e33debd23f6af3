package com.sowatch.core.runtime;

import static com.sowatch.core.runtime.DatagramQueue.CAPACITY;
import static com.sowatch.core.runtime.DatagramQueue.GROUP_SIZE;
import static com.sowatch.core.runtime.DatagramQueue.MAX_COUNT_PER_VIEWER;
import static com.sowatch.core.runtime.DatagramQueue.MAX_FIFO_DELAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatagramQueueTest {
  /** Servers have the negative indexes. */
  private record TestDatagram(int index, long peerId, long receivedMs) implements ReceivedDatagram {
    @Override
    public long getClaimedPeerId() {
      return peerId;
    }

    @Override
    public boolean claimsServerRole() {
      return index < 0;
    }

    @Override
    public long getReceivedMs() {
      return receivedMs;
    }
  }

  private final List<Integer> handledIndexes = new ArrayList<>();
  private int discardedCount;
  private final DatagramQueue<TestDatagram> queue =
      new DatagramQueue<>(
          (_, _) -> {}, datagram -> handledIndexes.add(datagram.index()), _ -> discardedCount++);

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

    queue.handleGroup(GROUP_SIZE, 500);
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, GROUP_SIZE})
  void claimedServersGetHalfOfASaturatedThread(int groupSize) {
    addDatagrams(-2_000, 1_000, 0);

    for (int count = 0; count < 2 * GROUP_SIZE; count += groupSize) {
      queue.handleGroup(groupSize, 500);
    }

    assertThat(handledIndexes)
        .hasSize(2 * GROUP_SIZE)
        .filteredOn(index -> index < 0)
        .hasSize(GROUP_SIZE);
  }

  @Test
  void burstOfOneViewerKeepsItsOrderBehindOtherViewers() {
    addBurst(0, 100, 0);
    addDatagrams(1_000, 1_010, 0);
    for (int count = 0; count < MAX_COUNT_PER_VIEWER + 10; count++) {
      queue.handleGroup(1, 500);
    }
    assertThat(handledIndexes).containsAll(listIndexes(1_000, 1_010));

    handledIndexes.clear();
    addBurst(100, 200, 500);
    drainQueue(600);

    assertThat(handledIndexes).isEqualTo(listIndexes(MAX_COUNT_PER_VIEWER, 200));
  }

  @Test
  void viewerOvertakesBacklogAgainAfterItsBurst() {
    addBurst(0, 100, 0);
    drainQueue(Timing.REPLY_TIMEOUT_MS);
    addDatagrams(1_000, 1_100, 4_000);
    addBurst(100, 101, 4_500);

    queue.handleGroup(1, 4_500);

    assertThat(discardedCount).isEqualTo(100);
    assertThat(handledIndexes).containsExactly(100);
  }

  @Test
  void floodOfOneViewerDisplacesNoOtherViewer() {
    addDatagrams(CAPACITY, CAPACITY + 100, 0);
    addBurst(0, CAPACITY, 0);

    drainQueue(0);

    assertThat(handledIndexes).startsWith(CAPACITY).hasSize(CAPACITY);
  }

  private void addBurst(int startIndex, int endIndex, long nowMs) {
    for (int index = startIndex; index < endIndex; index++) {
      queue.addDatagram(new TestDatagram(index, Long.MAX_VALUE, nowMs));
    }
  }

  private void addDatagrams(int startIndex, int endIndex, long nowMs) {
    for (int index = startIndex; index < endIndex; index++) {
      queue.addDatagram(new TestDatagram(index, index, nowMs));
    }
  }

  private void drainQueue(long nowMs) {
    while (!queue.isEmpty()) {
      queue.handleGroup(GROUP_SIZE, nowMs);
    }
  }

  private static List<Integer> listIndexes(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).boxed().toList();
  }
}
