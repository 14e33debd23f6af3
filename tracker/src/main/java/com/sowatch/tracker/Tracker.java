package com.sowatch.tracker;

import static java.util.Objects.requireNonNull;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.core.admission.SendThrottle;
import com.sowatch.core.runtime.HeapDivider;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.replication.AddressResolver;
import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicationHost;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.admin.AdminAuthenticator;
import com.sowatch.tracker.admin.BackupRoutes;
import com.sowatch.tracker.admin.CatalogueRoutes;
import com.sowatch.tracker.admin.ClusterRoutes;
import com.sowatch.tracker.admin.CredentialRoutes;
import com.sowatch.tracker.admin.DownloadLimiter;
import com.sowatch.tracker.admin.FleetMonitor;
import com.sowatch.tracker.admin.FollowerRegistry;
import com.sowatch.tracker.admin.FollowerRoutes;
import com.sowatch.tracker.admin.JoinRateRoutes;
import com.sowatch.tracker.admin.MonitoringRoutes;
import com.sowatch.tracker.admin.NodeWarnings;
import com.sowatch.tracker.admin.OriginHealth;
import com.sowatch.tracker.admin.PolicyCopyRoutes;
import com.sowatch.tracker.admin.PolicyRoutes;
import com.sowatch.tracker.admin.ReportRoutes;
import com.sowatch.tracker.admin.RevocationRoutes;
import com.sowatch.tracker.admin.TitleRoutes;
import com.sowatch.tracker.admin.TrafficRecorder;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.CatalogueMaintenance;
import com.sowatch.tracker.control.ControlBackup;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlSettings;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.Layout;
import com.sowatch.tracker.control.RepeatingTask;
import com.sowatch.tracker.control.SplitRealigner;
import com.sowatch.tracker.heap.HeapBudget;
import com.sowatch.tracker.linux.CpuConfinement;
import com.sowatch.tracker.linux.DeviceLossSampler;
import com.sowatch.tracker.map.ControlMapCluster;
import com.sowatch.tracker.map.MapService;
import com.sowatch.tracker.metadata.CopyHealth;
import com.sowatch.tracker.metadata.CopyRepair;
import com.sowatch.tracker.metadata.MetadataReplicator;
import com.sowatch.tracker.metadata.MetadataRoutes;
import com.sowatch.tracker.metadata.MetadataScrubber;
import com.sowatch.tracker.metadata.MetadataStore;
import com.sowatch.tracker.report.SavingsReports;
import com.sowatch.tracker.report.ViewingMetrics;
import com.sowatch.tracker.shard.DataPlane;
import com.sowatch.tracker.shard.ExchangeHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One tracker: the data plane, the control plane and the admin API, assembled. */
public final class Tracker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Tracker.class);
  private static final String IDENTITY_PURPOSE = "cluster";

  private final TrackerConfig config;
  private final KeyFile keys;
  private final SeedResolver seeds;
  private final DownloadLimiter downloads = new DownloadLimiter();
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private volatile @Nullable ControlPlane control;
  private Map<String, Access> adminRoutes = Map.of();

  private Tracker(TrackerConfig config) throws IOException {
    this.config = config;
    keys = new KeyFile(config.keyFile());
    seeds = new SeedResolver(config.seeds());
  }

  /** Binds every listener and starts the replicas, without waiting for other trackers. */
  public static Tracker start(TrackerConfig config) throws IOException {
    var _ = readShardCount(config);
    var tracker = new Tracker(config);
    try {
      tracker.startParts();
    } catch (IOException | RuntimeException e) {
      tracker.closeParts();
      throw e;
    }
    return tracker;
  }

  /**
   * Returns the number of shards that applies; throws if the stored cluster contradicts the key.
   */
  public static int readShardCount(TrackerConfig config) throws IOException {
    ControlSettings settings = config.createControlSettings();
    Layout stored = ControlBackup.readLayout(settings.copyFile());
    if (stored != null
        && config.shardCount() != null
        && !stored.acceptsShardCount(config.shardCount())
        // Other trackers may have added shards since the layout was stored.
        && !(stored.canGrow() && config.shardCount() > stored.getShards().size())) {
      throw new IOException(
          "shard_count is %d, but the cluster in %s has %d shards; omit the key, or use `sowatch shard grow`"
              .formatted(config.shardCount(), config.dataDirectory(), stored.getShards().size()));
    }
    return stored != null ? stored.getShards().size() : settings.shardCount();
  }

  /** Returns the access of each admin route, by {@code "METHOD pattern"}. */
  public Map<String, Access> listAdminRoutes() {
    return adminRoutes;
  }

  /** Hands over leadership, then stops. The data stays. */
  @Override
  public void close() {
    try {
      requireNonNull(control).handOverLeadership();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    closeParts();
    LOG.info("tracker {} has stopped", config.nodeId());
  }

  private void startParts() throws IOException {
    seeds.resolveSeeds();
    addPart(new RepeatingTask("seed-resolver", Duration.ofSeconds(5), seeds::resolveSeeds)).start();
    TrafficRecorder traffic = startTrafficRecorder();
    DataPlane dataPlane =
        addPart(
            DataPlane.start(
                config.nodeId(),
                config.createDataPlaneSettings(),
                keys.getKeyRing(),
                traffic::createObserver));
    var identity =
        ClusterIdentity.deriveFromSecrets(keys.getKeyRing().deriveSecrets(IDENTITY_PURPOSE));
    ReplicationHost host = addPart(ReplicationHost.start(createHostSettings(identity)));
    ControlPlane plane = addPart(new ControlPlane(config.createControlSettings(), host, dataPlane));
    boolean isRestart = plane.getLayout().hasValue();
    control = plane;
    // Connections may predate the layout, and so never compare their address with it.
    plane.getStore().addListener(() -> config.seeds().keySet().forEach(this::resolveAddress));
    plane.reportKeyIds(keys.listKeyIds());
    AdminSettings adminSettings = config.admin().createClientSettings();
    AdminClient adminClient = addPart(new AdminClient(adminSettings, keys::issueOwnCredential));
    MapService maps = openMaps(plane, dataPlane, adminClient);
    startHeapDivision(plane, dataPlane, maps);
    var certificateCheck =
        new CertificateCheck(
            adminClient, adminSettings.urls().getFirst(), plane::reportCertificateProblem);
    plane.start();

    startExchangeListener(dataPlane.createExchangeHandler(host.getMessenger()));

    TrackerConfig.Admin admin = config.admin();
    HttpService http =
        addPart(
            new HttpService(
                admin.address().toSocketAddress(),
                admin.tls(),
                new AdminAuthenticator(keys::getKeyRing, admin.altoClientTrustFile())));
    startTitleRoutes(new TitleRoutes(plane, dataPlane, maps::getTopology), http);
    var maintenance =
        new CatalogueMaintenance(plane.getStore(), isRestart, dataPlane::getMaxUnknownTitleId);
    addPart(
            new RepeatingTask(
                "catalogue", CatalogueMaintenance.STEP_INTERVAL, maintenance::runStep))
        .start();
    MetadataReplicator metadata = startMetadata(plane, adminClient, maps, http);
    OriginHealth origins = startOriginHealth(plane, metadata, maps, http);
    new CatalogueRoutes(plane, keys::getKeyRing, maintenance, metadata, downloads).addRoutes(http);
    FollowerRoutes followers = startFollowerRoutes(plane.getStore(), maintenance, http);
    JoinRateRoutes.addRoutes(http, plane, dataPlane);
    PolicyCopyRoutes.addRoutes(
        http, config.clusterId(), plane.getStore(), keys::getKeyRing, downloads);
    CredentialRoutes.addRoutes(http, keys::getKeyRing);
    startReports(plane, traffic, http);
    FleetMonitor fleet = addPart(new FleetMonitor(plane, dataPlane, maps::getTopology));
    var warnings = new NodeWarnings(plane, config.shardCount(), readCertificateExpiries());
    new ClusterRoutes(config.clusterId(), plane, fleet, followers, warnings, origins)
        .addRoutes(http);
    new BackupRoutes(plane, maps, metadata, config.dataDirectory().resolve(".restore-staging"))
        .addRoutes(http);
    new PolicyRoutes(plane, maps, fleet).addRoutes(http);
    addPart(
            new MonitoringRoutes(
                plane, dataPlane.getMetrics(), traffic, fleet, followers, warnings, origins))
        .addRoutes(http);
    addPart(maps).start(http);
    adminRoutes = http.listRoutes();
    http.start();
    addPart(new RepeatingTask("certificate", Duration.ofSeconds(5), certificateCheck)).start();

    startMapTasks(plane, maps);
    startHostMonitors(dataPlane, host);
    startKeyReload(plane, dataPlane, identity);
    logAddresses();
  }

  private FollowerRoutes startFollowerRoutes(
      ControlStore store, CatalogueMaintenance maintenance, HttpService http) {
    var followers =
        new FollowerRoutes(config.clusterId(), store, keys::getKeyRing, maintenance, downloads);
    followers.addRoutes(http);
    addPart(new RepeatingTask("followers", FollowerRegistry.SAVE_INTERVAL, followers::savePolls))
        .start();
    RevocationRoutes.addRoutes(http, config.clusterId(), store, keys::getKeyRing, downloads);
    return followers;
  }

  private TrafficRecorder startTrafficRecorder() {
    var viewing = new ViewingMetrics(config.clusterId(), config.nodeId());
    addPart(
            new RepeatingTask(
                "report-titles", ViewingMetrics.TITLE_CHOICE_INTERVAL, viewing::chooseTitles))
        .start();
    return new TrafficRecorder(viewing);
  }

  private void startReports(ControlPlane plane, TrafficRecorder traffic, HttpService http) {
    addPart(ReportRoutes.createDeduplicationTask(plane, traffic.getDeduplicator())).start();
    var catalogue = new Catalogue(plane.getStore());
    ReportRoutes.addRoutes(
        http, new SavingsReports(config.prometheusUrl(), config.clusterId(), catalogue::findName));
  }

  private void logAddresses() {
    LOG.info(
        "tracker {} of cluster {} listens on {} (datagrams), {} (replication) and {} (admin)",
        config.nodeId(),
        config.clusterId(),
        config.datagramAddress(),
        config.replicationAddress(),
        config.admin().address());
  }

  private MetadataReplicator startMetadata(
      ControlPlane plane, AdminClient client, MapService maps, HttpService http) {
    var store = new MetadataStore(config.dataDirectory().resolve(MetadataStore.DIRECTORY_NAME));
    MetadataReplicator replicator = addPart(new MetadataReplicator(plane, store, client));
    new MetadataRoutes(plane, store, replicator).addRoutes(http, maps);
    RepeatingTask.Step scrub = new MetadataScrubber(store)::verifyFiles;
    addPart(new RepeatingTask("metadata-scrub", MetadataScrubber.ROUND_INTERVAL, scrub)).start();
    return replicator;
  }

  private OriginHealth startOriginHealth(
      ControlPlane plane, MetadataReplicator metadata, MapService maps, HttpService http) {
    CopyRepair repair = addPart(new CopyRepair(plane, metadata, maps));
    repair.start();
    var health = new OriginHealth(plane, new CopyHealth(plane, repair));
    health.addRoutes(http);
    return health;
  }

  private void startMapTasks(ControlPlane plane, MapService maps) {
    var realigner = new SplitRealigner(plane.getStore(), maps::getTopology);
    addPart(
            new RepeatingTask(
                "split-realignment", Duration.ofMillis(200), realigner::realignSplits))
        .start();
  }

  private void startHostMonitors(DataPlane dataPlane, ReplicationHost host) {
    addPart(
            new RepeatingTask(
                "cpu-quota", Duration.ofSeconds(1), new CpuConfinement()::updateAffinity))
        .start();
    var deviceLoss =
        new DeviceLossSampler(
            DeviceLossSampler.COUNTER_FILE, dataPlane.getSendThrottle(), host::recordCongestion);
    addPart(
            new RepeatingTask(
                "device-loss", Duration.ofMillis(SendThrottle.PERIOD_MS), deviceLoss::sampleLoss))
        .start();
  }

  private void startKeyReload(ControlPlane plane, DataPlane dataPlane, ClusterIdentity identity) {
    RepeatingTask.Step reloadKeys =
        () -> {
          if (keys.reloadKeys()) {
            dataPlane.setKeyRing(keys.getKeyRing());
            identity.replaceSecrets(keys.getKeyRing().deriveSecrets(IDENTITY_PURPOSE));
            plane.reportKeyIds(keys.listKeyIds());
          }
        };
    addPart(new RepeatingTask("key-reload", Duration.ofSeconds(1), reloadKeys)).start();
  }

  private void startTitleRoutes(TitleRoutes titleRoutes, HttpService http) {
    titleRoutes.addRoutes(http);
    RepeatingTask.Step deleteTitles = titleRoutes.getReplacedTitles()::updateCatalogue;
    addPart(new RepeatingTask("title-deletion", Duration.ofSeconds(1), deleteTitles)).start();
  }

  private void startHeapDivision(ControlPlane plane, DataPlane dataPlane, MapService maps) {
    Runnable divideHeap =
        () -> {
          HeapBudget.MapBytes map = maps.estimateHeapBytes();
          long tableBytes = plane.getStore().estimateHeapBytes();
          HeapDivider shards = dataPlane.getShardHeap();
          shards.setHeapBytes(HeapBudget.PROCESS.computeShardBytes(map, tableBytes));
          long usedBytes = shards.estimateUsedBytes(MonotonicClock.readMs());
          maps.setReaderBytes(HeapBudget.PROCESS.computeReaderBytes(map, tableBytes, usedBytes));
        };
    divideHeap.run(); // Before any shard starts.
    addPart(new RepeatingTask("heap-division", Duration.ofSeconds(1), divideHeap::run)).start();
  }

  private MapService openMaps(ControlPlane plane, DataPlane dataPlane, AdminClient client)
      throws IOException {
    return new MapService(
        config.dataDirectory().resolve("maps"),
        new ControlMapCluster(plane),
        client,
        topology -> {
          dataPlane.setTopology(topology);
          plane.reportMapVersion(topology.getVersion());
        });
  }

  private void startExchangeListener(ExchangeHandler handler) throws IOException {
    TrackerConfig.ExchangeListener listener = config.exchange();
    if (listener != null) {
      HttpService http =
          addPart(new HttpService(listener.address().toSocketAddress(), listener.tls(), _ -> null));
      handler.addRoutes(http);
      http.start();
    }
  }

  private Map<String, Instant> readCertificateExpiries() throws IOException {
    Map<String, Instant> expiriesByListener = new HashMap<>();
    if (config.admin().tls() != null) {
      expiriesByListener.put("admin", config.admin().tls().readExpiry());
    }
    if (config.exchange() != null && config.exchange().tls() != null) {
      expiriesByListener.put("exchange", config.exchange().tls().readExpiry());
    }
    return expiriesByListener;
  }

  private HostSettings createHostSettings(ClusterIdentity identity) {
    return new HostSettings(
        config.clusterId(),
        config.nodeId(),
        config.dataDirectory().resolve("replication"),
        config.replicationAddress().toSocketAddress(),
        identity,
        new AddressResolver() {
          @Override
          public @Nullable InetSocketAddress resolveAddress(int nodeId) {
            return Tracker.this.resolveAddress(nodeId);
          }

          @Override
          public @Nullable InetSocketAddress findConfirmedAddress(int nodeId) {
            Endpoint address = findClusterAddress(nodeId);
            return address != null && address.equals(seeds.selectAddress(nodeId, address))
                ? address.toSocketAddress()
                : null;
          }
        },
        Duration.ofMillis(config.electionTimeoutMs()),
        (long) config.snapshotThresholdMib() << 20);
  }

  private @Nullable Endpoint findClusterAddress(int nodeId) {
    ControlPlane plane = control;
    return plane == null ? null : plane.findAddress(nodeId);
  }

  private @Nullable InetSocketAddress resolveAddress(int nodeId) {
    Endpoint address =
        nodeId == config.nodeId()
            ? Objects.requireNonNullElse(
                seeds.selectAddress(nodeId, null), config.replicationAddress())
            : seeds.selectAddress(nodeId, findClusterAddress(nodeId));
    return address == null ? null : address.toSocketAddress();
  }

  private <T extends AutoCloseable> T addPart(T part) {
    parts.push(part);
    return part;
  }

  private void closeParts() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("a part of the tracker did not stop cleanly", e);
      }
    }
  }
}
