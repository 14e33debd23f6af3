package com.sowatch.client.logic;

import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Seeded playbacks of 4 Mbit/s for two minutes over an {@link UnequalLink}, with three servers and
 * up to four peers. They are the evidence for each rule of {@link TransferPolicy}; see
 * journal/transfer-policy.md. {@link #main} prints the result of each seed as CSV.
 */
enum FetchScenario {
  /** 12 to 50 Mbit/s. Every 10 s, a source that is uploading dies, slows down or pauses. */
  FAST_LINK(1_500, 6_000, 10, 80, false, 10_000),
  /** 4.5 to 6.5 Mbit/s, with such a fault every 20 s. */
  TIGHT_LINK(560, 810, 10, 80, false, 20_000),
  /** 3.5 to 5.5 Mbit/s, and pieces of 64 kB to 1 MB. No source fails. */
  SMALL_PIECES(440, 690, 10, 100, true, 0),
  /** The same pieces on 5 to 25 Mbit/s, with a fault every 15 s. */
  SMALL_PIECE_FAULTS(625, 3_000, 10, 100, true, 15_000),
  /** 2 to 3.8 Mbit/s, so that every piece is late. No source fails. */
  SLOW_LINK(250, 475, 10, 80, false, 0),
  /** Round trips of 150 to 450 ms, with a fault every 40 s. */
  LONG_PATH(1_500, 6_000, 150, 450, false, 40_000),
  /** No tracker answers, and the first two servers are slow. */
  SLOW_SERVERS(700, 6_000, 10, 150, false, 0),
  /** 0.4 to 1.2 Mbit/s with a long queue: round trips of 0.5 to 1.5 s. No source fails. */
  THROTTLED_LINK(50, 150, 500, 1_500, false, 0);

  /**
   * The outcome of one playback.
   *
   * @param stallMs includes the wait for the first piece
   * @param wastedBytes received, and not part of an accepted piece
   * @param falseReportCount reports, suspicions included, of sources that never had a fault
   */
  record Result(
      int latePieceCount,
      long stallMs,
      long serverBytes,
      long wastedBytes,
      long falseReportCount) {}

  private static final int BITRATE_BYTES_PER_MS = 500;
  private static final int DURATION_MS = 120_000;
  private static final int FAULT_DURATION_MS = 25_000;

  private final int minBytesPerMs;
  private final int maxBytesPerMs;
  private final int minRoundTripMs;
  private final int maxRoundTripMs;
  private final boolean hasSmallPieces;
  private final int faultIntervalMs;

  FetchScenario(
      int minBytesPerMs,
      int maxBytesPerMs,
      int minRoundTripMs,
      int maxRoundTripMs,
      boolean hasSmallPieces,
      int faultIntervalMs) {
    this.minBytesPerMs = minBytesPerMs;
    this.maxBytesPerMs = maxBytesPerMs;
    this.minRoundTripMs = minRoundTripMs;
    this.maxRoundTripMs = maxRoundTripMs;
    this.hasSmallPieces = hasSmallPieces;
    this.faultIntervalMs = faultIntervalMs;
  }

  /** The argument is the number of seeds. */
  static void main(String[] arguments) {
    for (FetchScenario scenario : values()) {
      for (int seed = 1; seed <= Integer.parseInt(arguments[0]); seed++) {
        Result result = scenario.runPlayback(seed);
        IO.println(
            "%s,%d,%d,%d,%d,%d,%d"
                .formatted(
                    scenario,
                    seed,
                    result.latePieceCount(),
                    result.stallMs(),
                    result.serverBytes(),
                    result.wastedBytes(),
                    result.falseReportCount()));
      }
    }
  }

  Result runPlayback(int seed) {
    // The workload has its own generator, so that a change of the logic draws the same faults.
    var random = new Random(1_000_003L * seed * (ordinal() + 1));
    var cluster = new TestCluster(1, seed);
    cluster.isStartDirect = true;
    int pieceBytes = hasSmallPieces ? 62_500 << random.nextInt(5) : Title.DEFAULT_PIECE_BYTES;
    var title = new Title(1, 200_000_000, pieceBytes, pieceBytes / BITRATE_BYTES_PER_MS);
    int roundTripMs = random.nextInt(minRoundTripMs, maxRoundTripMs);
    List<TestNode> sources = addSources(cluster, title, roundTripMs, random);
    Set<Long> faultyIds = new HashSet<>();
    if (this == SLOW_SERVERS) {
      cluster.shards.forEach(shard -> shard.isReachable = false);
      sources.subList(0, 2).forEach(server -> server.uploadBytesPerMs = random.nextInt(20, 480));
    }
    TestViewer viewer = cluster.addViewer(0);
    viewer.downlinkBytesPerMs = random.nextInt(minBytesPerMs, maxBytesPerMs);
    viewer.replyDelayMs = Math.max(0, roundTripMs - 20);
    viewer.unequalLink = new UnequalLink(seed);
    viewer.followReaders(
        title, List.of(new Track(0, title.getPieceCount(), title.pieceDurationMs())));
    var reader =
        new TestReader(
            viewer, title, 0, 4_000 * random.nextInt(4), _ -> 1_000 * BITRATE_BYTES_PER_MS);
    long startMs = cluster.nowMs;
    for (long ms = faultIntervalMs;
        faultIntervalMs > 0 && ms < DURATION_MS;
        ms += faultIntervalMs) {
      long faultSeed = random.nextLong();
      cluster.scheduleEvent(
          startMs + ms + random.nextInt(4_000),
          () -> injectFault(cluster, sources, faultyIds, new Random(faultSeed)));
    }
    cluster.runUntil(() -> !viewer.acceptedTransfers.isEmpty());
    long firstPieceMs = cluster.nowMs - startMs;
    cluster.runFor(DURATION_MS - firstPieceMs);
    reader.stop();
    viewer.stop();
    return new Result(
        viewer.latePieceCount,
        firstPieceMs + reader.stallMs,
        sumReceivedBytes(
            viewer,
            viewer.startedTransfers.stream().filter(transfer -> transfer.getSource().isServer())),
        sumReceivedBytes(
                viewer,
                viewer.startedTransfers.stream()
                    .filter(transfer -> viewer.containsPiece(title.id(), transfer.getPiece())))
            - (long) viewer.acceptedTransfers.size() * pieceBytes,
        viewer.sentExchanges.stream()
            .flatMap(exchange -> exchange.usage().failures().stream())
            .filter(failure -> !faultyIds.contains(failure.sourceId()))
            .count());
  }

  private static List<TestNode> addSources(
      TestCluster cluster, Title title, int roundTripMs, Random random) {
    List<TestNode> sources = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      sources.add(cluster.addServer(20));
      sources.getLast().uploadBytesPerMs = 5_000;
    }
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      sources.add(cluster.addSeeder(title, random.nextInt(1, 3)));
      sources.getLast().uploadBytesPerMs = random.nextInt(1_000, 2_500);
    }
    sources.forEach(source -> source.roundTripMs = roundTripMs + random.nextInt(roundTripMs / 2));
    return sources;
  }

  /** Waits for an upload, and impairs its source for a while. */
  private static void injectFault(
      TestCluster cluster, List<TestNode> sources, Set<Long> faultyIds, Random random) {
    TestNode source =
        sources.reversed().stream()
            .filter(node ->
                node.gate.getUploadCount() > 0 && node.uploadBytesPerMs >= 1_000 && !node.isCrashed)
            .findFirst()
            .orElse(null);
    if (source == null) {
      cluster.scheduleEvent(
          cluster.nowMs + 300, () -> injectFault(cluster, sources, faultyIds, random));
      return;
    }
    faultyIds.add(source.getPeerId());
    int healthyBytesPerMs = source.uploadBytesPerMs;
    int kind = random.nextInt(4);
    source.isCrashed = kind == 0;
    source.uploadBytesPerMs = kind == 1 ? 0 : random.nextInt(10, 450);
    cluster.scheduleEvent(
        cluster.nowMs + (kind == 1 ? random.nextInt(300, 2_000) : FAULT_DURATION_MS),
        () -> {
          source.uploadBytesPerMs = healthyBytesPerMs;
          source.isCrashed = false;
          source.poll();
        });
  }

  private static long sumReceivedBytes(TestViewer viewer, Stream<Transfer> transfers) {
    return transfers.mapToLong(viewer::getReceivedBytes).sum();
  }
}
