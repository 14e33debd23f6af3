package com.sowatch.core.runtime;

import static com.sowatch.core.runtime.ShardRuntime.MAX_READ_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Reply;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Calls a runtime as its socket would, while no timer runs. */
class ShardRuntimeTest
    implements Scheduler, ClientTransport<ShardRuntimeTest.Request>, RuntimeObserver {
  record Request(long receivedMs) implements ReceivedDatagram {
    @Override
    public long getClaimedPeerId() {
      return 1;
    }

    @Override
    public boolean claimsServerRole() {
      return false;
    }

    @Override
    public long getReceivedMs() {
      return receivedMs;
    }
  }

  private long nowMs;
  private int openedCount;
  private int releasedCount;
  private int busyMs;
  private final ShardRuntime<Request> runtime =
      new ShardRuntime<>(new NodeContext(20, _ -> null, 0), this, this, 20, this, new Random(1));

  @Test
  void handlesNothingWhileReadsAreFull() {
    receiveDatagrams(3 * MAX_READ_COUNT);

    assertThat(releasedCount).isZero();
  }

  @Test
  void handlesDatagramsOnceSocketIsEmpty() {
    receiveDatagrams(3 * MAX_READ_COUNT + 1);

    assertThat(openedCount).isPositive().isEqualTo(releasedCount);
  }

  @Test
  void discardsExcessDatagramsWithoutOpeningThem() {
    receiveDatagrams(ShardRuntime.QUEUE_CAPACITY);
    assertThat(openedCount).isPositive();

    receiveDatagrams(ShardRuntime.QUEUE_CAPACITY);

    assertThat(releasedCount).isGreaterThanOrEqualTo(ShardRuntime.QUEUE_CAPACITY);
    assertThat(openedCount).isLessThan(releasedCount / 2);
  }

  @Test
  void idleTimeBeforeReadWithoutRequestsIsNoLoad() {
    nowMs = 450;

    runtime.finishRead(true);

    assertThat(busyMs).isZero();
  }

  private void receiveDatagrams(int datagramCount) {
    for (int count = datagramCount; count > 0; count -= MAX_READ_COUNT) {
      for (int i = 0; i < Math.min(count, MAX_READ_COUNT); i++) {
        runtime.addDatagram(new Request(nowMs));
      }
      runtime.finishRead(count < MAX_READ_COUNT);
    }
  }

  @Override
  public long readMs() {
    return nowMs;
  }

  @Override
  public void scheduleTask(Runnable task, long delayMs) {}

  @Override
  public void openDatagram(Request datagram) {
    openedCount++;
  }

  @Override
  public void releaseDatagram(Request datagram) {
    releasedCount++;
  }

  @Override
  public void sendReply(Sender recipient, Reply reply) {}

  @Override
  public void setReading(boolean isReading) {}

  @Override
  public void onBusy(int durationMs) {
    busyMs += durationMs;
  }
}
