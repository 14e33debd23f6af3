package com.sowatch.tracker.udp;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SocketLoopTest implements SocketLoop.Reader {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private BatchSocket socket;
  private SocketLoop loop;

  @BeforeEach
  void startLoop() throws IOException {
    socket = new BatchSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4, 10_000);
    loop = new SocketLoop("test", List.of(socket), this);
    loop.start();
  }

  @AfterEach
  void closeLoop() {
    loop.close();
    socket.close();
  }

  @Test
  void runsTimersButReadsOnlyWhileReadingIsOn() throws InterruptedException {
    loop.execute(() -> {
      sendDatagram();
      loop.signalInbox();
      loop.scheduleTask(() -> events.add("second timer"), 60);
      loop.scheduleTask(() -> events.add("first timer"), 30);
    });
    assertThat(events.poll(10, SECONDS)).isEqualTo("first timer");
    assertThat(events.poll(10, SECONDS)).isEqualTo("second timer");

    loop.execute(() -> loop.setReading(true));

    assertThat(events.poll(10, SECONDS)).isEqualTo("inbox");
    assertThat(events.poll(10, SECONDS)).isEqualTo("read 1");
  }

  @Test
  void readsOnlyItsInboxWhileItIsNotTheSocketReader() throws InterruptedException {
    loop.setSocketReader(false);
    loop.execute(() -> loop.setReading(true));
    sendDatagram();
    for (int i = 0; i < 2_000; i++) {
      loop.signalInbox();
      assertThat(events.poll(10, SECONDS)).isEqualTo("inbox");
    }

    loop.setSocketReader(true);

    assertThat(events.poll(10, SECONDS)).isEqualTo("read 1");
  }

  @Test
  void timerThatRepeatsWithoutDelayStarvesNoTask() throws Exception {
    loop.execute(this::repeatTimer);

    assertThat(CompletableFuture.supplyAsync(() -> 1, loop).get(10, SECONDS)).isOne();
  }

  /** Each task arrives at about the moment at which the thread goes to sleep. */
  @Test
  void losesNoWakeUp() throws Exception {
    for (int i = 0; i < 5_000; i++) {
      assertThat(CompletableFuture.supplyAsync(() -> 1, loop).get(10, SECONDS)).isOne();
    }
  }

  @Override
  public boolean readSocket(BatchSocket readySocket) {
    events.add("read " + readySocket.receiveBatch());
    return true;
  }

  @Override
  public void readInbox() {
    events.add("inbox");
  }

  @Override
  public void finishRead(boolean areSocketsEmpty) {}

  private void sendDatagram() {
    var queue = new SendQueue(socket);
    var source = new LocalEndpoint(socket, socket.getEndpoint());
    queue.writeDatagram(new byte[1], 0, 1, source, socket.getEndpoint());
    queue.flush();
  }

  private void repeatTimer() {
    loop.scheduleTask(this::repeatTimer, 0);
  }
}
