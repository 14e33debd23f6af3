package com.sowatch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EndpointTest {
  @Property(seed = "1")
  void textIsThatOfTheJdk(@ForAll long addressHigh, @ForAll long addressLow) {
    Endpoint ipv4 = Endpoint.fromIpv4((int) addressLow, 80);
    Endpoint ipv6 = new Endpoint(addressHigh | 1, addressLow, 80);

    assertThat(ipv4).hasToString(ipv4.toSocketAddress().getAddress().getHostAddress() + ":80");
    assertThat(ipv6)
        .hasToString("[" + ipv6.toSocketAddress().getAddress().getHostAddress() + "]:80");
  }
}
