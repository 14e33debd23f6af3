package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.alto.MapSources;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class PinnedVersionsTest {
  @Test
  void activeVersionCountsOnlyOnceItIsReplaced() {
    // The share allows only the minimum of two earlier versions.
    var pins = new PinnedVersions(() -> MapSources.EMPTY, 5 * 32);
    pins.setActiveVersion(3);

    pins.pinVersions(List.of(1L, 2L, 3L));
    assertThat(Thread.interrupted()).isFalse();

    pins.setActiveVersion(4);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void readersLoseEarlierVersionsAsTheShardsGrow() {
    var pins = new PinnedVersions(() -> MapSources.EMPTY, 5 * 32);
    pins.setActiveVersion(3);
    pins.setReaderBytes(1);
    pins.pinVersions(List.of(2L, 3L));
    assertThat(Thread.interrupted()).isFalse();

    pins.setReaderBytes(0);
    assertThat(Thread.interrupted()).isTrue();

    pins.pinVersions(List.of(3L));
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void decodedAndPinnedVersionsShareWhatTheShardsLeave() throws Exception {
    var pins = new PinnedVersions(() -> MapSources.EMPTY, 5 * 32);
    pins.setReaderBytes(1);
    assertThatThrownBy(() -> pins.reserveMatrices(2)).hasMessageContaining("-Xmx");

    pins.setReaderBytes(2);
    pins.reserveMatrices(2);
    pins.pinVersions(List.of(1L));
    assertThat(Thread.interrupted()).isTrue();

    pins.setReaderBytes(1);
    assertThat(Thread.interrupted()).as("while it reads the store").isFalse();
    pins.finishDecoding();
    pins.setReaderBytes(1);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void readersOfEarlierVersionsShareTheHeap() throws Exception {
    // The empty map counts as one byte, and gets 1/32 of the heap, so four matrices fit beside the
    // resident ones.
    var pins = new PinnedVersions(() -> MapSources.EMPTY, 7 * 32);
    try (var executor = Executors.newSingleThreadExecutor()) {
      pins.reserveMatrices(2);
      assertThatThrownBy(() ->
              executor
                  .submit(() -> {
                    pins.reserveMatrices(2);
                    return true;
                  })
                  .get())
          .hasMessageContaining("heap");

      pins.pinVersions(List.of(2L, 3L));
      assertThat(
              executor
                  .submit(() -> {
                    pins.pinVersions(List.of(1L));
                    return Thread.interrupted();
                  })
                  .get())
          .isTrue();
    }
  }
}
