package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Audits a server with two scopes, which a scripted shard returns on separate pages. */
class AuditTest {
  private static final Holding FIRST = new Holding(0, RangeSet.EMPTY.addRange(0, 5));
  private static final Holding SECOND = new Holding(1, RangeSet.EMPTY.addRange(0, 5));
  private static final HoldingsUpdate UNCHANGED = new HoldingsUpdate(1, 1, true, List.of());

  private final RunRecorder recorder =
      new RunRecorder(new RecorderSettings(0, 400_000, 0, 1, null), 1);
  private final List<Exchange> sent = new ArrayList<>();
  private final ServerRecorder server =
      recorder.getPartition(0).addServer(1, 1, (_, exchange) -> sent.add(exchange), 0);
  private long sequence;
  private long nowMs;

  @BeforeEach
  void registerAndStartAudit() {
    sendHeartbeat(new HoldingsUpdate(0, 1, true, List.of(FIRST, SECOND)));
    acknowledgeLatest(1);
    recorder.getPartition(0).onTrackerFault(nowMs);
    sendHeartbeat(UNCHANGED);
  }

  @Test
  void shedAuditDoesNotSilenceTheSource() {
    refuseLatest();

    assertThat(sent.getLast().purpose()).isEqualTo(Purpose.HEARTBEAT);
  }

  @Test
  void shedAuditWithholdsAnUpdateThatCouldRepairALoss() {
    sendHeartbeat(new HoldingsUpdate(1, 2, true, List.of(SECOND)));
    refuseLatest();

    assertThat(sent.getLast().purpose()).isEqualTo(Purpose.AUDIT);
  }

  @Test
  void recordMayExpireBetweenPagesAfterLongSilence() {
    acknowledgeLatest(1, FIRST);
    nowMs = 331_000;
    acknowledgeLatest(0);

    assertViolationCount(0);
  }

  @Test
  void recordMayNotExpireBetweenPagesAfterShortSilence() {
    acknowledgeLatest(1, FIRST);
    nowMs = 299_000;
    acknowledgeLatest(0);

    assertViolationCount(1);
  }

  @Test
  void recordMayNotExpireAfterAcknowledgedHeartbeat() {
    nowMs = 200_000;
    sendHeartbeat(UNCHANGED);
    refuseLatest();
    acknowledgeLatest(1);
    nowMs = 331_000;
    sendHeartbeat(UNCHANGED);
    acknowledgeLatest(0);

    assertViolationCount(1);
  }

  @Test
  void remainingRecordMayNotLackAScope() {
    acknowledgeLatest(1, FIRST);
    nowMs = 331_000;
    acknowledgeLatest(1);

    assertViolationCount(1);
  }

  @Test
  void expiryDoesNotExcuseAnEarlierPage() {
    acknowledgeLatest(1, SECOND);
    nowMs = 331_000;
    acknowledgeLatest(0);

    assertViolationCount(1);
  }

  private void sendHeartbeat(HoldingsUpdate update) {
    var offer = new Offer(80, 1, 1, 0, nowMs, update);
    server.sendExchange(
        Endpoint.fromIpv4(1, 1),
        new Exchange(
            0, 7, ++sequence, Purpose.HEARTBEAT, Stamp.NONE, 1, offer, null, Usage.NONE, 0),
        nowMs);
  }

  private void acknowledgeLatest(long holdingsSequence, Holding... page) {
    var acknowledgement =
        new Acknowledgement(
            new Stamp(1, nowMs, 0),
            true,
            4_000,
            holdingsSequence,
            0,
            1,
            List.of(),
            List.of(page),
            0);
    server.receiveReply(
        new Reply(0, 7, sent.getLast().sequence(), acknowledgement, null, null, null), nowMs);
  }

  private void refuseLatest() {
    server.receiveReply(
        Reply.refuse(sent.getLast(), new Refusal(RefusalReason.OVERLOADED, 1_000), null), nowMs);
  }

  private void assertViolationCount(long expectedCount) {
    Measurements measurements = recorder.finish();
    assertThat(measurements.getViolationCount(Promise.DURABILITY)).isEqualTo(expectedCount);
  }
}
