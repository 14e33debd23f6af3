package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sowatch.client.logic.PieceFetcher;
import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.SourceSelector;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.TransferEnvironment;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Usage;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scores hand-written histories of one viewer. Pieces last 4 s, and scoring covers 0 to 100 s. */
class ScoringTest {
  private static final int PIECE_BYTES = 1_000;
  private static final Title TITLE = new Title(7, 10 * PIECE_BYTES, PIECE_BYTES, 4_000);
  private static final Endpoint ENDPOINT = Endpoint.fromIpv4(1, 1);

  private final RunRecorder run =
      new RunRecorder(
          new RecorderSettings(0, 100_000, 30, RecorderSettings.DEFAULT_AUDIT_SHARE, null), 1);
  private final ViewerRecorder viewer = run.getPartition(0).addViewer(1, 0, true, (_, _) -> {}, 0);

  @Test
  void firstPieceCountsFromJoinNotFromAttempt() {
    viewer.onPlay(TITLE, 0, 1_000);
    fetchPiece(0, 3_000, 5_001);
    viewer.onStop(5_002);

    assertPieces(run.finish(), List.of(5), List.of(5));
  }

  @Test
  void firstPieceTimeRunsFromJoinOrSeekAndOmitsCachedPieces() {
    viewer.onPlay(TITLE, 0, 1_000);
    fetchPiece(1, 1_010, 1_100);
    fetchPiece(0, 1_050, 1_200);
    viewer.onPlay(TITLE, 1, 6_000);
    viewer.onPlay(TITLE, 5, 7_000);
    fetchPiece(5, 7_000, 7_100);
    viewer.onStop(8_000);

    assertThat(run.finish().getHistogram(Measurements.FIRST_PIECE_TIME).recordedValues())
        .map(value -> value.getValueIteratedTo())
        .containsExactly(100L, 200L);
  }

  @Test
  void firstPieceThatNeverArrivesCountsWithItsWait() {
    viewer.onPlay(TITLE, 0, 1_000);
    viewer.onStop(9_000);

    assertThat(run.finish().getHistogram(Measurements.FIRST_PIECE_TIME).getMinValue())
        .isBetween(7_900L, 8_000L);
  }

  @ParameterizedTest
  @CsvSource({"0.8, 5000, 0", "0.8, 5001, 1", "1.25, 3200, 0", "1.25, 3201, 1"})
  void turnsFollowTheViewersClock(double clockRate, int intervalMs, int lateCount) {
    viewer.setClockRate(clockRate);
    viewer.addCachedPieces(TITLE.id(), 0, 1);
    viewer.onPlay(TITLE, 0, 0);
    fetchPiece(1, intervalMs + 3_000, intervalMs + 4_000);
    viewer.onStop(intervalMs + 4_000);

    assertThat(Arrays.stream(run.finish().getSeries(Metric.LATE_PIECES)).sum())
        .isEqualTo(lateCount);
  }

  @Test
  void pieceAtItsDeadlineIsOnTime() {
    viewer.onPlay(TITLE, 0, 1_000);
    fetchPiece(0, 1_000, 5_000);
    viewer.onStop(5_000);

    assertPieces(run.finish(), List.of(5), List.of());
  }

  @Test
  void prefetchedPieceCountsFromFirstAttempt() {
    viewer.addCachedPieces(TITLE.id(), 0, 2);
    viewer.onPlay(TITLE, 0, 0);
    fetchPiece(2, 2_000, 7_000);
    viewer.onStop(9_000);

    assertPieces(run.finish(), List.of(4, 6, 8), List.of(6));
  }

  @Test
  void stallDelaysLaterTurns() {
    viewer.onPlay(TITLE, 0, 0);
    fetchPiece(0, 0, 10_000);
    fetchPiece(1, 11_000, 13_000);
    viewer.onStop(13_500);

    Measurements measurements = run.finish();
    assertPieces(measurements, List.of(4, 14), List.of(4));
    assertThat(measurements.getTotal(Metric.STALL_MS)).isEqualTo(6_000);
    assertThat(measurements.getTotal(Metric.GATED_STALL_MS)).isEqualTo(6_000);
    assertThat(measurements.getTotal(Metric.PLAYED_MS))
        .isEqualTo(
            measurements.getTotal(Metric.PLAYED_BYTES) / PIECE_BYTES * TITLE.pieceDurationMs());
  }

  @Test
  void pieceEvictedAtItsTurnIsStillDue() {
    viewer.addCachedPieces(TITLE.id(), 1, 2);
    viewer.onPlay(TITLE, 0, 0);
    fetchPiece(0, 0, 10_000);
    viewer.onPieceEvicted(TITLE.id(), 1, 10_000);
    viewer.onStop(15_000);

    assertPieces(run.finish(), List.of(4, 14), List.of(4, 14));
  }

  @Test
  void neverAttemptedPieceIsLateAtEndOfRun() {
    viewer.onPlay(TITLE, 0, 90_000);

    assertPieces(run.finish(), List.of(94), List.of(94));
  }

  @Test
  void seekExcusesOnlyPiecesBeforeTheirDeadline() {
    viewer.onPlay(TITLE, 0, 0);
    viewer.onPlay(TITLE, 5, 3_000);
    viewer.onPlay(TITLE, 8, 8_000);
    viewer.onStop(9_000);

    assertPieces(run.finish(), List.of(7), List.of(7));
  }

  @Test
  void wastedBytesCountAgainstPlayedBytes() {
    viewer.onPlay(TITLE, 0, 0);
    Transfer abandoned = createTransfer(0);
    viewer.onTransferStarted(abandoned, 0);
    viewer.onTransferEnded(abandoned, 400, false, true, FailureKind.SLOW, 500);
    fetchPiece(0, 500, 1_000);
    fetchPiece(1, 1_000, 2_000);
    viewer.onStop(3_000);

    Measurements measurements = run.finish();
    assertThat(measurements.getTotal(Metric.PLAYED_BYTES)).isEqualTo(PIECE_BYTES);
    assertThat(measurements.getTotal(Metric.LOCAL_SERVER_BYTES)).isEqualTo(2 * PIECE_BYTES);
    assertThat(measurements.getTotal(Metric.CROSS_ISP_SERVER_BYTES)).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({"14999, 0", "15000, 1"})
  void gapAfterPartialDeliveryViolatesLiveSource(long resumedMs, int expectedCount) {
    deliverPartOfFirstPiece(5_000);
    fetchPiece(0, resumedMs, resumedMs + 1_000);
    viewer.onStop(resumedMs + 1_000);

    assertThat(run.finish().getViolationCount(Promise.LIVE_SOURCE)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"13999, 0", "14000, 1"})
  void partialDeliveryThatNeverResumesViolatesLiveSource(long stopMs, int expectedCount) {
    deliverPartOfFirstPiece(500);
    viewer.onStop(stopMs);

    assertThat(run.finish().getViolationCount(Promise.LIVE_SOURCE)).isEqualTo(expectedCount);
  }

  @Test
  void byteAtTheRateOfASlowDownlinkIsNoStarvation() {
    viewer.recordDownlinkRate(1e-6);
    deliverPartOfFirstPiece(90_000);
    viewer.onStop(90_000);

    assertThat(run.finish().getViolationCount(Promise.LIVE_SOURCE)).isZero();
  }

  @Test
  void partOfAPieceInNinetySecondsViolatesLiveSource() {
    deliverPartOfFirstPiece(90_000);
    viewer.onStop(90_000);

    assertThat(run.finish().getViolationCount(Promise.LIVE_SOURCE)).isPositive();
  }

  /** Partition 0 has the viewer, and partition 1 the server. */
  @ParameterizedTest
  @CsvSource({"0, 25000, 0", "1, 25000, 0", "0, 28000, 1", "1, 28000, 1", "2, 25000, 1"})
  void lagOfEitherHostExcusesAStarvationOnlyWhileItLasts(
      int laggingIndex, long endMs, int expectedCount) {
    RunRecorder hosts = createHosts();
    var titleIds = new BitSet();
    titleIds.set(TITLE.id());
    hosts.getPartition(1).addServer(2, 1, (_, _) -> {}, 0).setTitles(titleIds, 0);
    ViewerRecorder waiting = hosts.getPartition(0).addViewer(1, 0, true, (_, _) -> {}, 0);
    waiting.onPlay(TITLE, 0, 0);
    hosts.getPartition(laggingIndex).setHostLagMs(7_400, 10_000);
    waiting.onStop(endMs);

    assertThat(waiting.measurements.getHistogram(Measurements.LONG_DELIVERY_GAP).getTotalCount())
        .isOne();
    assertThat(countViolations(hosts, Promise.LIVE_SOURCE)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"7400, 0", "4000, 1"})
  void listThatWaitedInTheSocketCountsFromItsEarliestArrival(int delayMs, int expectedCount) {
    RunRecorder hosts = createHosts();
    hosts.getPartition(1).recordObservation(new Observation.MessageSent(0, 2, 0, List.of(), 0));
    Reply reply = createReply(createRequest(1, Purpose.JOIN), 2);
    hosts.getPartition(0).recordReadDelay(reply, delayMs);
    hosts.getPartition(0).addViewer(1, 0, true, (_, _) -> {}, 0).receiveReply(reply, 25_000);

    assertThat(countViolations(hosts, Promise.SILENCE)).isEqualTo(expectedCount);
  }

  /** The lease ends at 32 s in real time, by its expiry or by its release. */
  @ParameterizedTest
  @CsvSource({"false, 31000, 1", "false, 32000, 0", "true, 31000, 1", "true, 32000, 0"})
  void leaseOnALaggingHostCountsInRealTime(boolean isReleased, long grantMs, int expectedCount) {
    RunRecorder hosts = createHosts();
    hosts.getPartition(1).addServer(2, 1, (_, _) -> {}, 0);
    hosts.getPartition(0).setHostLagMs(2_000, 0);
    Exchange join = createRequest(1, Purpose.JOIN);
    ViewerRecorder first = hosts.getPartition(0).addViewer(1, 0, true, (_, _) -> {}, 0);
    first.sendExchange(ENDPOINT, join, 0);
    first.receiveReply(createReply(join, 2), 2_100);
    if (isReleased) {
      first.sendExchange(
          ENDPOINT,
          new Exchange(0, 1, 2, Purpose.HEARTBEAT, Stamp.NONE, 1, null, null, Usage.NONE, 0),
          29_990);
    }
    ViewerRecorder second = hosts.getPartition(2).addViewer(3, 0, true, (_, _) -> {}, 0);
    second.sendExchange(ENDPOINT, join, grantMs);
    second.receiveReply(createReply(join, 2), grantMs);

    assertThat(countViolations(hosts, Promise.SLOTS)).isEqualTo(expectedCount);
  }

  @Test
  void refetchOfEvictedPieceIsNoStarvation() {
    viewer.addCachedPieces(TITLE.id(), 1, 9);
    deliverPartOfFirstPiece(500);
    fetchPiece(0, 500, 1_000);
    fetchPiece(9, 1_000, 2_000);
    viewer.onPieceEvicted(TITLE.id(), 9, 3_000);
    fetchPiece(9, 30_000, 31_000);

    assertThat(run.finish().getViolationCount(Promise.LIVE_SOURCE)).isZero();
  }

  @Test
  void listLatencyIncludesRetriesAndExcludesOneRoundTrip() {
    Exchange refused = sendRequest(1, Purpose.JOIN, 1_000);
    viewer.receiveReply(
        Reply.refuse(refused, new Refusal(RefusalReason.OVERLOADED, 100), null), 1_030);
    answerWithList(sendRequest(2, Purpose.JOIN, 1_130), 1_170);

    Measurements measurements = run.finish();
    assertThat(measurements.getListLatencies().getFirst().getMaxValue()).isEqualTo(140);
    assertThat(measurements.getTotal(Metric.LIST_REQUESTS)).isEqualTo(2);
    assertThat(measurements.getTotal(Metric.REFUSED_LIST_REQUESTS)).isEqualTo(1);
  }

  @Test
  void listLatencyEndsAtARefusalThatTheViewerDoesNotRetry() {
    Exchange refused = sendRequest(1, Purpose.REPAIR, 1_000);
    viewer.receiveReply(
        Reply.refuse(refused, new Refusal(RefusalReason.NO_SOURCE, 500), null), 1_030);
    answerWithList(sendRequest(2, Purpose.REPAIR, 31_000), 31_040);

    assertThat(run.finish().getListLatencies().get(6).getMaxValue()).isEqualTo(10);
  }

  @Test
  void listLatencyIncludesALongRetryTime() {
    Exchange refused = sendRequest(1, Purpose.JOIN, 1_000);
    viewer.receiveReply(
        Reply.refuse(refused, new Refusal(RefusalReason.OVERLOADED, 30_000), null), 1_030);
    answerWithList(sendRequest(2, Purpose.JOIN, 31_030), 31_070);

    assertThat(run.finish().getListLatencies().get(6).getMaxValue()).isGreaterThan(30_000);
  }

  @Test
  void listLatencyExcludesTheWarmUp() {
    var measurements =
        new Measurements(
            new RecorderSettings(30_000, 100_000, 30, RecorderSettings.DEFAULT_AUDIT_SHARE, null));

    measurements.recordListLatency(1_000, 30_100);

    assertThat(measurements.getListLatencies())
        .extracting(histogram -> histogram.getMaxValue())
        .containsOnly(0L, 70L);
  }

  @Test
  void deferredRepairCountsAsARefusalForLackOfASourceAlsoWhileListIsValid() {
    answerWithList(sendRequest(1, Purpose.JOIN, 0), 40);
    var deferral = new Refusal(RefusalReason.DEFERRED, 100);
    viewer.receiveReply(
        Reply.refuse(sendRequest(2, Purpose.REPAIR, 12_000), deferral, null), 12_030);
    var titleIds = new BitSet();
    titleIds.set(TITLE.id());
    var freeSeconds = new BitSet();
    freeSeconds.set(0, 20);
    run.getPartition(0)
        .measurements
        .availabilities
        .add(
            new StarvationChecker.Availability(
                1, titleIds.toByteArray(), freeSeconds.toByteArray(), List.of()));

    Measurements measurements = run.finish();
    assertThat(measurements.getTotal(Metric.REFUSED_LIST_REQUESTS)).isEqualTo(1);
    assertThat(measurements.getTotal(Metric.REFUSALS_BESIDE_IDLE_SERVER)).isEqualTo(1);
  }

  @Test
  void deferredRefreshCountsApartOnlyWhileListIsValid() {
    answerWithList(sendRequest(1, Purpose.JOIN, 0), 40);
    var deferral = new Refusal(RefusalReason.DEFERRED, 100);
    viewer.receiveReply(
        Reply.refuse(sendRequest(2, Purpose.REFRESH, 20_000), deferral, null), 20_030);
    viewer.receiveReply(
        Reply.refuse(sendRequest(3, Purpose.REFRESH, 31_000), deferral, null), 31_030);
    answerWithList(sendRequest(4, Purpose.REPAIR, 31_200), 31_240);

    Measurements measurements = run.finish();
    assertThat(measurements.getTotal(Metric.DEFERRED_LIST_REQUESTS)).isEqualTo(1);
    assertThat(measurements.getTotal(Metric.REFUSED_LIST_REQUESTS)).isEqualTo(1);
    assertThat(measurements.getListLatencies().get(6).getMaxValue()).isEqualTo(210);
  }

  @Test
  void restartedViewerIsHeldToItsEarlierMapVersion() {
    answerWithList(sendRequest(1, Purpose.JOIN, 0), 40);
    viewer.close(1_000);
    ViewerRecorder restarted = run.getPartition(0).addViewer(1, 0, true, (_, _) -> {}, 2_000);
    Exchange exchange = createRequest(1, Purpose.JOIN);
    restarted.sendExchange(ENDPOINT, exchange, 2_000);
    restarted.receiveReply(createReply(exchange, 1), 2_040);

    assertThat(run.finish().getViolationCount(Promise.MAP_VERSION)).isEqualTo(1);
  }

  @Test
  void onlyAnUploadOutsideItsWindowViolatesSlots() {
    var ticket = new Ticket(1, 1, TITLE.id(), 1, 30_000, new LeaseWindow(62, 4), 0, 0);

    viewer.checkUploadWindow(ticket, -250, 250, 0);
    viewer.checkUploadWindow(ticket, -251, 250, 0);
    viewer.checkUploadWindow(ticket, -250, 255, 0);

    assertThat(run.finish().getViolationCount(Promise.SLOTS)).isEqualTo(2);
  }

  @Test
  void uploadBeyondSlotsOfUnverifiedPieceViolatesSlotsAndHash() {
    viewer.onUploadStarted(TITLE.id(), 0, 0);

    assertThat(run.finish().getViolationExamples())
        .extracting(Violation::promise)
        .containsExactlyInAnyOrder(Promise.SLOTS, Promise.HASH);
  }

  private static RunRecorder createHosts() {
    return new RunRecorder(
        new RecorderSettings(0, 100_000, 30, 0, new RecorderSettings.Export(1, 50)), 3);
  }

  private static long countViolations(RunRecorder hosts, Promise promise) {
    Measurements measurements = hosts.finish();
    measurements.completeChecks();
    return measurements.getViolationCount(promise);
  }

  private Exchange sendRequest(long sequence, Purpose purpose, long nowMs) {
    Exchange exchange = createRequest(sequence, purpose);
    viewer.sendExchange(ENDPOINT, exchange, nowMs);
    return exchange;
  }

  private void answerWithList(Exchange exchange, long nowMs) {
    viewer.receiveReply(createReply(exchange, 2), nowMs);
  }

  private static Exchange createRequest(long sequence, Purpose purpose) {
    return new Exchange(
        0,
        1,
        sequence,
        purpose,
        Stamp.NONE,
        1,
        null,
        new Demand(TITLE.id(), 0, 1, 1, 0, false, false),
        new Usage(List.of(new HeldLease(5, 0)), List.of(), 0, 0, 0),
        0);
  }

  private static Reply createReply(Exchange exchange, long mapVersion) {
    var assignment =
        new Assignment(2, false, ENDPOINT, 10, new Ticket(5, 1, TITLE.id(), 0, 0, 0, 0));
    return new Reply(
        0,
        1,
        exchange.sequence(),
        new Acknowledgement(new Stamp(1, 0, 0), true, 4_000, 0, 0, 0, List.of(), List.of(), 0),
        new SourceList(mapVersion, TITLE.id(), 0, List.of(assignment)),
        null,
        null);
  }

  /** Playback starts at 0 ms, and a server with the title has a free slot throughout. */
  private void deliverPartOfFirstPiece(long endMs) {
    var titleIds = new BitSet();
    titleIds.set(TITLE.id());
    run.getPartition(0).addServer(2, 1, (_, _) -> {}, 0).setTitles(titleIds, 0);
    viewer.onPlay(TITLE, 0, 0);
    Transfer transfer = createTransfer(0);
    viewer.onTransferStarted(transfer, 0);
    viewer.onTransferEnded(transfer, 1, false, false, FailureKind.UNREACHABLE, endMs);
  }

  private void fetchPiece(int piece, long startMs, long endMs) {
    Transfer transfer = createTransfer(piece);
    viewer.onTransferStarted(transfer, startMs);
    viewer.onTransferEnded(transfer, PIECE_BYTES, false, false, null, endMs);
    viewer.onPieceAccepted(transfer, endMs);
  }

  /** Only a fetcher can create a transfer. With no listed source, it turns to a server. */
  private static Transfer createTransfer(int piece) {
    List<Transfer> transfers = new ArrayList<>();
    var fetcher =
        new PieceFetcher(
            8_000_000,
            new PieceInventory(1),
            Reflection.newProxy(
                SourceSelector.class,
                (proxy, method, arguments) ->
                    method.isDefault()
                        ? InvocationHandler.invokeDefault(proxy, method, arguments)
                        : null),
            Reflection.newProxy(
                TransferEnvironment.class,
                (_, _, arguments) -> transfers.add((Transfer) arguments[0])));
    fetcher.setDirectServers(List.of(new ServerAddress(2, ENDPOINT)));
    fetcher.play(TITLE, piece, 0);
    for (long nowMs = 0; transfers.isEmpty(); ) {
      nowMs = fetcher.poll(nowMs);
    }
    return transfers.getFirst();
  }

  private static void assertPieces(
      Measurements measurements, List<Integer> dueSeconds, List<Integer> lateSeconds) {
    assertThat(listSeconds(measurements.getSeries(Metric.PIECES))).isEqualTo(dueSeconds);
    assertThat(listSeconds(measurements.getSeries(Metric.LATE_PIECES))).isEqualTo(lateSeconds);
  }

  private static List<Integer> listSeconds(long[] counts) {
    return IntStream.range(0, counts.length)
        .boxed()
        .flatMap(second -> Collections.nCopies((int) counts[second], second).stream())
        .toList();
  }
}
