package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An acknowledgement at 0 s has an interval of 4 s. Of the later datagrams, only the last arrives.
 */
class AnswerCheckerTest {
  private final RunRecorder run = new RunRecorder(new RecorderSettings(0, 100_000, 30, 0, null), 1);
  private final ViewerRecorder viewer = run.getPartition(0).addViewer(1, 0, true, (_, _) -> {}, 0);
  private final ViewerRecorder bystander =
      run.getPartition(0).addViewer(2, 0, true, (_, _) -> {}, 0);
  private long sequence;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a repetition is answered in time, 8000, 4000 6900,               0, 0",
    "no time to return,                   0, 4000 7200,               0, 1",
    "waits for its time,               8000, 4000 4300 12000,         1, 0",
    "sends before its time,            8000, 4000 11000,              0, 1",
    "returns long after its time,      8000, 4000 16000,              0, 1",
    "waits for both times,             8000, 4000 12000 20000,        2, 0",
    "has used both times,              8000, 4000 12000 20000 28000,  2, 1",
    "its time expires within 3 s,      2900, 4000 7100,               0, 1"
  })
  void needIsPostponedOnlyWhileTheClientObeysAReturnTime(
      String description, int returnDelayMs, String sendTimes, int postponed, int unanswered) {
    answerBystanderEachSecond();
    receiveAcknowledgement(sendHeartbeat(0), returnDelayMs);
    long sentMs = 0;
    for (String time : sendTimes.split(" ", -1)) {
      sentMs = sendHeartbeat(Long.parseLong(time));
    }
    receiveAcknowledgement(sentMs, returnDelayMs);

    Measurements measurements = run.finish();
    assertThat(measurements.getTotal(Metric.POSTPONED_NEEDS)).as(description).isEqualTo(postponed);
    assertThat(measurements.getTotal(Metric.UNANSWERED_NEEDS)).isEqualTo(unanswered);
  }

  @ParameterizedTest
  @CsvSource({"11000, 1, 0", "16000, 0, 1"})
  void needOfAClosedClientIsPostponedOnlyIfItsReturnTimeHadNotExpired(
      long closedMs, int postponed, int unanswered) {
    answerBystanderEachSecond();
    receiveAcknowledgement(sendHeartbeat(0), 8_000);
    sendHeartbeat(4_000);
    viewer.close(closedMs);

    Measurements measurements = run.finish();
    assertThat(measurements.getTotal(Metric.POSTPONED_NEEDS)).isEqualTo(postponed);
    assertThat(measurements.getTotal(Metric.UNANSWERED_NEEDS)).isEqualTo(unanswered);
  }

  @Test
  void needIsUnansweredIfItsShardAnswersNobody() {
    receiveAcknowledgement(sendHeartbeat(0), 8_000);
    sendHeartbeat(4_000);
    receiveAcknowledgement(sendHeartbeat(12_000), 8_000);

    Measurements measurements = run.finish();
    assertThat(measurements.getTotal(Metric.POSTPONED_NEEDS)).isZero();
    assertThat(measurements.getTotal(Metric.UNANSWERED_NEEDS)).isOne();
  }

  private void answerBystanderEachSecond() {
    for (long nowMs = 0; nowMs < 40_000; nowMs += 1_000) {
      receiveAcknowledgement(bystander, sendHeartbeat(bystander, nowMs), 0);
    }
  }

  private long sendHeartbeat(long nowMs) {
    return sendHeartbeat(viewer, nowMs);
  }

  private long sendHeartbeat(ViewerRecorder sender, long nowMs) {
    sequence++;
    sender.sendExchange(
        Endpoint.fromIpv4(1, 1),
        new Exchange(0, 7, sequence, Purpose.HEARTBEAT, Stamp.NONE, 1, null, null, Usage.NONE, 0),
        nowMs);
    return nowMs;
  }

  private void receiveAcknowledgement(long sentMs, int returnDelayMs) {
    receiveAcknowledgement(viewer, sentMs, returnDelayMs);
  }

  private void receiveAcknowledgement(ViewerRecorder recipient, long sentMs, int returnDelayMs) {
    var acknowledgement =
        new Acknowledgement(
            new Stamp(1, 0, 0), true, 4_000, 0, 0, 0, List.of(), List.of(), 0, null, returnDelayMs);
    recipient.receiveReply(
        new Reply(0, 7, sequence, acknowledgement, null, null, null), sentMs + 20);
  }
}
