package com.sowatch.launcher;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.WebSettings;
import com.sowatch.server.web.WebGateway;
import com.sowatch.server.web.WebGatewayConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * A web gateway of a {@link LocalCluster}, without TLS. It ends with the cluster.
 *
 * @param healthUrl the base of {@code /readyz} and {@code /metrics}
 */
public record LocalWebGateway(URI url, URI healthUrl, ChildProcess process) {
  private static final int MAX_CONNECTION_COUNT = 50_000;

  /** Starts {@code count} gateways on {@code address}, and waits until they accept browsers. */
  public static List<LocalWebGateway> startGateways(
      LocalCluster cluster, InetAddress address, int count)
      throws IOException, InterruptedException {
    Path credentialFile = cluster.getDirectory().resolve("web-gateway.credential");
    Instant expiry = Instant.now().plus(LocalDelivery.CREDENTIAL_VALIDITY);
    SecretFiles.writeSecret(
        credentialFile,
        cluster.getKeyRing().issueCredential(Role.GATEWAY, 0, expiry, null).toText());
    List<LocalWebGateway> gateways = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      gateways.add(startGateway(cluster, "web-gateway-" + i, address, credentialFile));
    }
    for (LocalWebGateway gateway : gateways) {
      LocalDelivery.waitUntilReady(gateway.healthUrl.resolve("/readyz"), gateway.process);
    }
    return gateways;
  }

  /** Returns the settings for {@code gateways} and for servers on loopback, open to any page. */
  public static WebSettings createSettings(List<LocalWebGateway> gateways) {
    return new WebSettings(
        gateways.stream().map(LocalWebGateway::url).toList(),
        "http://{address}:{port}/",
        List.of("*"));
  }

  private static LocalWebGateway startGateway(
      LocalCluster cluster, String name, InetAddress address, Path credentialFile)
      throws IOException {
    PortBlock ports = cluster.reservePorts();
    var config =
        new WebGatewayConfig(
            Endpoint.fromAddress(address, ports.getAddress(0).port()),
            null,
            credentialFile,
            cluster.getAdminSettings(),
            List.of(ports.getAddress(2).port(), ports.getAddress(3).port()),
            null,
            20_000,
            600,
            MAX_CONNECTION_COUNT,
            MAX_CONNECTION_COUNT,
            List.of(),
            AccountConfig.ForwardedHeader.X_FORWARDED_FOR,
            1,
            ports.getAddress(1),
            null);
    return new LocalWebGateway(
        URI.create("ws://" + config.listenAddress() + WebGateway.PATH),
        URI.create("http://" + config.healthAddress()),
        LocalDelivery.startRole(cluster, WebGatewayConfig.ROLE, name, config));
  }
}
