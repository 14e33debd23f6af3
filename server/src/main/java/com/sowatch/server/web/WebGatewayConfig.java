package com.sowatch.server.web;

import com.sowatch.admin.AdminSettings;
import com.sowatch.configuration.Default;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.TrustedProxies;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of {@code sowatch web-gateway}.
 *
 * @param tls a certificate that browsers trust. Without it, a page on HTTPS needs a proxy with one
 * @param credentialFile a credential with the role GATEWAY; read again when it changes
 * @param trackers the admin API, which is asked for the trackers' datagram endpoints
 * @param stunPorts UDP ports on the listener's address. With two, browsers detect dependent
 *     mappings
 * @param stunHost the name under which browsers reach {@code stunPorts}; by default, the host of
 *     their WebSocket URL
 * @param stunRate the most STUN responses a second
 * @param handshakeRate the most new connections a second, for each processor
 * @param maxConnectionCount the limit on open files must be a tenth higher
 * @param maxAddressConnectionCount for one IPv4 address or IPv6 /56
 * @param trustedProxies the addresses or prefixes whose {@code forwardedHeader} names the browser
 * @param drainSeconds the time over which a stop closes the connections
 * @param healthAddress serves {@code /healthz}, {@code /readyz} and {@code /metrics}
 * @param healthTls required if {@code healthAddress} is not on loopback
 */
public record WebGatewayConfig(
    @Default("127.0.0.1:7430") Endpoint listenAddress,
    @Nullable TlsFiles tls,
    Path credentialFile,
    AdminSettings trackers,
    @Default("[3478, 3479]") List<Integer> stunPorts,
    @Nullable String stunHost,
    @Default("20000") int stunRate,
    @Default("600") int handshakeRate,
    @Default("50000") int maxConnectionCount,
    @Default("1000") int maxAddressConnectionCount,
    @Default("[]") List<String> trustedProxies,
    @Default("x_forwarded_for") AccountConfig.ForwardedHeader forwardedHeader,
    @Default("20") int drainSeconds,
    @Default("127.0.0.1:7431") Endpoint healthAddress,
    @Nullable TlsFiles healthTls) {
  public static final String ROLE = "web_gateway";

  public WebGatewayConfig {
    Arguments.checkRange("the size of stunPorts", stunPorts.size(), 1, 2);
    stunPorts.forEach(port -> Arguments.checkRange("stunPorts", port, 0, 65_535));
    Arguments.checkRange("stunRate", stunRate, 1, 1_000_000);
    Arguments.checkRange("handshakeRate", handshakeRate, 1, 1_000_000);
    Arguments.checkRange("maxConnectionCount", maxConnectionCount, 1, 10_000_000);
    Arguments.checkRange("maxAddressConnectionCount", maxAddressConnectionCount, 1, 10_000_000);
    Arguments.checkRange("drainSeconds", drainSeconds, 0, 3_600);
    if (stunHost != null && !stunHost.matches(Admission.HOST_PATTERN)) {
      throw new IllegalArgumentException(
          "stunHost is '" + stunHost + "'; expected a name or an address, without a port");
    }
    var _ = new TrustedProxies(trustedProxies, forwardedHeader);
  }
}
