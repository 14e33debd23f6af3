package com.sowatch.js.browser;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class EndpointsTest {
  @Property
  void parsesTheTextFormOfBothFamilies(
      @ForAll long high, @ForAll long low, @ForAll @IntRange(max = 65_535) int port) {
    var ipv6 = new Endpoint(high, low, port);
    Endpoint ipv4 = Endpoint.fromIpv4((int) low, port);

    assertThat(Endpoints.parseEndpoint(ipv6.toString())).isEqualTo(ipv6);
    assertThat(Endpoints.parseEndpoint(ipv4.toString())).isEqualTo(ipv4);
  }
}
