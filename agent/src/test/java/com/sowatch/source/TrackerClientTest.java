package com.sowatch.source;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import org.junit.jupiter.api.Test;

class TrackerClientTest extends TrackerClientFixture {
  @Test
  void firstExchangeHasSequenceOne() {
    runFor(0);

    assertThat(getLastExchange().sequence()).isOne();
  }

  @Test
  void repeatsRefreshAtSuccessorAndLeaderAndThenWaits() {
    registerLink();
    sent.clear();
    request = new TrackerClient.Request(Purpose.REFRESH, REPAIR.demand(), Usage.NONE);
    link.requestExchange(nowMs);

    runFor(INTERVAL_MS);

    assertThat(listTargetIndexes()).containsExactly(0, 1, 0);
    assertThat(getLastExchange())
        .as("the same exchange, with the time of the retransmission")
        .isEqualTo(sent.getFirst().exchange().withClock(800).withRetry(true));
  }

  @Test
  void refreshFollowsOnlyOneHintToLeaderThatItCannotReach() {
    request = new TrackerClient.Request(Purpose.REFRESH, REPAIR.demand(), Usage.NONE);
    Endpoint leader = REPLICAS.getFirst();

    runWithHints(2_500, target -> target.equals(leader) ? null : leader);

    assertThat(listTargetIndexes()).containsExactly(0, 1, 0);
  }

  @Test
  void lossUnderLiveLeaderSparesFollowersTheNextRetransmission() {
    registerLink();
    request = REPAIR;
    link.requestExchange(nowMs);
    loseOneDatagram();

    link.requestExchange(nowMs);
    runFor(499);

    assertThat(sent).hasSize(2).extracting(Datagram::target).containsOnly(REPLICAS.getFirst());
    assertThat(sent)
        .extracting(datagram -> datagram.exchange().isRetry())
        .containsExactly(false, true);
  }

  @Test
  void lostHeartbeatWaitsForMostOfAnInterval() {
    registerLink();
    runFor(INTERVAL_MS);
    sent.clear();

    runFor(INTERVAL_MS * 3 / 4 - 1);
    assertThat(sent).isEmpty();
    runFor(1);
    assertThat(sent).extracting(Datagram::target).containsExactly(REPLICAS.get(1));
  }

  @Test
  void leaderGetsThreeHeartbeatsBeforeStampExpiresEvenIfSuccessorIsDead() {
    registerLink();
    sent.clear();

    runFor(Timing.STAMP_VALIDITY_MS - 500);

    assertThat(sent)
        .filteredOn(datagram -> datagram.target().equals(REPLICAS.getFirst()))
        .hasSize(3);
  }

  @Test
  void silentShardGetsOnlyScheduledDatagramsHoweverOftenListIsNeeded() {
    registerLink();
    sent.clear();
    request = REPAIR;

    while (nowMs < 60_000) {
      link.requestExchange(nowMs);
      runFor(500);
    }

    assertThat(sent.size()).isLessThanOrEqualTo(5 + 60_000 / INTERVAL_MS);
    assertThat(sent.stream().filter(datagram -> datagram.target().equals(REPLICAS.getFirst())))
        .hasSizeGreaterThanOrEqualTo(sent.size() / 2);
  }

  @Test
  void answeredListRequestsAreNeverThrottled() {
    registerLink();
    sent.clear();
    request = REPAIR;

    for (int i = 0; i < 50; i++) {
      link.requestExchange(nowMs);
      runFor(30);
      deliverReply(createAcknowledgement(getLastExchange(), 0));
    }

    assertThat(sent).hasSize(50);
  }

  @Test
  void paceDelaysEverythingButLeaveNotice() {
    registerLink();
    runFor(INTERVAL_MS);
    deliverReply(createAcknowledgement(getLastExchange(), 0).withPace(12_000));
    sent.clear();
    request = REPAIR;
    link.requestSource(nowMs);
    link.advanceHeartbeat(nowMs);

    runFor(11_999);
    assertThat(sent).isEmpty();
    runFor(1);
    assertThat(sent).hasSize(1);

    deliverReply(createAcknowledgement(getLastExchange(), 0).withPace(12_000));
    client.closeLink(link, nowMs);
    runFor(0);
    assertThat(sent).hasSize(2);
  }

  @Test
  void echoAdvancesMoreSlowlyThanAnyLeadersClockUntilHeartbeatIsDue() {
    registerLink();

    runFor(INTERVAL_MS);
    long echoMs = getLastExchange().echo().timeMs();
    assertThat(echoMs).isBetween(INTERVAL_MS * 90L / 100, INTERVAL_MS * 96L / 100);
    runFor(20_000);
    assertThat(getLastExchange().echo().timeMs()).isEqualTo(echoMs);
  }

  @Test
  void reclaimsSlotsOnlyAfterAdvancedEchoAndItsLeasesHaveExpired() {
    registerLink();
    runFor(INTERVAL_MS);
    client.closeLink(link, nowMs);

    runFor(Timing.BUDGET_RECLAIM_MS - 1);

    assertThat(link.hasReservedSlots()).isTrue();
  }

  @Test
  void lowerOfferFreesSlotsOnlyOnceShardHasStoredItsNumber() {
    registerLink();
    Exchange higher = getLastExchange();
    link.setPriority(0);
    runFor(INTERVAL_MS);
    Exchange lower = getLastExchange();
    Reply unstored = createAcknowledgement(higher, 0);

    deliverReply(new Reply(0, 7, lower.sequence(), unstored.acknowledgement(), null, null, null));
    assertThat(link.hasReservedSlots()).isTrue();
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    assertThat(link.hasReservedSlots()).isFalse();
  }

  @Test
  void linkOpenedDuringOutageSendsNothingEarly() {
    registerLink();
    runFor(INTERVAL_MS);
    refuseLastExchange(RefusalReason.NO_QUORUM, 5_000);
    runFor(5_000);
    refuseLastExchange(RefusalReason.NO_QUORUM, 4_000);
    request = REPAIR;

    client.openLink(new Route(1, 1, 2, REPLICAS), nowMs);
    runFor(2_500);

    assertThat(sent).hasSize(1);
  }

  @Test
  void silenceAloneIsNoEvidenceOfOutage() {
    registerLink();

    runFor(300_000);

    assertThat(link.isShardDown(Long.MAX_VALUE)).isFalse();
  }

  @Test
  void reportsOfNoQuorumAreEvidenceOfOutage() {
    registerLink();

    assertThat(link.isShardDown(Long.MAX_VALUE)).isFalse();

    for (int i = 0; i < 2; i++) {
      runFor(i == 0 ? INTERVAL_MS : 5_000);
      refuseLastExchange(RefusalReason.NO_QUORUM, 5_000);
    }

    assertThat(link.isShardDown(Long.MAX_VALUE)).isTrue();
  }

  @Test
  void copiesOfOneReportOfNoQuorumCountOnce() {
    registerLink();
    runFor(INTERVAL_MS);
    Reply refusal =
        Reply.refuse(getLastExchange(), new Refusal(RefusalReason.NO_QUORUM, 4_000), null);

    deliverReply(refusal);
    deliverReply(refusal);
    deliverReply(refusal);

    assertThat(link.isShardDown(Long.MAX_VALUE)).isFalse();
  }

  @Test
  void serverAsksTheSuccessorAlthoughItsTimeoutExceedsItsInterval() {
    intervalMs = 1_000;
    client.actAsServer();
    TrackerLink serverLink = client.openLink(new Route(1, 1, 2, REPLICAS), nowMs);
    client.closeLink(link, nowMs);
    for (int count = 0; count < 20; count++) {
      runFor(1_000 - 1);
      Exchange exchange = getLastExchange();
      Acknowledgement acknowledgement = createAcknowledgement(exchange, 0, true).acknowledgement();
      deliverReply(
          new Reply(
              1, exchange.incarnation(), exchange.sequence(), acknowledgement, null, null, null));
    }
    assertThat(serverLink.getLeader()).isEqualTo(REPLICAS.getFirst());
    sent.clear();

    runFor(4_000);

    assertThat(listTargetIndexes()).contains(1);
  }

  @Test
  void searchForLeaderContinuesAcrossSupersededExchanges() {
    for (int i = 0; i < 4; i++) {
      runFor(400);
      link.requestExchange(nowMs);
    }

    assertThat(sent).anyMatch(datagram -> !datagram.target().equals(REPLICAS.getFirst()));
  }

  @Test
  void supersededExchangesAloneDoNotAbandonLeader() {
    for (int i = 0; i < 4; i++) {
      runFor(10);
      link.requestExchange(nowMs);
    }

    assertThat(sent).extracting(Datagram::target).containsOnly(REPLICAS.getFirst());
  }

  @Test
  void followsLeaderHintAtOnce() {
    runFor(0);
    Route hint = new Route(0, 1, 1, REPLICAS.reversed());

    deliverReply(Reply.refuse(getLastExchange(), new Refusal(RefusalReason.NOT_LEADER, 150), hint));

    assertThat(sent.getLast().target()).isEqualTo(REPLICAS.getLast());
  }

  @Test
  void redirectedHeartbeatGoesToNewLeaderAtOnce() {
    registerLink();
    runFor(INTERVAL_MS);
    Exchange heartbeat = getLastExchange();
    sent.clear();
    Route hint = new Route(0, 1, 1, REPLICAS.reversed());

    deliverReply(Reply.refuse(heartbeat, new Refusal(RefusalReason.NOT_LEADER, 150), hint));

    assertThat(sent).extracting(Datagram::target).containsExactly(REPLICAS.getLast());
  }

  @Test
  void backsOffWhileReplicasKnowNoLeader() {
    request = REPAIR;
    runWithHints(4_000, target -> target);

    assertThat(sent).hasSizeBetween(5, 10);
  }

  @Test
  void backsOffWhileReplicasNameSilentLeader() {
    request = REPAIR;
    Endpoint leader = REPLICAS.getFirst();

    runWithHints(4_000, target -> target.equals(leader) ? null : leader);

    assertThat(listTargetIndexes()).containsExactly(0, 1, 0, 0);
  }

  @Test
  void doesNotReturnToSilentReplicaDuringElection() {
    request = REPAIR;
    Endpoint dead = REPLICAS.getFirst();

    runWithHints(3_900, target -> target.equals(dead) ? null : target);

    assertThat(sent.subList(2, sent.size())).extracting(Datagram::target).doesNotContain(dead);
  }

  @Test
  void timeoutAdaptsToLongRoundTrip() {
    for (int i = 0; i < 8; i++) {
      sent.clear();
      link.requestExchange(nowMs);
      runFor(700);
      deliverReply(createAcknowledgement(getLastExchange(), 0));
    }

    assertThat(sent).hasSize(1);
  }

  @Test
  void backsOffWhileShardIsUnreachable() {
    runFor(10_000);
    sent.clear();

    runFor(60_000);

    assertThat(link.schedule.isUnreachable(nowMs)).isTrue();
    assertThat(sent).hasSizeBetween(10, 20);
  }

  @Test
  void ignoresSupersededDuplicateAndLateReplies() {
    runFor(0);
    Reply superseded = createAcknowledgement(getLastExchange(), 0);
    link.requestExchange(nowMs);
    runFor(0);
    Reply current = createAcknowledgement(getLastExchange(), 0);
    deliverReply(superseded);
    assertThat(acceptedReplyCount).isZero();

    deliverReply(current);
    deliverReply(current);
    runFor(INTERVAL_MS);
    nowMs += Timing.REPLY_TIMEOUT_MS;
    deliverReply(createAcknowledgement(getLastExchange(), 0));

    assertThat(acceptedReplyCount).isEqualTo(1);
  }

  @Test
  void echoesFirstStampAtOnceWithBudget() {
    link.putHolding(1, RangeSet.of(0, 5));
    runFor(0);
    assertThat(requireNonNull(getLastExchange().offer()).budget()).isZero();

    deliverReply(createAcknowledgement(getLastExchange(), 0));

    assertThat(getLastExchange().echo().term()).isEqualTo(1);
    assertThat(requireNonNull(getLastExchange().offer()).budget()).isEqualTo(2);
  }

  @Test
  void refusedHeartbeatIsNotRetriedEarly() {
    registerLink();
    runFor(INTERVAL_MS);
    refuseLastExchange(RefusalReason.OVERLOADED, 1_000);
    link.requestExchange(nowMs);

    runFor(999);
    assertThat(sent).isEmpty();
    runFor(1);
    assertThat(sent).hasSize(1);
  }

  @Test
  void refusedListRequestAddsNoExchangeBeforeHeartbeatIsDue() {
    registerLink();
    request = REPAIR;
    link.requestExchange(nowMs);
    runFor(0);

    refuseLastExchange(RefusalReason.OVERLOADED, 10_000);

    runFor(INTERVAL_MS - 1);
    assertThat(sent).isEmpty();
    runFor(1);
    assertThat(sent).hasSize(1);
  }

  @Test
  void linkWhoseJoinWasRefusedClosesWithoutExchange() {
    request = REPAIR;
    runFor(0);
    refuseLastExchange(RefusalReason.OVERLOADED, 1_000);

    client.closeLink(link, nowMs);
    runFor(0);

    assertThat(sent).isEmpty();
    assertThat(client.getLinks()).isEmpty();
  }

  @Test
  void closingLinkRemainsUntilItsLeasesEnd() {
    registerLink();
    client.closeLink(link, nowMs);
    runFor(0);
    deliverReply(createAcknowledgement(getLastExchange(), 1));
    assertThat(client.getLinks()).hasSize(1);

    runFor(INTERVAL_MS);
    deliverReply(createAcknowledgement(getLastExchange(), 0));

    assertThat(client.getLinks()).isEmpty();
  }

  @Test
  void closingLinkToDeadShardEndsWhenItsBudgetExpires() {
    registerLink();
    client.closeLink(link, nowMs);

    runFor(Timing.BUDGET_RECLAIM_MS - 1);
    assertThat(client.getLinks()).hasSize(1);
    runFor(INTERVAL_MS + 7_500); // The advance of the echo, and the longest spacing.
    assertThat(client.getLinks()).isEmpty();
  }

  @Test
  void rejectsSlotsWithoutUploadPort() {
    TrackerClient portless = createClient(0, 0);

    assertThatIllegalArgumentException().isThrownBy(() -> portless.setSlotCount(1, 0));

    assertThat(portless.getSlotCount()).isZero();
  }
}
