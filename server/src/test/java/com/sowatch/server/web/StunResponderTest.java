package com.sowatch.server.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StunResponderTest {
  /** The magic cookie and the transaction id of RFC 5769's test vectors. */
  private static final String TRANSACTION = "2112a442b7e7a701bc34d686fa87dfae";

  private static final String REQUEST = "00010000" + TRANSACTION;
  private static final int TOTAL_RATE = 1_000;

  private final StunResponder responder = new StunResponder(TOTAL_RATE, new GatewayMetrics());

  @ParameterizedTest
  @CsvSource({
    "192.0.2.1:32853, 0101000c, 002000080001a147e112a643",
    "[2001:db8:1234:5678:11:2233:4455:6677]:32853, 01010018,"
        + " 002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9"
  })
  void mappedAddressMatchesRfc5769(String sender, String header, String attribute) {
    assertThat(sendRequest(REQUEST, sender, 0))
        .isEqualTo(parseHex(header + TRANSACTION + attribute));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0001", "01010000" + TRANSACTION, "00010004" + TRANSACTION})
  void ignoresAnythingButABindingRequest(String request) {
    assertThat(sendRequest(request, "192.0.2.1:1", 0)).isNull();
  }

  @Test
  void limitsEachSubscriberAndTheTotal() {
    assertThat(countResponses("[2001:db8::%x]:1", 0)).isEqualTo(StunResponder.SUBSCRIBER_RATE);
    assertThat(countResponses("[2001:db8:%x::1]:1", 10_000_000_000L)).isEqualTo(TOTAL_RATE);
  }

  private long countResponses(String senderFormat, long nowNs) {
    return IntStream.range(0, 5_000)
        .filter(i -> sendRequest(REQUEST, senderFormat.formatted(i), nowNs) != null)
        .count();
  }

  private ByteBuffer sendRequest(String request, String sender, long nowNs) {
    return responder.answerRequest(
        parseHex(request), Endpoint.parse(sender).toSocketAddress(), nowNs);
  }

  private static ByteBuffer parseHex(String text) {
    return ByteBuffer.wrap(HexFormat.of().parseHex(text));
  }
}
