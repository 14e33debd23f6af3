package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a replica that does not lead does with an exchange. */
class HeldExchangesTest {
  private static final Endpoint LOCAL = Endpoint.fromIpv4(1, 1);
  private static final Endpoint LEADER = Endpoint.fromIpv4(2, 1);
  private static final Endpoint SUCCESSOR = Endpoint.fromIpv4(3, 1);

  private record FixedSender(long getPeerId, Role getRole, Endpoint getAddress) implements Sender {}

  private record HttpsSender(long getPeerId, Role getRole, Endpoint getAddress) implements Sender {
    @Override
    public @Nullable Endpoint getOrigin() {
      return null;
    }
  }

  private record Task(long timeMs, Runnable action) {}

  private final class Environment
      implements Scheduler, ClientTransport<ReceivedDatagram>, ShardLog, Authenticator {
    @Override
    public long readMs() {
      return nowMs;
    }

    @Override
    public void scheduleTask(Runnable task, long delayMs) {
      tasks.add(new Task(nowMs + delayMs, task));
    }

    @Override
    public void openDatagram(ReceivedDatagram datagram) {}

    @Override
    public void sendReply(Sender recipient, Reply reply) {
      replies.add(reply);
    }

    @Override
    public void setReading(boolean isReading) {}

    @Override
    public void proposeRecords(byte[] records, Consumer<Boolean> callback) {
      proposalCount++;
      scheduleTask(() -> callback.accept(true), commitDelayMs);
    }

    @Override
    public void stepDown(RuntimeException failure) {
      throw failure;
    }

    @Override
    public long computeCookie(Sender sender) {
      return 0;
    }

    @Override
    public Ticket signTicket(Sender source, Ticket ticket) {
      return ticket;
    }
  }

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeMs));
  private final List<Reply> replies = new ArrayList<>();
  private final Environment environment = new Environment();
  private final ShardRuntime<ReceivedDatagram> runtime;
  private LeaderHint hint = new LeaderHint(LEADER, false, 100);
  private long nowMs;
  private int commitDelayMs = 1;
  private int proposalCount;

  HeldExchangesTest() {
    var context = new NodeContext(10, _ -> hint, 0);
    var directory = new TrackerDirectory(1, List.of(List.of(LEADER, LOCAL, SUCCESSOR)));
    context.routing = new RoutingTable(directory, Map.of());
    runtime =
        new ShardRuntime<>(
            context, environment, environment, 1, RuntimeObserver.NONE, new Random(1));
  }

  @Test
  void followerOfLiveLeaderNamesItAtOnce() {
    hint = new LeaderHint(LEADER, false, 10);

    submitHeartbeat(1, Role.VIEWER);

    assertThat(replies.getFirst().route().replicas()).startsWith(LEADER);
  }

  @Test
  void followerNamesNextLeaderInsteadOfSilentOne() {
    submitHeartbeat(1, Role.VIEWER);
    runFor(500);
    assertThat(replies).isEmpty();

    hint = new LeaderHint(SUCCESSOR, false, 0);
    runFor(10);

    assertThat(replies.getFirst().route().replicas()).startsWith(SUCCESSOR);
  }

  @Test
  void electedReplicaAcknowledgesServersFirstAndThenEveryViewer() {
    for (int peerId = 1; peerId <= 3_000; peerId++) {
      submitHeartbeat(peerId, peerId == 3_000 ? Role.SERVER : Role.VIEWER);
    }
    hint = new LeaderHint(LOCAL, true, 0);
    runFor(300);

    startLeader();
    runFor(50);

    assertThat(replies).hasSize(3_000).allMatch(reply -> reply.acknowledgement() != null);
    assertThat(replies.getFirst().incarnation()).isEqualTo(3_000);
  }

  @Test
  void exchangeIsRefusedBeforeItsReplyWouldBeTooLate() {
    submitHeartbeat(1, Role.VIEWER);

    runFor(HeldExchanges.MAX_HOLD_MS + 10);

    assertThat(replies.getFirst().refusal().reason()).isEqualTo(RefusalReason.NOT_LEADER);
  }

  @Test
  void replicaThatHasLongBeenWithoutLeaderReportsNoQuorum() {
    hint = new LeaderHint(LOCAL, true, 3_000);

    submitHeartbeat(1, Role.VIEWER);

    assertThat(replies.getFirst().refusal().reason()).isEqualTo(RefusalReason.NO_QUORUM);
  }

  @Test
  void drainingLeaderAnswersItsBatchAndHoldsLaterExchanges() {
    ShardLeader leader = startLeader();
    submitHeartbeat(1, Role.VIEWER);
    List<Integer> replyCounts = new ArrayList<>();

    leader.drainBatches(() -> replyCounts.add(replies.size()));
    submitHeartbeat(2, Role.VIEWER);
    runFor(100);

    assertThat(replyCounts).containsExactly(1);
    assertThat(replies).hasSize(1).allMatch(reply -> reply.acknowledgement() != null);
  }

  @Test
  void leaderServesAgainIfNoTransferFollowsTheDrain() {
    startLeader().drainBatches(() -> {});
    submitHeartbeat(1, Role.VIEWER);

    runFor(1_000);

    assertThat(replies).hasSize(1).allMatch(reply -> reply.acknowledgement() != null);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "100, false"})
  void leaderReportsItsDatagramsUnlessMostSendersRetry(int retryingCount, boolean isReported) {
    startLeader();
    for (int step = 0; step < 12_000; step++) {
      int peerId = 1 + step % retryingCount;
      runtime.submitExchange(
          new FixedSender(peerId, Role.VIEWER, Endpoint.fromIpv4(peerId, 0)),
          new Exchange(0, peerId, 1, Purpose.HEARTBEAT, Stamp.NONE, 1, null, null, Usage.NONE, 0)
              .withRetry(true));
      if (step % 200 == 0) {
        submitHeartbeat(1_000 + step, Role.VIEWER);
      }
      runFor(1);
    }

    assertThat(runtime.getDatagramRate() > 0).isEqualTo(isReported);
    assertThat(runtime.getLoad().exchangesPerSecondByShardId().get(0)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"0, false, 0", "1, false, 100", "1, true, 0"})
  void httpsExchangesHideNeitherLostDatagramsNorLostReplies(
      int datagramsPerStep, boolean isRetry, double expectedRate) {
    startLeader();

    for (int peerId = 1; peerId <= 1_200; peerId++) {
      var exchange =
          new Exchange(0, 1, 1, Purpose.HEARTBEAT, Stamp.NONE, 1, null, null, Usage.NONE, 0);
      Endpoint address = Endpoint.fromIpv4(peerId, 0);
      runtime.submitExchange(new HttpsSender(10_000 + peerId, Role.VIEWER, address), exchange);
      for (int i = 0; i < datagramsPerStep; i++) {
        runtime.submitExchange(
            new FixedSender(peerId, Role.VIEWER, address), exchange.withRetry(isRetry));
      }
      runFor(10);
    }

    assertThat(runtime.getDatagramRate()).isCloseTo(expectedRate, within(5.0));
  }

  @ParameterizedTest
  @CsvSource({"900, 12, false", "1200, 6, false", "1200, 12, true"})
  void leaderReportsCommitsThatHaveLongBeenLate(int delayMs, int durationSeconds, boolean isLate) {
    startLeader();
    commitDelayMs = delayMs;
    for (int step = 0; step < 10 * durationSeconds; step++) {
      submitHeartbeat(1 + step, Role.VIEWER);
      runFor(100);
    }

    assertThat(runtime.getLateShardIds().contains(0)).isEqualTo(isLate);
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "4, 50"})
  void moderateLoadLowersTheRateOfProposals(int exchangesPerMs, int expectedCount) {
    startLeader();
    for (int step = 0; step < 3_000 * exchangesPerMs; step++) {
      proposalCount = step == 2_000 * exchangesPerMs ? 0 : proposalCount;
      submitHeartbeat(1 + step, Role.VIEWER);
      runFor(step % exchangesPerMs == 0 ? 1 : 0);
    }

    assertThat(proposalCount).isCloseTo(expectedCount, within(2));
  }

  @Test
  void slightExcessOfPeersWithoutADemandPacesNobody() {
    runtime.node.limitAdmission(100);
    startLeader();
    for (int i = 1; i <= 520; i++) {
      int peerId = i;
      environment.scheduleTask(() -> submitOffers(peerId), 8L * i);
    }

    runFor(120_000);

    assertThat(replies).hasSizeBetween(11_000, 12_200).allMatch(reply -> reply.paceMs() == 0);
  }

  /** Sends heartbeats as the replies say. The first has a demand, which admits the peer. */
  @Test
  void repetitionOfAnExchangeThatWaitsForASlowCommitIsNotDecidedAgain() {
    commitDelayMs = 300;
    startLeader();
    submitHeartbeat(1, Role.VIEWER);
    runFor(1_000);
    replies.clear();

    for (int attempt = 0; attempt < 3; attempt++) {
      submitHeartbeat(2, Role.VIEWER);
      runFor(100);
    }
    runFor(1_000);
    assertThat(replies).hasSize(1);

    submitHeartbeat(2, Role.VIEWER);
    runFor(1_000);
    assertThat(replies).hasSize(2);
  }

  private void submitOffers(int peerId) {
    var offer =
        new Offer(80, 0, 0, 0, nowMs, new HoldingsUpdate(0, 0, true, List.of()), null, 0, 0, 0);
    Demand demand = nowMs == 8L * peerId ? new Demand(7, 0, 0, 1, 0, false, false) : null;
    int firstIndex = replies.size();
    runtime.submitExchange(
        new FixedSender(peerId, Role.VIEWER, Endpoint.fromIpv4(peerId, 0)),
        new Exchange(
            0, peerId, nowMs, Purpose.HEARTBEAT, Stamp.NONE, 1, offer, demand, Usage.NONE, 0));
    environment.scheduleTask(
        () -> {
          for (Reply reply : replies.subList(firstIndex, replies.size())) {
            if (reply.incarnation() == peerId) {
              int dueMs = Math.max(reply.paceMs(), reply.acknowledgement().intervalMs());
              environment.scheduleTask(() -> submitOffers(peerId), dueMs - 20);
            }
          }
        },
        20);
  }

  private ShardLeader startLeader() {
    hint = new LeaderHint(LOCAL, true, 0);
    ShardLeader leader =
        runtime.createLeader(
            0,
            1,
            new ShardTable(),
            List.of(),
            environment,
            environment,
            ShardObserver.NONE,
            new Random(1));
    runtime.startLeadership(leader);
    return leader;
  }

  private void submitHeartbeat(int peerId, Role role) {
    runtime.submitExchange(
        new FixedSender(peerId, role, Endpoint.fromIpv4(peerId, 0)),
        new Exchange(0, peerId, 1, Purpose.HEARTBEAT, Stamp.NONE, 1, null, null, Usage.NONE, 0));
  }

  private void runFor(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!tasks.isEmpty() && tasks.element().timeMs() <= endMs) {
      nowMs = tasks.element().timeMs();
      tasks.remove().action().run();
    }
    nowMs = endMs;
  }
}
