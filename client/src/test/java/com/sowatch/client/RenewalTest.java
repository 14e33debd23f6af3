package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When a viewer asks the account service again after a failure. */
@Timeout(60)
class RenewalTest extends ViewerFixture {
  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void backoffEndsAtTheExpiry() {
    var nowMs = new AtomicLong(99_000);
    var backoffCount = new AtomicInteger();
    resources
        .push(
            new RenewalTask("a value", nowMs::get) {
              @Override
              long getDueMs() {
                return 0;
              }

              @Override
              long getExpiryMs() {
                backoffCount.incrementAndGet();
                return 100_000;
              }

              @Override
              void renew() throws IOException {
                attemptCount.incrementAndGet();
                throw new IOException("cannot connect");
              }
            })
        .startThread();
    await().until(() -> backoffCount.get() > 0);
    nowMs.set(100_000);
    await().until(() -> attemptCount.get() == 2);
  }

  @Test
  void searchAsksForDescriptorsDespiteFailures() throws IOException {
    startServer(Behavior.WRONG_LENGTH);
    OpenTitle title = startViewer().openTitle("title");
    isAccountReachable = false;
    title.playByClock(0);
    await().atMost(Duration.ofSeconds(14)).until(() -> attemptCount.get() >= 4);
  }

  @Test
  void failureToOpenATitleRenewsTheCredential() throws IOException {
    Viewer viewer = startViewer();
    isAccountReachable = false;
    assertThatThrownBy(() -> viewer.openTitle("title")).isInstanceOf(IOException.class);
    isAccountReachable = true;
    suspendedMs.addAndGet(60_000);
    await().until(() -> credentials.size() == 2);
  }

  @Test
  void closingAChannelEndsAReadThatWaitsForTheGrant() throws Exception {
    SeekableByteChannel channel = openCachedTitle(startViewer());
    isAccountReachable = false;
    suspendedMs.addAndGet(2 * 3_600_000);
    var read = new FutureTask<>(() -> channel.read(ByteBuffer.allocate(1)));
    Thread reader = DaemonThreads.start("reader", read);
    await().until(() -> reader.getState() == Thread.State.TIMED_WAITING);
    channel.close();
    assertThatThrownBy(() -> read.get(10, TimeUnit.SECONDS))
        .hasCauseInstanceOf(AsynchronousCloseException.class);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    attemptCount.incrementAndGet();
    return super.fetchDescriptor(titleName, credential);
  }
}
