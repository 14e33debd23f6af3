package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrustedProxiesTest {
  private static final List<String> PREFIXES = List.of("10.0.0.0/24", "2001:db8::1");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          10.0.0.9    | X-Forwarded-For | 192.0.2.1                                 | 192.0.2.1
          10.0.0.9    | X-Forwarded-For | 198.51.100.1, 192.0.2.1:4711, 10.0.0.8    | 192.0.2.1
          2001:db8::1 | X-Forwarded-For | 2001:db8::7                               | 2001:db8::7
          10.0.1.9    | X-Forwarded-For | 192.0.2.1                                 | 10.0.1.9
          10.0.0.9    | X-Forwarded-For | 192.0.2.1, unknown                        | 10.0.0.9
          10.0.0.9    | X-Forwarded-For | 192.0.2.1, , 10.0.0.8                     | 192.0.2.1
          10.0.0.9    | X-Forwarded-For | 999.1.1.1                                 | 10.0.0.9
          10.0.0.9    | Forwarded       | for=1.1.1.1, proto=https;For="[2001:db8::7]:80" | 2001:db8::7
          10.0.0.9    | Forwarded       | for=192.0.2.1;by=10.0.0.8, for=10.0.0.8   | 192.0.2.1
          10.0.0.9    | Forwarded       | for=_hidden                               | 10.0.0.9
          """)
  void clientIsTheNearestUntrustedHop(String remote, String name, String value, String expected) {
    var header =
        AccountConfig.ForwardedHeader.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    Map<String, String> headers =
        new HashMap<>(Map.of("Forwarded", "for=203.0.113.1", "X-Forwarded-For", "203.0.113.1"));
    headers.put(name, value);

    assertThat(
            new TrustedProxies(PREFIXES, header)
                .findClientAddress(InetAddress.ofLiteral(remote), headers::get))
        .isEqualTo(InetAddress.ofLiteral(expected));
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy.example", "10.0.0.0/33", "10.0.0.0/"})
  void badPrefixIsRefused(String prefix) {
    assertThatThrownBy(
            () -> new TrustedProxies(List.of(prefix), AccountConfig.ForwardedHeader.FORWARDED))
        .hasMessageContaining(prefix);
  }
}
