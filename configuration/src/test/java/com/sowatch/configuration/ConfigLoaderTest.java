package com.sowatch.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigLoaderTest {
  @TempDir Path directory;

  record Listener(@Default("127.0.0.1:80") Endpoint address, @Nullable Path keyFile) {}

  record Config(
      int slotCount,
      @Default("{}") Listener listener,
      @Nullable Listener backup,
      @Default("[]") List<Integer> ids,
      @Default("first") String label) {
    Config {
      Arguments.checkRange("slotCount", slotCount, 1, 9);
    }
  }

  @Test
  void appliesDefaultsAndResolvesPathsAgainstTheFile() throws IOException {
    Config config = loadText("slot_count: 3\nlistener:\n  key_file: keys/a\n", Map.of());

    var listener = new Listener(Endpoint.fromIpv4(0x7f000001, 80), directory.resolve("keys/a"));
    assertThat(config).isEqualTo(new Config(3, listener, null, List.of(), "first"));
  }

  @Test
  void environmentOverridesTheFile() throws IOException {
    Config config =
        loadText(
            "slot_count: 3",
            Map.of(
                "SOWATCH_TEST_SLOT_COUNT", "4",
                "SOWATCH_TEST_IDS", "[1, 2]",
                "SOWATCH_TEST_BACKUP_ADDRESS", "[::1]:81"));

    assertThat(config.slotCount).isEqualTo(4);
    assertThat(config.ids).containsExactly(1, 2);
    assertThat(config.backup.address).isEqualTo(new Endpoint(0, 1, 81));
  }

  @Test
  void readsWhatWindowsEditorsSave() throws IOException {
    assertThat(loadText("\uFEFF# é\r\nslot_count: 3\r\n", Map.of()).slotCount).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''                                  | test.yaml: missing key 'slot_count'",
        "ids: []~slot_count: 10              | test.yaml:2: slot_count is 10; expected 1 to 9",
        "slot_count: 1.5                     | test.yaml:1: slot_count is '1.5'; expected an"
            + " integer",
        "slot_count: 1~listener:~  adress: x | test.yaml:3: unknown key 'adress' in listener",
        "slot_count: 1~listener: 5           | test.yaml:2: listener must be a mapping",
        "slot_count: 1~listener: {address: 127.0.0.1:70000} | test.yaml:2: listener.address is",
        "slot_count: 1~listener: {address: 127.0.0.1} | test.yaml:2: listener.address is",
        "slot_count: 1~listener: {address: \"::1\"} | test.yaml:2: listener.address is",
        "slot_count: 1~listener: {key_file: \"\"} | test.yaml:2: listener.key_file is",
        "slot_count: 1~slot_count: 2         | test.yaml:2: duplicate key",
        "slot_count: 1~ids: ]                | test.yaml:2: invalid YAML",
        "slot_count: 1~ids: [1,~  x]         | test.yaml:3: ids[1] is",
        "slot_count: 1~label: [a]            | test.yaml:2: label must be a single value",
      })
  void errorNamesTheKeyAndLine(String text, String expectedMessage) {
    assertThatThrownBy(() -> loadText(text.replace('~', '\n'), Map.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void errorNamesTheVariable() {
    assertThatThrownBy(() -> loadText("slot_count: 1", Map.of("SOWATCH_TEST_SLOT_COUNT", "0")))
        .hasMessageStartingWith("SOWATCH_TEST_SLOT_COUNT: slot_count is 0");
    assertThatThrownBy(() -> loadText("slot_count: 1", Map.of("SOWATCH_TEST_SLOTS", "2")))
        .hasMessageStartingWith("SOWATCH_TEST_SLOTS names no setting");
  }

  @Test
  void variablesOfKubernetesServicesAreIgnored() throws IOException {
    var environment =
        Map.of(
            "SOWATCH_TEST_SERVICE_HOST", "10.0.0.1",
            "SOWATCH_TEST_SERVICE_PORT_ADMIN", "7402",
            "SOWATCH_TEST_PORT", "tcp://10.0.0.1:7402",
            "SOWATCH_TEST_PORT_7400_UDP_PROTO", "udp",
            "SOWATCH_TEST_BACKUP_SERVICE_HOST", "10.0.0.2",
            "SOWATCH_TEST_BACKUP_PORT", "tcp://10.0.0.2:80");

    assertThat(loadText("slot_count: 1", environment))
        .isEqualTo(loadText("slot_count: 1", Map.of()));
    assertThatThrownBy(() -> loadText("slot_count: 1", Map.of("SOWATCH_TEST_PORT", "80")))
        .hasMessageStartingWith("SOWATCH_TEST_PORT names no setting");
  }

  @Test
  void errorNamesANoBreakSpace() {
    assertThatThrownBy(() -> loadText("ids: []\nslot_count:\u00a01\nlabel: a", Map.of()))
        .hasMessageContaining("line 2 has U+00A0");
  }

  @Test
  void writtenFileIsReadBackUnchanged() throws IOException {
    Config config = loadText("slot_count: 1\nlabel: '007'", Map.of());
    Path copy = directory.resolve("copy.yaml");
    ConfigLoader.writeConfig(copy, config);

    assertThat(ConfigLoader.loadConfig(copy, "test", Config.class, Map.of())).isEqualTo(config);
  }

  @Test
  void writesPathsInListsAsPathsAndQuotesNumericText() throws IOException {
    record Listeners(List<Listener> listeners, String label) {}
    var listener = new Listener(Endpoint.fromIpv4(0x7f000001, 80), directory.resolve("keys/a"));
    var config = new Listeners(List.of(listener), "007");
    Path file = directory.resolve("listeners.yaml");

    ConfigLoader.writeConfig(file, config);

    assertThat(ConfigLoader.loadConfig(file, "test", Listeners.class, Map.of())).isEqualTo(config);
    assertThat(file).content().contains("label: \"007\"");
  }

  private Config loadText(String text, Map<String, String> environment) throws IOException {
    Path file = Files.writeString(directory.resolve("test.yaml"), text);
    return ConfigLoader.loadConfig(file, "test", Config.class, environment);
  }
}
