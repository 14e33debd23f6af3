package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TitleDescriptorTest {
  private static final String JSON =
      """
      {"name":"a <b> \\"c\\"",\
      "title":{"id":7,"byte_count":5,"piece_bytes":3,"piece_duration_ms":3200},\
      "manifest_digest":"%s",\
      "trackers":{"routing_version":2,"shard_replicas":[["127.0.0.1:7400","[0:0:0:0:0:0:0:1]:7400"]]},\
      "exchange_urls":["https://tracker.example"],\
      "servers":[{"server_id":1,"endpoint":"127.0.0.1:7410"}],"access_pass":"c2VjcmV0"}\
      """
          .formatted("0".repeat(64));

  @Test
  void readsAndWritesTheDocumentedForm() {
    TitleDescriptor descriptor = TitleDescriptor.fromJson(JSON.getBytes(UTF_8));

    assertThat(descriptor.title()).isEqualTo(new Title(7, 5, 3, 3_200));
    assertThat(new String(descriptor.toJson(), UTF_8)).isEqualTo(JSON);
    assertThat(descriptor.toString()).doesNotContain("c2VjcmV0");
  }

  @Test
  void joinDelayIsOptional() {
    String delayed = JSON.replace("V0\"}", "V0\",\"join_delay_ms\":7000}");

    TitleDescriptor descriptor = TitleDescriptor.fromJson(delayed.getBytes(UTF_8));

    assertThat(descriptor.joinDelayMs()).isEqualTo(7_000);
    assertThat(new String(descriptor.toJson(), UTF_8)).isEqualTo(delayed);
    assertThat(TitleDescriptor.fromJson(JSON.getBytes(UTF_8)).joinDelayMs()).isZero();
  }

  @Test
  void treeIsOptional() {
    String tree = "\"tree\":{\"digest\":\"%s\",\"header_bytes\":108}".formatted("1".repeat(64));
    String json = JSON.replace("V0\"}", "V0\"," + tree + "}");

    TitleDescriptor descriptor = TitleDescriptor.fromJson(json.getBytes(UTF_8));

    assertThat(descriptor.tree()).isEqualTo(new TreeRoot("1".repeat(64), 108));
    assertThat(new String(descriptor.toJson(), UTF_8)).isEqualTo(json);
    assertThat(TitleDescriptor.fromJson(JSON.getBytes(UTF_8)).tree()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"piece_bytes\":3|\"piece_bytes\":0",
        "\"id\":7,|''",
        "127.0.0.1:7410|127.0.0.1",
        "\"127.0.0.1:7410\"|null",
        "c2VjcmV0|a\\r\\nb",
        "0000\"|000g\""
      })
  void refusesMalformedDescriptors(String original, String replacement) {
    byte[] json = JSON.replace(original, replacement).getBytes(UTF_8);

    assertThatThrownBy(() -> TitleDescriptor.fromJson(json))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("malformed TitleDescriptor");
  }

  @Test
  void descriptorForOneFamilyNamesOnlyItsAddresses() {
    Endpoint ipv4 = Endpoint.parse("192.0.2.1:7400");
    Endpoint ipv6 = Endpoint.parse("[2001:db8::1]:7400");
    var directory =
        new TrackerDirectory(
            1, List.of(List.of(ipv4)), List.of(new TrackerDirectory.DualStackEndpoint(ipv4, ipv6)));
    var both =
        new TitleDescriptor(
            "film",
            new Title(0, 1, 1, 1),
            "0".repeat(64),
            directory,
            List.of(),
            List.of(new ServerAddress(1, ipv4), new ServerAddress(1, ipv6)),
            "pass");

    for (Endpoint expected : List.of(ipv4, ipv6)) {
      TitleDescriptor selected =
          TitleDescriptor.fromJson(both.selectFamily(expected.getFamily()).toJson());

      assertThat(selected.trackers().getRoute(0).replicas()).containsExactly(expected);
      assertThat(selected.servers()).containsExactly(new ServerAddress(1, expected));
    }
  }
}
