package com.sowatch.tracker.map;

import com.google.common.primitives.Longs;
import com.sowatch.admin.AdminClient;
import com.sowatch.alto.MapSources;
import com.sowatch.alto.Topology;
import com.sowatch.alto.service.ResponseBody;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.source.runtime.FatalErrors;
import com.sowatch.tracker.control.FirstTable;
import com.sowatch.tracker.control.LostVersions;
import com.sowatch.tracker.control.RepeatingTask;
import com.sowatch.tracker.heap.HeapBudget;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The map subsystem of one tracker. All its work runs on its own threads. */
public final class MapService implements AutoCloseable {
  /** The prefix of the routes between trackers. */
  public static final String REPLICATION_PATH = "/v1/maps/replica/";

  private record RunningFollower(
      Subscription subscription, UpstreamFollower follower, Future<?> task) {}

  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("map-", 0).daemon().factory());
  private final Map<String, RunningFollower> followers = new HashMap<>();
  private final List<RepeatingTask> tasks = new ArrayList<>();
  private final MapCluster cluster;
  private final MapStore store;
  private final MapReplica replica;
  private final ReplicaClient peerClient;
  private final CandidateReceiver receiver;
  private final MapSynchronizer synchronizer;
  private final MapPublisher publisher;
  private final HistoryRepair historyRepair;
  private final Subscriptions subscriptions;
  private final PinnedVersions pins;
  private final AtomicInteger backupCount = new AtomicInteger();

  /** One version, as the content of a snapshot file. */
  public record Snapshot(long version, ResponseBody content) {}

  /**
   * Recovers the latest version in {@code directory}.
   *
   * @param client an operator's client, for calls to other trackers
   * @param listener receives the recovered version before this returns, then later ones in order
   */
  public MapService(
      Path directory, MapCluster cluster, AdminClient client, Consumer<Topology> listener)
      throws IOException {
    peerClient = new ReplicaClient(client, cluster);
    this.cluster = cluster;
    store = new MapStore(directory);
    pins = new PinnedVersions(this::getActiveSources, HeapBudget.PROCESS.heapBytes());
    replica =
        new MapReplica(
            store, listener.andThen(topology -> pins.setActiveVersion(topology.getVersion())));
    receiver = new CandidateReceiver(store, replica);
    publisher = new MapPublisher(store, replica, cluster, peerClient, executor);
    synchronizer = new MapSynchronizer(replica, receiver, cluster, peerClient, publisher);
    historyRepair = new HistoryRepair(store, replica, cluster, peerClient, publisher);
    subscriptions = new Subscriptions(cluster);
  }

  /** Adds the routes to {@code http}, and starts replicating and following. */
  public void start(HttpService http) {
    MapUpdater updater = new MapUpdater(publisher, replica, subscriptions);
    // Separate pools, so that no kind of request can starve another.
    new AdminRoutes(cluster, store, replica, publisher, updater, subscriptions, pins)
        .addRoutes(http, new HandlerPool(executor, 16));
    new ReplicaRoutes(store, replica, receiver, cluster, peerClient).addRoutes(http, executor);
    new AltoRoutes(replica, synchronizer, pins)
        .addRoutes(http, new HandlerPool(executor, 16), new HandlerPool(executor, 16));
    repeatOnChange("activation", 200, synchronizer::activateHead);
    repeatTask("catch-up", 100, synchronizer::fetchUpdates);
    repeatTask("health", 100, () -> synchronizer.reportHealth(publisher.getStorageProblem()));
    repeatOnChange("subscriptions", 500, this::updateFollowers);
    repeatOnChange("renumbering", 1_000, this::renumberAfterRecovery);
    repeatOnChange("cost-rules", 1_000, publisher::republishAmbiguousCosts);
    repeatTask("compaction", 2_000, () -> store.compactHistory(replica.getActive()));
  }

  public HeapBudget.MapBytes estimateHeapBytes() {
    return MapMemory.estimateMapBytes(getActiveSources());
  }

  /** Sets the heap for readers of earlier versions, and disconnects those beyond it. */
  public void setReaderBytes(long readerBytes) {
    pins.setReaderBytes(readerBytes);
  }

  private MapSources getActiveSources() {
    return replica.getActive().sources();
  }

  public Topology getTopology() {
    return replica.getActive().topology();
  }

  /** Runs up to {@code maxCallCount} calls of a handler that reads or writes whole maps. */
  public HttpService.Handler limitHandler(HttpService.Handler handler, int maxCallCount) {
    return new HandlerPool(executor, maxCallCount).wrapHandler(handler);
  }

  /** Like {@link #limitHandler}, and answers with status 503 once the disk counts as failed. */
  public HttpService.Handler limitWriter(HttpService.Handler handler, int maxCallCount) {
    return new HandlerPool(executor, maxCallCount).wrapWriter(handler, cluster::checkDisk);
  }

  /**
   * Copies the versions that this tracker lacks and another retains. Call it from one thread.
   *
   * @param failedUrls the members that count as retaining nothing if they do not answer
   * @return what is still missing, or an empty string
   */
  public String copyHistory(Set<URI> failedUrls) throws IOException, InterruptedException {
    return historyRepair.copyHistory(failedUrls);
  }

  /** Returns a version at least as new as any that was committed before the call. */
  public Snapshot readSnapshot() throws IOException, InterruptedException {
    MapVersion version = publisher.readLatestVersion();
    return new Snapshot(
        version.getVersion(),
        output -> {
          // An update stream alone may use the whole budget, and must not make every backup fail.
          if (backupCount.getAndIncrement() > 0) {
            pins.pinVersions(List.of(version.getVersion()));
          }
          try {
            MapFile.writeVersion(version.info(), null, version.getContent(), output);
          } finally {
            backupCount.decrementAndGet();
            pins.unpinVersions();
          }
        });
  }

  /** Returns the active topology; status 503 unless it is that of the committed version. */
  public Topology readCommittedTopology() throws IOException {
    long headVersion = VersionInfo.parseVersion(cluster.readLatestValue(MapPublisher.HEAD_KEY));
    Topology topology = getTopology();
    if (topology.getVersion() < headVersion) {
      throw new HttpError(503, "this tracker does not have map version " + headVersion + " yet");
    }
    return topology;
  }

  /**
   * Stores a backup's maps on the empty trackers at {@code adminUrls}, under a number above any
   * that a viewer has seen. No version exceeds the Unix time in milliseconds, since publishing
   * takes longer than one, so {@code minVersion} is at least that time. The version is inactive
   * until a table names it.
   */
  public FirstTable.StagedMaps stageBackup(MapBackup backup, List<URI> adminUrls, long minVersion)
      throws IOException, InterruptedException {
    var info =
        new VersionInfo(
            Math.max(minVersion, backup.getVersion() + 1),
            ThreadLocalRandom.current().nextLong(),
            0,
            ThreadLocalRandom.current().nextLong(),
            System.currentTimeMillis(),
            "restore of version " + backup.getVersion());
    MapContent content = MapVersion.EMPTY.deriveContent(backup.version.sources());
    List<URI> peers = new ArrayList<>(adminUrls);
    peers.remove(cluster.getOwnUrl());
    Map<String, String> values = new HashMap<>(publisher.stageFirstVersion(info, content, peers));
    values.putAll(backup.subscriptionValues);
    return new FirstTable.StagedMaps(
        MapVersion.createVersion(info, content).topology(),
        values,
        backup.getVersion(),
        backup.getMissingVersion());
  }

  /** Publishes the surviving maps again, numbered as in {@link #stageBackup}. */
  private void renumberAfterRecovery() throws IOException, InterruptedException {
    String key = ControlMapCluster.RENUMBERING_KEY;
    if (!cluster.isControlLeader()
        || !cluster.readLocalValues(key).containsKey(key)
        // Without maps, an empty version is needed only if viewers have seen a lost one.
        || Stream.of(MapPublisher.HEAD_KEY, LostVersions.MAP_VERSION_KEY)
            .allMatch(each -> cluster.readLocalValues(each).isEmpty())
        || cluster.readLatestValue(key) == null) {
      return;
    }
    long version = publisher.readRecoverableVersion().getVersion();
    String lostVersion = cluster.readLatestValue(LostVersions.MAP_VERSION_KEY);
    publisher.publishSnapshot(
        Longs.max(
            System.currentTimeMillis(), version + 1, LostVersions.findMinMapVersion(lostVersion)),
        ThreadLocalRandom.current().nextLong(),
        "recovery of version " + version,
        () -> publisher.readRecoverableVersion().sources(),
        (table, _) -> {
          // A higher version may have been returned meanwhile.
          if (Objects.equals(lostVersion, table.getValue(LostVersions.MAP_VERSION_KEY))) {
            table.putValue(key, null);
          }
        });
  }

  private void repeatTask(String name, long intervalMs, RepeatingTask.Step step) {
    tasks.add(new RepeatingTask("map-" + name, Duration.ofMillis(intervalMs), step));
    tasks.getLast().start();
  }

  /** Also runs {@code step} after each change of the control table. */
  private void repeatOnChange(String name, long intervalMs, RepeatingTask.Step step) {
    repeatTask(name, intervalMs, step);
    cluster.addListener(tasks.getLast()::wakeUp);
  }

  /** Only the control leader follows, so that an upstream server has one client. */
  private void updateFollowers() {
    Map<String, Subscription> required =
        cluster.isControlLeader() ? subscriptions.listLocalSubscriptions() : Map.of();
    for (String name : Map.copyOf(followers).keySet()) {
      RunningFollower running = followers.get(name);
      if (running != null
          && (!running.subscription().equals(required.get(name))
              || running.follower().isSuperseded())) {
        running.follower().stopFollowing();
        running.task().cancel(true);
        followers.remove(name);
      }
    }
    required.forEach((name, subscription) ->
        followers.computeIfAbsent(name, _ -> startFollower(name, subscription)));
  }

  private RunningFollower startFollower(String sourceName, Subscription subscription) {
    UpstreamFollower follower =
        new UpstreamFollower(sourceName, subscription, subscriptions, publisher);
    return new RunningFollower(
        subscription, follower, executor.submit(FatalErrors.guardTask(follower::followUpstream)));
  }

  /** Interrupts all work and waits for it to end. */
  @Override
  public void close() {
    tasks.forEach(RepeatingTask::close);
    followers.values().forEach(running -> running.follower().stopFollowing());
    executor.shutdownNow();
    executor.close();
  }
}
