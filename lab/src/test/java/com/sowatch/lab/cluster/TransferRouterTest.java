package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.network.TransferMessage;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TransferRouterTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 10, 11, 13, 100, 101, 130})
  void reachesEveryHostInTwoHopsWithTwoWritesPerMs(int hostCount) {
    var grid = new HostGrid(hostCount);
    for (int host = 0; host < hostCount; host++) {
      int source = host;
      int[] destinations = IntStream.range(0, hostCount).filter(i -> i != source).toArray();
      for (int destination : destinations) {
        int relay = grid.findNextHop(source, destination);
        assertThat(relay).isBetween(0, hostCount - 1).isNotEqualTo(source);
        assertThat(grid.findNextHop(relay, destination)).isEqualTo(destination);
      }
      assertThat(
              IntStream.of(destinations).map(i -> grid.findNextHop(source, i)).distinct().count())
          .isLessThanOrEqualTo(2L * grid.getFlushIntervalMs());
    }
  }

  @Test
  void relaysMessagesInOrder() {
    // Host 5 is in row 1 and column 1 of a grid with 4 columns, so host 1 relays for host 0.
    TransferRouter source = createRouter(0);
    TransferRouter relay = createRouter(1);
    TransferRouter destination = createRouter(5);
    long recipientId = PeerIds.createId(5, false, 0);
    List<TransferMessage> messages =
        List.of(
            new TransferMessage.Limit(recipientId, 7, 1, 2, 3),
            new TransferMessage.SourceCondition(recipientId, 7, 2, 1_250),
            new TransferMessage.Limit(recipientId, 7, 1, 2, 4));
    messages.forEach(message -> source.openPort(0).sendMessage(5, message));

    forwardMessages(source, 1, relay);
    forwardMessages(relay, 5, destination);

    List<TransferMessage> received = new ArrayList<>();
    relay.openPort(0).receiveMessages(received::add);
    assertThat(received).isEmpty();
    destination.openPort(0).receiveMessages(received::add);
    assertThat(received).isEqualTo(messages);
  }

  private static TransferRouter createRouter(int hostIndex) {
    var state = new RunState(new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1)))));
    return new TransferRouter(hostIndex, 16, 1, state);
  }

  private static void forwardMessages(
      TransferRouter sender, int expectedHost, TransferRouter receiver) {
    sender.flushMessages((host, frames) -> {
      assertThat(host).isEqualTo(expectedHost);
      while (frames.isReadable()) {
        receiver.routeMessage(
            TransferCodec.readMessage(frames.readSlice(frames.readUnsignedByte())));
      }
      frames.release();
    });
  }
}
