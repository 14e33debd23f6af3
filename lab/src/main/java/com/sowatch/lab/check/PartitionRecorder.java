package com.sowatch.lab.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.source.TrackerTransport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Records the viewers and servers that one thread at a time runs. Its time must never fall. */
public final class PartitionRecorder {
  /** A shorter lag is only a long round trip, with which a viewer must still get its pieces. */
  public static final int MIN_ISOLATING_LAG_MS = 1_000;

  final RecorderSettings settings;
  final Measurements measurements;

  /** Written by the checker, which may run on another thread. */
  final Measurements checkMeasurements;

  /** The highest map version served to each viewer that has gone, in case it restarts. */
  final Long2LongHashMap closedMapVersions = new Long2LongHashMap(0);

  /** The seconds in which the generator's lag cut this partition off from the other hosts. */
  final BitSet laggingSeconds = new BitSet();

  final AnswerChecker answers;

  private final ObservationRouter router;
  private final int index;
  private final SourceChecker checker;
  private final Executor checkExecutor;
  private final List<ClientRecorder> clients = new ArrayList<>();
  private final Map<Endpoint, long[]> trackerSeries = new HashMap<>();
  private final Long2ObjectHashMap<long[]> mapVersionSeries = new Long2ObjectHashMap<>();
  private final Map<ClientKind, Map<Purpose, long[]>> exchangeSeries =
      new EnumMap<>(ClientKind.class);
  private long requestedSecondCount;
  private long checkedSecondCount;
  private long secondEndMs = 1_000;
  private int trackerFaultCount;
  private int clockLagMs;
  private int hostLagMs;
  private final Map<Reply, Integer> readDelaysMs = new MapMaker().weakKeys().makeMap();

  PartitionRecorder(
      RecorderSettings settings, ObservationRouter router, int index, Executor checkExecutor) {
    this.checkExecutor = checkExecutor;
    this.settings = settings;
    this.router = router;
    this.index = index;
    measurements = new Measurements(settings);
    answers = new AnswerChecker(measurements);
    checkMeasurements = new Measurements(settings);
    checker = new SourceChecker(checkMeasurements);
    for (ClientKind kind : ClientKind.values()) {
      exchangeSeries.put(
          kind,
          new EnumMap<>(
              Maps.toMap(
                  List.of(Purpose.values()),
                  purpose -> measurements.getExchangeSeries(kind, purpose))));
    }
  }

  /**
   * Starts recording a viewer.
   *
   * @param isGated whether the gate on late pieces applies to it
   * @param network carries what the recorder lets through, and its audits
   */
  public ViewerRecorder addViewer(
      long peerId, int slotCount, boolean isGated, TrackerTransport network, long nowMs) {
    return addViewer(peerId, ClientKind.FULL_VIEWER, slotCount, isGated, network, nowMs);
  }

  /** Starts recording a viewer of either kind. */
  public ViewerRecorder addViewer(
      long peerId,
      ClientKind kind,
      int slotCount,
      boolean isGated,
      TrackerTransport network,
      long nowMs) {
    return addClient(new ViewerRecorder(this, peerId, kind, isGated, network), slotCount, nowMs);
  }

  /** Starts recording a server that holds no title yet. */
  public ServerRecorder addServer(long id, int slotCount, TrackerTransport network, long nowMs) {
    return addClient(new ServerRecorder(this, id, network), slotCount, nowMs);
  }

  /** Checks what all partitions have recorded so far. Call at least once a second. */
  public void advance(long nowMs) {
    publishObservations(nowMs);
    long completeSecondCount = router.getCompleteSecondCount();
    if (completeSecondCount > requestedSecondCount) {
      requestedSecondCount = completeSecondCount;
      checkExecutor.execute(this::checkPublishedObservations);
    }
  }

  /** Makes the sampled sources audit their holdings before they send anything else. */
  public void onTrackerFault(long nowMs) {
    advance(nowMs);
    trackerFaultCount++;
  }

  /** A descriptor's join delay is a refusal with a time to return. */
  public void recordJoinDelay(long nowMs) {
    answers.countNeed(nowMs, 0);
    measurements.add(Metric.LIST_REQUESTS, nowMs, 1);
    measurements.add(Metric.REFUSED_LIST_REQUESTS, nowMs, 1);
    measurements.add(measurements.getSeries(Measurements.REFUSAL_PREFIX + "JOIN_DELAY"), nowMs, 1);
  }

  /** Returns what this partition's own thread adds to. */
  public Measurements getMeasurements() {
    return measurements;
  }

  /** Sets how far the recorded times are behind real time, in which trackers expire leases. */
  public void setClockLagMs(int lagMs) {
    clockLagMs = lagMs;
  }

  /**
   * Sets how far this partition, at {@code nowMs}, is behind the other hosts of its run. What it
   * sends leaves that much later than it is recorded.
   */
  public void setHostLagMs(int lagMs, long nowMs) {
    hostLagMs = lagMs;
    if (lagMs >= MIN_ISOLATING_LAG_MS) {
      laggingSeconds.set((int) (nowMs / 1_000), (int) Math.ceilDiv(nowMs + lagMs, 1_000));
    }
  }

  /** Notes that {@code reply} may have waited in the socket for up to {@code delayMs}. */
  public void recordReadDelay(Reply reply, int delayMs) {
    readDelaysMs.put(reply, delayMs);
  }

  int getReadDelayMs(Reply reply) {
    return readDelaysMs.getOrDefault(reply, 0);
  }

  int getHostLagMs() {
    return hostLagMs;
  }

  int getClockLagMs() {
    return clockLagMs;
  }

  int getTrackerFaultCount() {
    return trackerFaultCount;
  }

  void recordObservation(Observation observation) {
    if (settings.export() == null) {
      publishObservations(observation.timeMs());
      router.addObservation(index, observation);
    } else if (settings.isChecked(observation.sourceId())) {
      measurements.observations.add(observation);
    }
  }

  void countExchange(ClientKind kind, Purpose purpose, Endpoint tracker, long nowMs) {
    measurements.add(
        requireNonNull(requireNonNull(exchangeSeries.get(kind)).get(purpose)), nowMs, 1);
    long[] counts = trackerSeries.get(tracker);
    if (counts == null) {
      counts = measurements.getSeries(Measurements.TRACKER_PREFIX + tracker);
      trackerSeries.put(tracker, counts);
    }
    measurements.add(counts, nowMs, 1);
  }

  void countList(long mapVersion, long nowMs) {
    measurements.add(Metric.LISTS, nowMs, 1);
    long[] counts = mapVersionSeries.get(mapVersion);
    if (counts == null) {
      counts = measurements.getSeries(Measurements.MAP_VERSION_PREFIX + mapVersion);
      mapVersionSeries.put(mapVersion, counts);
    }
    measurements.add(counts, nowMs, 1);
  }

  void removeClient(ClientRecorder client) {
    ClientRecorder last = clients.removeLast();
    if (client.partitionSlot < clients.size()) {
      last.partitionSlot = client.partitionSlot;
      clients.set(last.partitionSlot, last);
    }
  }

  void closeClients() {
    while (!clients.isEmpty()) {
      clients.getLast().close(settings.scoreEndMs());
    }
    // Far enough for every partition to publish the same number of seconds.
    publishObservations(settings.scoreEndMs() + 10_000);
  }

  synchronized void checkPublishedObservations() {
    for (; checkedSecondCount < router.getCompleteSecondCount(); checkedSecondCount++) {
      checker.checkObservations(router.takeSecond(index));
    }
  }

  private void publishObservations(long nowMs) {
    for (; nowMs >= secondEndMs; secondEndMs += 1_000) {
      router.publishSecond(index);
    }
  }

  private <T extends ClientRecorder> T addClient(T client, int slotCount, long nowMs) {
    client.partitionSlot = clients.size();
    clients.add(client);
    client.onSlotCountChanged(slotCount, nowMs);
    return client;
  }
}
