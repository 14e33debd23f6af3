package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WebSettingsTest {
  @Test
  void allowedOriginsHaveTheFormOfTheOriginHeader() {
    var origins = List.of("https://a.test:443", "http://a.test:80", "http://a.test:443", "*");

    assertThat(new WebSettings(List.of(), null, origins).allowedOrigins())
        .containsExactly("https://a.test", "http://a.test", "http://a.test:443", "*");
  }
}
