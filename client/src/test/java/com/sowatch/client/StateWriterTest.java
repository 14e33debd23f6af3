package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.storage.StateDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateWriterTest {
  @Test
  void hungWriteFailsAndAdmitsNoOtherUntilItEnds(@TempDir Path directory) throws IOException {
    try (StateDirectory state = StateDirectory.open(directory)) {
      var writer = new StateWriter(state);

      // Every write needs this monitor.
      synchronized (state) {
        assertThatThrownBy(() -> writer.writeMapVersion(1))
            .isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> writer.writeMapVersion(2))
            .hasRootCauseMessage("an earlier write to the state directory has not ended");
      }

      await()
          .ignoreException(UncheckedIOException.class)
          .untilAsserted(() -> writer.writeMapVersion(3));
      assertThat(state.readMapVersion()).isEqualTo(3);
    }
  }
}
