package com.sowatch.tracker.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sowatch.http.HttpError;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DownloadLimiterTest {
  private long nowMs;
  private final DownloadLimiter limiter = new DownloadLimiter(2, () -> nowMs);

  @Test
  void downloadKeepsItsSlotUntilItsLastPage() throws Exception {
    assertThat(trySendPage("first", false, false)).isTrue();
    assertThat(trySendPage("second", false, false)).isTrue();
    assertThat(trySendPage("third", false, false)).isFalse();
    assertThat(trySendPage("first", false, false)).isTrue();
    assertThat(trySendPage("third", false, false)).isFalse();

    assertThat(trySendPage("first", false, true)).isTrue();

    assertThat(trySendPage("third", false, false)).isTrue();
  }

  @Test
  void reservedSlotsAreBoundedToo() throws Exception {
    trySendPage("first", false, false);
    trySendPage("second", false, false);

    assertThat(trySendPage("third", true, false)).isTrue();
    assertThat(trySendPage("fourth", true, false)).isFalse();
  }

  @Test
  void abandonedAndFailedDownloadsLoseTheirSlots() throws Exception {
    trySendPage("abandoned", false, false);
    assertThatIOException()
        .isThrownBy(() ->
            limiter.sendPage(
                "failed",
                false,
                false,
                () -> {
                  throw new IOException("the connection is closed");
                }));
    nowMs += DownloadLimiter.SLOT_TIMEOUT_MS - 1;
    assertThat(trySendPage("third", false, false)).isTrue();
    assertThat(trySendPage("fourth", false, false)).isFalse();

    nowMs++;

    assertThat(trySendPage("fourth", false, false)).isTrue();
  }

  private boolean trySendPage(String downloadId, boolean hasPriority, boolean isLast)
      throws Exception {
    try {
      limiter.sendPage(downloadId, hasPriority, isLast, () -> {});
      return true;
    } catch (HttpError e) {
      assertThat(e.getRetryDelay()).isPositive();
      return false;
    }
  }
}
