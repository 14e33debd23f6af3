package com.sowatch.lab.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.auth.KeyRing;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ExternalFleetTest {
  @Test
  void trackerThatFallsSilentInsideItsMetricsHasNoCpuTime() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + listener.getLocalPort());
      var node =
          new ClusterStatus.Node(
              1, null, "", "", Endpoint.fromIpv4(1, 1), url, 0, 0, 0, List.of(), null);
      listener.setSoTimeout(30_000);
      try (var fleet =
          new ExternalFleet(new AdminSettings(List.of(url), null), KeyRing.generate())) {
        var hasCpuTime = CompletableFuture.supplyAsync(() -> fleet.readCpuTime(node) != null);
        try (Socket connection = listener.accept()) {
          connection
              .getOutputStream()
              .write("HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n#".getBytes(US_ASCII));

          assertThat(hasCpuTime.get(30, TimeUnit.SECONDS)).isFalse();
        }
      }
    }
  }
}
