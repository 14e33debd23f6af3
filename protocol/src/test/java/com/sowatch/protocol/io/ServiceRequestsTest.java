package com.sowatch.protocol.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceRequestsTest {
  @Test
  void plainHttpIsConfidentialOnlyOnLoopback() throws IOException {
    for (String host : List.of("127.0.0.1", "localhost", "[::1]", "[0:0:0:0:0:0:0:1]")) {
      ServiceRequests.checkConfidential(URI.create("http://" + host + ":7420"));
    }
    ServiceRequests.checkConfidential(URI.create("https://192.0.2.1:7420"));

    assertThatThrownBy(() -> ServiceRequests.checkConfidential(URI.create("http://192.0.2.1")))
        .hasMessageContaining("only over https");
  }

  @Test
  void responseIsDescribedByItsErrorMemberOrElseItsStatus() {
    assertThat(ServiceRequests.describeResponse(404, "{\"error\": \"no title\"}".getBytes(UTF_8)))
        .isEqualTo("no title");
    for (String body : List.of("", "{}", "<html>Bad Gateway</html>")) {
      assertThat(ServiceRequests.describeResponse(502, body.getBytes(UTF_8)))
          .isEqualTo("HTTP status 502");
    }
  }
}
