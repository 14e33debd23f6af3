package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DepartureQueueTest {
  private record Datagram(int id, int length, int port, long timeMs) {}

  private final List<Datagram> sent = new ArrayList<>();
  private final DepartureQueue queue = new DepartureQueue(3, this::recordBatch);
  private int batchCount;

  @Test
  void sendsEachDatagramOnceToItsTrackerWithin2MsOfItsTime() {
    var random = new Random(1);
    int[] lengths = {256, 256, 256, 512, 1_300, 1_400};
    List<Datagram> expected = new ArrayList<>();
    for (int id = 0; id < 20_000; id++) {
      long nowMs = id / 100;
      int delayMs = random.nextInt(20) == 0 ? random.nextInt(300) : 15;
      var datagram =
          new Datagram(
              id, lengths[random.nextInt(lengths.length)], 1 + random.nextInt(2), nowMs + delayMs);
      expected.add(datagram);
      queue.sendUntil(nowMs);
      addDatagram(id, datagram.length(), datagram.port(), nowMs, delayMs);
    }
    queue.sendUntil(1_000);

    sent.sort(Comparator.comparingInt(Datagram::id));
    assertThat(sent)
        .zipSatisfy(
            expected,
            (actual, datagram) -> {
              assertThat(actual)
                  .isEqualTo(
                      new Datagram(
                          datagram.id(), datagram.length(), datagram.port(), actual.timeMs()));
              assertThat(actual.timeMs()).isBetween(datagram.timeMs() - 2, datagram.timeMs() + 2);
            });
    assertThat(batchCount).isLessThan(sent.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 15})
  void keepsTheMeanDelayAndNeverSendsBeforeCreation(int delayMs) {
    for (int nowMs = 0; nowMs < 100; nowMs++) {
      addDatagram(nowMs, 256, 1, nowMs, delayMs);
    }
    queue.sendUntil(1_000);

    long[] delaysMs =
        sent.stream().mapToLong(datagram -> datagram.timeMs() - datagram.id()).toArray();
    assertThat(LongStream.of(delaysMs).min().orElseThrow()).isNotNegative();
    assertThat(LongStream.of(delaysMs).sum()).isEqualTo(100L * delayMs);
  }

  @Test
  void sendsAnOverdueDatagramWhoseBatchHasLeft() {
    addDatagram(0, 256, 1, 0, 15);
    queue.sendUntil(100);
    addDatagram(1, 256, 1, 0, 15);
    queue.sendUntil(101);

    assertThat(sent).hasSize(2).endsWith(new Datagram(1, 256, 1, 100));
  }

  private void addDatagram(int id, int length, int port, long nowMs, int delayMs) {
    queue.addDatagram(
        ByteBuffer.allocate(length).putInt(0, id),
        Endpoint.fromIpv4(0x7f000001, port),
        nowMs,
        delayMs);
  }

  private void recordBatch(ByteBuffer batch, int length, InetSocketAddress tracker, long nowMs) {
    batchCount++;
    for (int index = 0; index < batch.limit(); index += length) {
      sent.add(new Datagram(batch.getInt(index), length, tracker.getPort(), nowMs));
    }
  }
}
