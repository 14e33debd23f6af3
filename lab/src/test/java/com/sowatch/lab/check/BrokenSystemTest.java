package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Usage;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each counter stays at zero on the product, and fires when the product is broken for it. */
class BrokenSystemTest {
  private static final long FAULT_MS = 40_000;

  /** Runs a test with full viewers only, and with protocol viewers only. */
  @Retention(RetentionPolicy.RUNTIME)
  @ParameterizedTest(name = "protocolViewerShare = {0}")
  @ValueSource(doubles = {0, 1})
  private @interface ViewerKindTest {}

  private TestSystem system = new TestSystem(0);

  @Test
  void soundSystemAcrossFailoverHasNoViolation() {
    system.runUntil(FAULT_MS);
    system.electLeaders();
    system.requestAudits();

    Measurements measurements = system.finishRun();

    assertThat(measurements.getViolationExamples()).isEmpty();
    assertThat(measurements.getTotal(Metric.AUDITS)).isGreaterThan(100);
    assertThat(measurements.getTotal(Metric.CORRUPT_TRANSFERS)).isPositive();
    assertThat(measurements.getTotal(Metric.CHECKED_LISTINGS)).isGreaterThan(1_000);
  }

  @Test
  void soundSystemWithoutTrackersHasNoViolation() {
    system.runUntil(FAULT_MS);
    system.exchangeFault = _ -> null;

    Measurements measurements = system.finishRun();

    assertThat(measurements.getViolationExamples()).isEmpty();
    assertThat(measurements.getTotal(Metric.DIRECT_PIECES)).isGreaterThan(1_000);
  }

  @Test
  void soundSystemAcrossFailoverHasNoViolationWithProtocolViewers() {
    system = new TestSystem(1);
    system.runUntil(FAULT_MS);
    system.electLeaders();
    system.requestAudits();

    Measurements measurements = system.finishRun();

    assertThat(measurements.getViolationExamples()).isEmpty();
    assertThat(measurements.getTotal(Metric.UNANSWERED_NEEDS)).isZero();
    assertThat(measurements.getTotal(Metric.AUDITS)).isGreaterThan(100);
    assertThat(measurements.getTotal(Metric.CHECKED_LISTINGS)).isGreaterThan(1_000);
    assertThat(measurements.getTotal(Metric.COMPUTED_PIECES)).isGreaterThan(1_000);
    assertThat(measurements.getTotal(Metric.PIECES)).isZero();
    assertThat(measurements.getTotal(Metric.TRANSFERS)).isZero();
  }

  @ViewerKindTest
  void shardDropsJoinsWithoutRefusalLeavesNeedsUnanswered(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    system.runUntil(FAULT_MS);
    system.exchangeFault = exchange -> exchange.purpose() == Purpose.JOIN ? null : exchange;

    assertThat(system.finishRun().getTotal(Metric.UNANSWERED_NEEDS)).isGreaterThan(50);
  }

  @Test
  void viewerSkipsVerificationViolatesHash() {
    system.acceptsCorruptPieces = true;

    assertViolation(Promise.HASH, "accepts corrupt bytes");
  }

  @ViewerKindTest
  void shardIgnoresAccusationsViolatesHash(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    system.exchangeFault =
        exchange ->
            replaceParts(
                exchange,
                exchange.offer(),
                new Usage(exchange.usage().leases(), List.of(), 0, 0, 0));

    assertViolation(Promise.HASH, "viewers reported corruption");
  }

  @ViewerKindTest
  void shardExceedsBudgetByOneViolatesSlots(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    changeOffers(offer ->
        new Offer(
            offer.port(),
            offer.budget() + 1,
            offer.leaseLimit() + 1,
            offer.loadPercent(),
            offer.clockMs(),
            offer.update()));

    assertViolation(Promise.SLOTS, "usable leases");
  }

  @ViewerKindTest
  void shardRollsMapBackViolatesMapVersion(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    system.runUntil(FAULT_MS);
    changeLists(list -> new SourceList(1, list.titleId(), list.firstPiece(), list.assignments()));

    assertViolation(Promise.MAP_VERSION, "got map version 1 ");
  }

  @ViewerKindTest
  void leaderLosesCommittedEntriesViolatesDurability(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    system.runUntil(FAULT_MS - 1_000);
    List<byte[]> oldDisks = system.takeSnapshots();
    system.runUntil(FAULT_MS);
    system.restoreSnapshots(oldDisks);
    system.electLeaders();

    assertViolation(Promise.DURABILITY, "was acknowledged for the exchange");
  }

  /** Sequence numbers stay right, and the next report would repair it, so only an audit sees it. */
  @ViewerKindTest
  void shardStoresWrongHoldingsViolatesDurability(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    system.runUntil(FAULT_MS - 5_000);
    changeHoldings(items -> items.removeRange(items.getStart(0), items.getStart(0) + 1));
    system.runUntil(FAULT_MS);
    system.exchangeFault = exchange -> exchange;
    system.electLeaders();
    system.requestAudits();

    assertViolation(Promise.DURABILITY, "the audit returned");
  }

  @ViewerKindTest
  void shardClockRunsSlowViolatesSilence(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    system.shardClock = nowMs -> nowMs / 8;
    // A report of an unreachable peer would usually unlist it before its silence counts.
    system.exchangeFault =
        exchange ->
            replaceParts(
                exchange,
                exchange.offer(),
                new Usage(exchange.usage().leases(), List.of(), 0, 0, 0));

    assertViolation(Promise.SILENCE, "whose last message was at");
  }

  @ViewerKindTest
  void shardInventsHoldingsViolatesLiveSource(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    system.runUntil(FAULT_MS);
    changeHoldings(items -> items.addRange(0, 200));

    assertViolation(Promise.LIVE_SOURCE, "had not reported pieces");
  }

  @ViewerKindTest
  void listMissesFirstPieceViolatesLiveSource(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    changeLists(list ->
        new SourceList(
            list.mapVersion(), list.titleId(), list.firstPiece() + 1, list.assignments()));

    assertViolation(Promise.LIVE_SOURCE, "does not cover");
  }

  @ViewerKindTest
  void shardSendsNeitherListNorRefusalViolatesLiveSource(double protocolViewerShare) {
    system = new TestSystem(protocolViewerShare);
    changeLists(_ -> null);

    assertViolation(Promise.LIVE_SOURCE, "neither a list nor a refusal");
  }

  @Test
  void viewerHasNoDirectPathViolatesLiveSource() {
    system.ignoresDescriptors = true;
    system.runUntil(FAULT_MS);
    system.exchangeFault = _ -> null;

    assertViolation(Promise.LIVE_SOURCE, "had a free slot");
  }

  private void assertViolation(Promise promise, String description) {
    Measurements measurements = system.finishRun();
    assertThat(measurements.getViolationCount(promise)).isPositive();
    assertThat(measurements.getViolationExamples())
        .anyMatch(violation ->
            violation.promise() == promise && violation.description().contains(description));
  }

  private void changeOffers(UnaryOperator<Offer> change) {
    system.exchangeFault =
        exchange ->
            replaceParts(
                exchange,
                exchange.offer() == null ? null : change.apply(exchange.offer()),
                exchange.usage());
  }

  private void changeHoldings(UnaryOperator<RangeSet> change) {
    changeOffers(offer -> {
      HoldingsUpdate update = offer.update();
      List<Holding> holdings =
          update.holdings().stream()
              .map(holding ->
                  holding.items().isEmpty()
                      ? holding
                      : new Holding(holding.scope(), change.apply(holding.items())))
              .toList();
      return new Offer(
          offer.port(),
          offer.budget(),
          offer.leaseLimit(),
          offer.loadPercent(),
          offer.clockMs(),
          new HoldingsUpdate(
              update.baseSequence(), update.sequence(), update.isComplete(), holdings));
    });
  }

  private void changeLists(UnaryOperator<SourceList> change) {
    system.replyFault =
        reply ->
            reply.list() == null
                ? reply
                : new Reply(
                    reply.shardId(),
                    reply.incarnation(),
                    reply.sequence(),
                    reply.acknowledgement(),
                    change.apply(reply.list()),
                    reply.refusal(),
                    reply.route());
  }

  private static Exchange replaceParts(Exchange exchange, Offer offer, Usage usage) {
    return new Exchange(
        exchange.shardId(),
        exchange.incarnation(),
        exchange.sequence(),
        exchange.purpose(),
        exchange.echo(),
        exchange.routingVersion(),
        offer,
        exchange.demand(),
        usage,
        exchange.auditFirstScope());
  }
}
