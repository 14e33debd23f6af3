package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdvertisedAddressTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          public_address: 127.0.0.1:0 | public_address
          public_address: 0.0.0.0:7400 | public_address
          public_address: 127.0.0.1:65535 | public_address
          admin: {url: "https://127.0.0.1:7402"} | url is https
          admin: {url: "tracker1:7402"} | url is a URL without a scheme or a valid host
          """)
  void unusableAddressIsRefusedWithItsLine(String line, String expected, @TempDir Path directory)
      throws IOException {
    String text =
        """
        node_id: 1
        data_directory: data
        key_file: cluster.keys
        seeds: {1: "127.0.0.1:7401"}
        serving_thread_count: 2
        """;
    Path file = Files.writeString(directory.resolve("tracker.yaml"), text + line);

    assertThatThrownBy(() -> ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class))
        .hasMessageContainingAll(expected, "tracker.yaml:6");
  }
}
