package com.sowatch.launcher;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.WebSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Servers and an account service for a {@link LocalCluster}, each in its own process. The servers
 * share one content directory, and their ids start at 1. They end with the cluster.
 */
public final class LocalDelivery {
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(90);
  static final Duration CREDENTIAL_VALIDITY = Duration.ofDays(365);

  private final LocalCluster cluster;
  private final List<ChildProcess> servers = new ArrayList<>();
  private final Map<URI, ChildProcess> processesByProbe = new LinkedHashMap<>();
  private final URI accountUri;
  private final ChildProcess accountService;

  private LocalDelivery(LocalCluster cluster, @Nullable WebSettings web) throws IOException {
    this.cluster = cluster;
    PortBlock ports = cluster.reservePorts();
    Endpoint address = ports.getAddress(0);
    accountUri = URI.create("http://" + address);
    Path keysFile = cluster.getDirectory().resolve("account.keys");
    SecretFiles.writeSecret(keysFile, cluster.getKeyRing().deriveAccountKeys().toText());
    var config =
        new AccountConfig(
            address,
            null,
            keysFile,
            null,
            cluster.getAdminSettings(),
            3_600,
            false,
            cluster.getTrackers().stream().map(LocalTracker::getExchangeUrl).toList(),
            ports.getAddress(1),
            null,
            List.of(),
            AccountConfig.ForwardedHeader.X_FORWARDED_FOR,
            false,
            true,
            null,
            false,
            List.of(),
            null,
            web);
    accountService = startRole(cluster, AccountConfig.ROLE, "account", config);
    processesByProbe.put(accountUri.resolve("/healthz"), accountService);
  }

  /**
   * Starts the processes, and waits until every server is registered with every shard.
   *
   * @param serverAddresses one loopback address for each server, which gives it its map location
   */
  public static LocalDelivery start(
      LocalCluster cluster, List<InetAddress> serverAddresses, int slotCount)
      throws IOException, InterruptedException {
    return start(cluster, serverAddresses, slotCount, null);
  }

  /** The same for browsers too, with {@link LocalWebGateway#createSettings}. */
  public static LocalDelivery start(
      LocalCluster cluster,
      List<InetAddress> serverAddresses,
      int slotCount,
      @Nullable WebSettings web)
      throws IOException, InterruptedException {
    var delivery = new LocalDelivery(cluster, web);
    for (InetAddress address : serverAddresses) {
      delivery.startServer(address, slotCount, delivery.getContentDirectory());
    }
    for (Map.Entry<URI, ChildProcess> probe : delivery.processesByProbe.entrySet()) {
      waitUntilReady(probe.getKey(), probe.getValue());
    }
    return delivery;
  }

  public URI getAccountUri() {
    return accountUri;
  }

  public Path getContentDirectory() {
    return cluster.getDirectory().resolve("content");
  }

  public ChildProcess getServer(int serverId) {
    return servers.get(serverId - 1);
  }

  public ChildProcess getAccountService() {
    return accountService;
  }

  /** Starts a server with one slot and its own directory, and does not wait for it. */
  public void addServer(Path contentDirectory) throws IOException {
    startServer(InetAddress.getLoopbackAddress(), 1, contentDirectory);
  }

  private void startServer(InetAddress address, int slotCount, Path contentDirectory)
      throws IOException {
    int serverId = servers.size() + 1;
    String name = "server-" + serverId;
    KeyRing keyRing = cluster.getKeyRing();
    Path credentialFile = cluster.getDirectory().resolve(name + ".credential");
    Instant expiry = Instant.now().plus(CREDENTIAL_VALIDITY);
    SecretFiles.writeSecret(
        credentialFile, keyRing.issueCredential(Role.SERVER, serverId, expiry, null).toText());
    Path accessKeysFile = cluster.getDirectory().resolve("access.keys");
    SecretFiles.writeSecret(accessKeysFile, keyRing.deriveAccessKeys().toText());
    PortBlock ports = cluster.reservePorts();
    var config =
        new ServerConfig(
            Endpoint.fromAddress(address, ports.getAddress(0).port()),
            contentDirectory,
            slotCount,
            credentialFile,
            accessKeysFile,
            cluster.getAdminSettings(),
            2,
            ports.getAddress(1),
            null,
            List.of());
    servers.add(startRole(cluster, ServerConfig.ROLE, name, config));
    processesByProbe.put(
        URI.create("http://" + config.healthAddress() + "/readyz"), servers.getLast());
  }

  static ChildProcess startRole(LocalCluster cluster, String role, String name, Record config)
      throws IOException {
    Path file = cluster.getDirectory().resolve(name + ".yaml");
    ConfigLoader.writeConfig(file, config);
    return cluster.startProcess(
        name, DeliveryProcess.class.getName(), List.of(role, file.toString()));
  }

  static void waitUntilReady(URI probe, ChildProcess process)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + READY_TIMEOUT.toNanos();
    try (HttpClient client = HttpClient.newHttpClient()) {
      while (!isReady(client, probe)) {
        process.checkAlive();
        if (System.nanoTime() - deadlineNs > 0) {
          throw new IOException(
              probe + " was not ready within " + READY_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(100);
      }
    }
  }

  private static boolean isReady(HttpClient client, URI uri) throws InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(5)).build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }
}
