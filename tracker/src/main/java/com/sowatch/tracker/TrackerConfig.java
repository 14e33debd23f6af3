package com.sowatch.tracker;

import com.sowatch.admin.AdminSettings;
import com.sowatch.configuration.Default;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.io.Urls;
import com.sowatch.replication.HostSettings;
import com.sowatch.tracker.control.ControlSettings;
import com.sowatch.tracker.control.TrackerNode;
import com.sowatch.tracker.shard.DataPlaneSettings;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A tracker's configuration file. docs/configuration.md describes each key.
 *
 * @param zone the failure domain; if null, the tracker shares one with no other
 * @param seeds replication addresses as HOST:PORT, by node id
 * @param publicAddress the datagram address that clients use, if it differs from the bound one
 * @param alternateAddress the same in the other address family, for a dual-stack tracker
 * @param exchange if null, clients can use UDP only
 * @param shardCount if null, a new cluster gets {@link #DEFAULT_SHARD_COUNT}
 * @param admissionLimit in exchanges a second; if null, only saturation limits admission
 * @param prometheusUrl has the history for savings reports; if null, there are none
 */
public record TrackerConfig(
    @Default("sowatch") String clusterId,
    int nodeId,
    @Nullable String zone,
    Path dataDirectory,
    Path keyFile,
    Map<Integer, String> seeds,
    @Default("127.0.0.1:7400") Endpoint datagramAddress,
    @Nullable Endpoint publicAddress,
    @Nullable Endpoint alternateAddress,
    @Default("127.0.0.1:7401") Endpoint replicationAddress,
    @Default("{}") Admin admin,
    @Nullable ExchangeListener exchange,
    @Nullable Integer shardCount,
    @Default("" + DataPlaneSettings.DEFAULT_THREAD_COUNT) int servingThreadCount,
    @Nullable Integer admissionLimit,
    @Default("" + DataPlaneSettings.DEFAULT_BATCH_INTERVAL_MS) int batchIntervalMs,
    @Default("500") int electionTimeoutMs,
    @Default("" + (HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES >> 20)) int snapshotThresholdMib,
    @Default("120") int replacementTimeoutSeconds,
    @Nullable URI prometheusUrl) {
  public static final String ROLE = "tracker";
  public static final int DEFAULT_SHARD_COUNT = 6;

  /**
   * The admin API's listener.
   *
   * @param url how other trackers reach it; by default, at {@code address}
   * @param trustFile what other trackers' certificates are checked against; by default, this
   *     tracker's own certificate file
   * @param altoClientTrustFile admits ALTO clients by certificate. It is off by default, since
   *     every client is then asked for one, which makes browsers prompt; set it for clients that
   *     have one
   */
  public record Admin(
      @Default("127.0.0.1:7402") Endpoint address,
      @Nullable URI url,
      @Nullable TlsFiles tls,
      @Nullable Path trustFile,
      @Nullable Path altoClientTrustFile) {
    public Admin {
      checkListener(address, tls);
      if (altoClientTrustFile != null && tls == null) {
        throw new IllegalArgumentException("altoClientTrustFile has no effect without tls");
      }
      if (url == null && isWildcard(address)) {
        throw new IllegalArgumentException("url is required, since " + address + " is a wildcard");
      }
      if (url != null) {
        String scheme = tls == null ? "http" : "https";
        // At another address, a proxy may speak the other scheme.
        if (url.getHost() == null
            || (address.toString().equals(url.getAuthority()) && !scheme.equals(url.getScheme()))) {
          throw new IllegalArgumentException(
              "url is " + Urls.formatOrigin(url) + "; expected " + scheme + "://HOST:PORT");
        }
      }
    }

    /** Returns the settings with which this tracker calls itself and the others. */
    public AdminSettings createClientSettings() {
      return new AdminSettings(
          List.of(url != null ? url : URI.create((tls == null ? "http://" : "https://") + address)),
          trustFile != null || tls == null ? trustFile : tls.certificateFile());
    }
  }

  /** The public listener for exchanges over HTTPS. */
  public record ExchangeListener(Endpoint address, @Nullable TlsFiles tls) {
    public ExchangeListener {
      checkListener(address, tls);
    }
  }

  public TrackerConfig {
    if (!clusterId.matches("[A-Za-z0-9_-]{1,64}")) {
      throw new IllegalArgumentException("clusterId must be 1 to 64 letters, digits, '-' or '_'");
    }
    Arguments.checkRange("nodeId", nodeId, 0, Integer.MAX_VALUE);
    if (zone != null && !zone.matches("[A-Za-z0-9_.-]{1,64}")) {
      throw new IllegalArgumentException("zone must be 1 to 64 letters, digits, '-', '_' or '.'");
    }
    if (seeds.isEmpty() || seeds.values().stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("seeds must map at least one node id to its HOST:PORT");
    }
    seeds.values().forEach(SeedResolver::parseSeed);
    seeds = Collections.unmodifiableMap(new TreeMap<>(seeds));
    checkPort("datagramAddress", datagramAddress);
    checkPort("replicationAddress", replicationAddress);
    if (publicAddress == null && isWildcard(datagramAddress)) {
      throw new IllegalArgumentException(
          "publicAddress is required, since " + datagramAddress + " is a wildcard");
    }
    if (alternateAddress != null) {
      alternateAddress.checkAlternateOf("datagramAddress", datagramAddress);
      if (publicAddress != null && publicAddress.getFamily() == alternateAddress.getFamily()) {
        throw new IllegalArgumentException(
            "alternateAddress is "
                + alternateAddress
                + "; expected another address family than that of publicAddress");
      }
    }
    Endpoint seedAddress = resolveOwnAddress(seeds.get(nodeId), replicationAddress);
    if (isWildcard(seedAddress)
        || (!isWildcard(replicationAddress) && !seedAddress.equals(replicationAddress))) {
      throw new IllegalArgumentException(
          "replicationAddress is %s; expected the address at which other trackers reach node %d%s"
              .formatted(
                  replicationAddress, nodeId, seeds.containsKey(nodeId) ? ", " + seedAddress : ""));
    }
    if (shardCount != null) {
      Arguments.checkRange("shardCount", shardCount, 1, Limits.MAX_SHARD_COUNT);
    }
    Arguments.checkRange("servingThreadCount", servingThreadCount, 1, 256);
    if (publicAddress != null) {
      checkPort("publicAddress", publicAddress);
      int maxPort = 65_536 - servingThreadCount;
      if (isWildcard(publicAddress) || publicAddress.port() > maxPort) {
        throw new IllegalArgumentException(
            "publicAddress is %s; expected no wildcard, and a port up to %d"
                .formatted(publicAddress, maxPort));
      }
    }
    if (admissionLimit != null) {
      Arguments.checkRange("admissionLimit", admissionLimit, 1, Integer.MAX_VALUE);
    }
    if (prometheusUrl != null
        && (prometheusUrl.getHost() == null
            || !prometheusUrl.toString().matches("https?://[^@?#]+"))) {
      throw new IllegalArgumentException(
          "prometheusUrl must be http(s)://HOST:PORT, with at most a path after it");
    }
    Arguments.checkRange("batchIntervalMs", batchIntervalMs, 1, 100);
    Arguments.checkRange("snapshotThresholdMib", snapshotThresholdMib, 1, 65_536);
    Arguments.checkRange("electionTimeoutMs", electionTimeoutMs, 50, 60_000);
    Arguments.checkRange(
        "replacementTimeoutSeconds", replacementTimeoutSeconds, 1, Integer.MAX_VALUE);
  }

  DataPlaneSettings createDataPlaneSettings() {
    return new DataPlaneSettings(
        datagramAddress.toSocketAddress(), servingThreadCount, admissionLimit, batchIntervalMs);
  }

  ControlSettings createControlSettings() {
    Endpoint first = publicAddress == null ? datagramAddress : publicAddress;
    var self =
        new TrackerNode(
            nodeId,
            TrackerNode.State.ACTIVE,
            zone,
            resolveOwnAddress(seeds.get(nodeId), replicationAddress),
            IntStream.range(0, servingThreadCount)
                .mapToObj(i -> first.withPort(first.port() + i))
                .toList(),
            alternateAddress,
            admin.createClientSettings().urls().getFirst());
    return new ControlSettings(
        self,
        seeds.keySet(),
        dataDirectory.resolve("control-table.gz"),
        Objects.requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT),
        Duration.ofSeconds(replacementTimeoutSeconds),
        Duration.ofMillis(electionTimeoutMs));
  }

  private static Endpoint resolveOwnAddress(@Nullable String seed, Endpoint replicationAddress) {
    Endpoint address = seed == null ? replicationAddress : SeedResolver.resolveSeed(seed);
    if (address == null) {
      throw new IllegalArgumentException("seeds: cannot resolve " + seed + ", this node's address");
    }
    return address;
  }

  private static void checkListener(Endpoint address, @Nullable TlsFiles tls) {
    checkPort("address", address);
    if (tls == null && !address.toSocketAddress().getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException("tls is required, since " + address + " is not loopback");
    }
  }

  private static boolean isWildcard(Endpoint address) {
    return address.toSocketAddress().getAddress().isAnyLocalAddress();
  }

  /** Addresses are advertised, so the system cannot be left to choose a port. */
  private static void checkPort(String name, Endpoint address) {
    if (address.port() == 0) {
      throw new IllegalArgumentException(name + " has no port; expected HOST:PORT");
    }
  }
}
