package com.sowatch.tracker.udp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSocketTest {
  private static final int BATCH_SIZE = 4;

  /** A connected client admits only datagrams from the address that it asked. */
  @ParameterizedTest
  @CsvSource({"127.0.0.1,127.0.0.1", "0.0.0.0,127.0.0.2", "::,127.0.0.3", "::,::1", "::1,::1"})
  void echoesDatagramsFromTheAddressThatWasAsked(String bound, String asked) throws IOException {
    try (BatchSocket socket = bindSocket(bound);
        DatagramSocket client = connectClient(asked, socket)) {
      for (int length : new int[] {1_400, 1, 300, 7, 1_400}) {
        byte[] payload = new byte[length];
        new Random(length).nextBytes(payload);
        client.send(new DatagramPacket(payload, length));
        await().pollInSameThread().until(() -> socket.receiveBatch() == 1);
        byte[] copy = new byte[socket.getLength(0)];
        socket.copyPayload(0, copy);

        var queue = new SendQueue(socket);
        queue.writeDatagram(copy, 0, copy.length, socket.getDestination(0), socket.getOrigin(0));
        queue.flush();

        assertThat(receivePayload(client)).isEqualTo(payload);
      }
    }
  }

  @Test
  void invalidRecipientDoesNotStopItsBatch() throws IOException {
    try (BatchSocket socket = bindSocket("127.0.0.1");
        DatagramSocket client = connectClient("127.0.0.1", socket)) {
      var local = new LocalEndpoint(socket, socket.getEndpoint());
      Endpoint recipient = socket.getEndpoint().withPort(client.getLocalPort());
      var queue = new SendQueue(socket);
      for (byte index = 0; index < 3 * BATCH_SIZE; index++) {
        queue.writeDatagram(
            new byte[] {index}, 0, 1, local, index % 3 == 0 ? recipient.withPort(0) : recipient);
      }

      for (int index : new int[] {1, 2, 4, 5, 7, 8, 10, 11}) {
        assertThat(receivePayload(client)).containsExactly(index);
      }
    }
  }

  @Test
  void truncatesOversizedDatagramsAndCountsDrops() throws IOException {
    try (BatchSocket socket = bindSocket("127.0.0.1");
        DatagramSocket client = connectClient("127.0.0.1", socket)) {
      for (int i = 0; i < 100; i++) {
        client.send(new DatagramPacket(new byte[9_000], 9_000));
      }

      await().pollInSameThread().until(() -> socket.takeDropCount() > 0);
      assertThat(socket.receiveBatch()).isEqualTo(BATCH_SIZE);
      assertThat(socket.getLength(BATCH_SIZE - 1)).isEqualTo(BatchSocket.MAX_RECEIVED_BYTES);
    }
  }

  @Test
  void bindFailureNamesTheAddress() throws IOException {
    try (BatchSocket socket = bindSocket("127.0.0.1")) {
      InetSocketAddress address = socket.getEndpoint().toSocketAddress();

      assertThatThrownBy(() -> new BatchSocket(address, 1, 1))
          .hasMessageStartingWith("cannot bind UDP address " + address + ": ");
    }
  }

  private static BatchSocket bindSocket(String address) throws IOException {
    return new BatchSocket(new InetSocketAddress(address, 0), BATCH_SIZE, 100_000);
  }

  private static DatagramSocket connectClient(String address, BatchSocket socket)
      throws IOException {
    var client = new DatagramSocket();
    client.setSoTimeout(10_000);
    client.connect(InetAddress.getByName(address), socket.getEndpoint().port());
    return client;
  }

  private static byte[] receivePayload(DatagramSocket client) throws IOException {
    var packet = new DatagramPacket(new byte[2_000], 2_000);
    client.receive(packet);
    return Arrays.copyOf(packet.getData(), packet.getLength());
  }
}
