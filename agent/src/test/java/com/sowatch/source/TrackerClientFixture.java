package com.sowatch.source;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A viewer with one link, in virtual time. Tests play the trackers. */
abstract class TrackerClientFixture {
  static final List<Endpoint> REPLICAS =
      List.of(Endpoint.fromIpv4(1, 1), Endpoint.fromIpv4(2, 1), Endpoint.fromIpv4(3, 1));
  static final TrackerDirectory DIRECTORY = new TrackerDirectory(1, List.of(REPLICAS));
  static final int INTERVAL_MS = 4_000;
  static final TrackerClient.Request REPAIR =
      new TrackerClient.Request(
          Purpose.REPAIR, new Demand(1, 0, 1, 1, 0, false, false), Usage.NONE);

  record Datagram(Endpoint target, Exchange exchange) {}

  private final class RecordingDelegate implements TrackerClient.Delegate {
    @Override
    public TrackerClient.Request buildRequest(TrackerLink requestLink, long timeMs) {
      return request;
    }

    @Override
    public void onReply(
        TrackerLink replyLink, Exchange exchange, long firstSentMs, Reply reply, long timeMs) {
      acceptedReplyCount++;
    }
  }

  final List<Datagram> sent = new ArrayList<>();
  final TrackerClient client = createClient(8_000, 2);
  final TrackerLink link = client.openLink(DIRECTORY.getRoute(0), 0);
  TrackerClient.Request request = TrackerClient.Request.HEARTBEAT;
  int intervalMs = INTERVAL_MS;
  long term = 1;
  int returnDelayMs;
  int acceptedReplyCount;
  long nowMs;

  TrackerClient createClient(int port, int slotCount) {
    return new TrackerClient(
        7,
        port,
        slotCount,
        false,
        DIRECTORY,
        (target, exchange) -> sent.add(new Datagram(target, exchange)),
        new RecordingDelegate(),
        new Random(1),
        0);
  }

  void registerLink() {
    link.putHolding(1, RangeSet.of(0, 5));
    runFor(0);
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    deliverReply(createAcknowledgement(getLastExchange(), 0));
  }

  Reply createAcknowledgement(Exchange exchange, int leaseCount) {
    return createAcknowledgement(exchange, leaseCount, exchange.echo().term() == 1);
  }

  Reply createAcknowledgement(Exchange exchange, int leaseCount, boolean isEchoFresh) {
    var acknowledgement =
        new Acknowledgement(
            new Stamp(term, nowMs, 0),
            isEchoFresh,
            intervalMs,
            requireNonNull(exchange.offer()).update().sequence(),
            leaseCount,
            1,
            List.of(),
            List.of(),
            0,
            null,
            returnDelayMs);
    return new Reply(
        0, exchange.incarnation(), exchange.sequence(), acknowledgement, null, null, null);
  }

  /** Also clears the record of sent datagrams. */
  void refuseLastExchange(RefusalReason reason, int retryAfterMs) {
    Exchange exchange = getLastExchange();
    sent.clear();
    deliverReply(Reply.refuse(exchange, new Refusal(reason, retryAfterMs), null));
  }

  /** Each target refuses with the hint that {@code hints} gives it, or is silent for null. */
  void runWithHints(long durationMs, UnaryOperator<Endpoint> hints) {
    int answeredCount = 0;
    while (nowMs < durationMs) {
      runFor(1);
      if (answeredCount < sent.size()) {
        answeredCount = sent.size();
        Endpoint hint = hints.apply(sent.getLast().target());
        if (hint != null) {
          var replicas = Stream.concat(Stream.of(hint), REPLICAS.stream()).distinct().toList();
          var refusal = new Refusal(RefusalReason.NOT_LEADER, 150);
          deliverReply(Reply.refuse(getLastExchange(), refusal, new Route(0, 1, 1, replicas)));
        }
      }
    }
  }

  /** The leader misses the due exchange, and answers the copy that follows its successor's hint. */
  void loseOneDatagram() {
    sent.clear();
    runUntilSentCount(2);
    confirmLeader();
    runUntilSentCount(3);
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    sent.clear();
  }

  void confirmLeader() {
    var notLeader = new Refusal(RefusalReason.NOT_LEADER, 150);
    deliverReply(Reply.refuse(getLastExchange(), notLeader, DIRECTORY.getRoute(0)));
  }

  void runUntilSentCount(int count) {
    long deadlineMs = nowMs + 30_000;
    while (sent.size() < count) {
      assertThat(nowMs).as("time of datagram %d", count).isLessThan(deadlineMs);
      runFor(10);
    }
  }

  void deliverReply(Reply reply) {
    client.onReply(reply, nowMs);
    runFor(0);
  }

  List<Integer> listTargetIndexes() {
    return sent.stream().map(datagram -> REPLICAS.indexOf(datagram.target())).toList();
  }

  Exchange getLastExchange() {
    return sent.getLast().exchange();
  }

  void runFor(long durationMs) {
    long endMs = nowMs + durationMs;
    for (long nextMs = client.poll(nowMs); nextMs <= endMs; nextMs = client.poll(nowMs)) {
      assertThat(nextMs).as("next poll time").isGreaterThan(nowMs);
      nowMs = nextMs;
    }
    nowMs = endMs;
  }
}
