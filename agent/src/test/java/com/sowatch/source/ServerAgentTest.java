package com.sowatch.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ServerAgentTest {
  private static final List<Endpoint> REPLICAS = List.of(Endpoint.fromIpv4(1, 1));
  private static final int SLOT_COUNT = 10;

  private final List<Exchange> unanswered = new ArrayList<>();
  private final Map<Integer, Offer> latestOffers = new HashMap<>();
  private final Map<Integer, RangeSet> storedHoldings = new HashMap<>();
  private ServerAgent agent = createAgent(2, 1);
  private int shardCount = 2;
  private long routingVersion = 2;
  private int firstShardWeight = 2;
  private final Random lossRandom = new Random(1);
  private final Map<Integer, Long> answeredMsByShardId = new HashMap<>();
  private double lossShare;
  private long longestSilenceMs;
  private int sentCount;
  private long nowMs;

  @Test
  void registersWithShardThatItsDirectoryLacks() {
    shardCount = 3;

    answerExchanges(50);

    assertThat(agent.isRegistered()).isTrue();
    assertThat(latestOffers).containsOnlyKeys(0, 1, 2);
    assertThat(latestOffers.values().stream().mapToInt(Offer::budget).sum()).isEqualTo(SLOT_COUNT);
  }

  @Test
  void registersWithManyShardsInTurn() {
    shardCount = 60;
    agent = createAgent(shardCount, 1);
    agent.setTitles(BitSet.valueOf(new long[] {1}), nowMs);

    answerExchanges(1);
    assertThat(latestOffers).hasSize(ServerAgent.MAX_IMMEDIATE_SHARD_COUNT);
    answerExchanges(40);
    assertThat(latestOffers).hasSizeBetween(22, 32);
    assertThat(agent.isRegistered()).isFalse();
    answerExchanges(180);
    assertThat(agent.isRegistered()).isTrue();
    assertThat(latestOffers.values().stream().mapToInt(Offer::budget).sum()).isEqualTo(SLOT_COUNT);
  }

  @Test
  void serversThatStartTogetherBeginWithDifferentShards() {
    for (int seed = 0; seed < 600; seed++) {
      createAgent(60, seed).poll(0);
    }

    assertThat(unanswered.stream().collect(groupingBy(Exchange::shardId, counting())).values())
        .hasSize(60)
        .allMatch(count -> count < 200);
  }

  @Test
  void stopsBeforeItHasRegisteredWithEveryShard() {
    shardCount = 60;
    agent = createAgent(shardCount, 1);
    answerExchanges(1);

    agent.stop(nowMs);
    answerExchanges(30);

    assertThat(agent.isStopped()).isTrue();
  }

  @Test
  void registersWithShardThatOnlyAStaleLeaderHasLogged() {
    shardCount = 3;
    routingVersion = 0;

    answerExchanges(50);

    assertThat(latestOffers).containsOnlyKeys(0, 1, 2);
  }

  @Test
  void idleShardKeepsOneSlotBesideBusyShard() {
    firstShardWeight = 1_000;

    answerExchanges(50);

    assertThat(latestOffers.values()).extracting(Offer::budget).containsExactly(SLOT_COUNT - 1, 1);
  }

  @Test
  void registersMostFragmentedTitleSetAndItsRemoval() {
    BitSet titleIds = new BitSet();
    IntStream.range(0, 5 * Limits.TITLES_PER_SCOPE).forEach(index -> titleIds.set(2 * index));
    agent.setTitles(titleIds, nowMs);
    answerExchanges(15);
    assertThat(storedHoldings.values())
        .hasSize(10)
        .allMatch(items -> items.getRangeCount() == Limits.TITLES_PER_SCOPE / 2);

    agent.setTitles(new BitSet(), nowMs);
    answerExchanges(1);

    assertThat(storedHoldings.values()).containsOnly(RangeSet.EMPTY);
  }

  @Test
  void reportsAddedTitleAfterARandomDelay() {
    agent.setTitles(BitSet.valueOf(new long[] {0b01}), nowMs);
    answerExchanges(3);

    agent.setTitles(BitSet.valueOf(new long[] {0b11}), nowMs);
    answerExchanges(1);
    assertThat(storedHoldings).containsEntry(0, RangeSet.of(0, 1));
    answerExchanges(ServerAgent.ADDITION_SPREAD_MS / 100);

    assertThat(storedHoldings).containsEntry(0, RangeSet.of(0, 2));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void staysRegisteredWhileTwoThirdsOfDatagramsAreLost(int seed) {
    lossRandom.setSeed(seed);
    answerExchanges(50);
    lossShare = 2 / 3.0;

    answerExchanges(6_000);

    assertThat(longestSilenceMs).isLessThan(Timing.STAMP_VALIDITY_MS);
  }

  @Test
  void outageAddsFewDatagrams() {
    answerExchanges(50);
    lossShare = 1;
    sentCount = 0;

    answerExchanges(600);

    assertThat(sentCount).isLessThan(2 * 60);
  }

  @Test
  void firstAnswerAfterOutageRegistersWithEveryShard() {
    answerExchanges(50);
    lossShare = 1;
    answerExchanges(600);
    lossShare = 0;
    answeredMsByShardId.clear();

    while (answeredMsByShardId.isEmpty()) {
      answerExchanges(1);
    }
    answerExchanges(1);

    assertThat(answeredMsByShardId).containsOnlyKeys(0, 1);
  }

  static IntStream streamSeeds() {
    return IntStream.rangeClosed(1, 50);
  }

  /** Each round takes 100 ms. Only the second shard's holdings are recorded. */
  private ServerAgent createAgent(int directoryShardCount, int seed) {
    return new ServerAgent(
        7,
        8_000,
        SLOT_COUNT,
        new TrackerDirectory(1, Collections.nCopies(directoryShardCount, REPLICAS)),
        (_, exchange) -> unanswered.add(exchange),
        new Random(seed),
        0);
  }

  private void answerExchanges(int roundCount) {
    for (int round = 0; round < roundCount; round++, nowMs += 100) {
      agent.poll(nowMs);
      while (!unanswered.isEmpty()) {
        Exchange exchange = unanswered.removeFirst();
        int shardId = exchange.shardId();
        sentCount++;
        long silenceMs = nowMs - answeredMsByShardId.getOrDefault(shardId, 0L);
        longestSilenceMs = Math.max(longestSilenceMs, silenceMs);
        if (lossRandom.nextDouble() < lossShare) {
          continue;
        }
        answeredMsByShardId.put(shardId, nowMs);
        Offer offer = requireNonNull(exchange.offer());
        latestOffers.put(shardId, offer);
        if (shardId == 1) {
          offer
              .update()
              .holdings()
              .forEach(holding -> storedHoldings.put(holding.scope(), holding.items()));
        }
        var acknowledgement =
            new Acknowledgement(
                new Stamp(1, nowMs, 0),
                exchange.echo().term() == 1,
                1_000,
                offer.update().sequence(),
                0,
                shardId == 0 ? firstShardWeight : 2,
                List.of(),
                List.of(),
                0);
        agent.onReply(
            new Reply(
                shardId,
                exchange.incarnation(),
                exchange.sequence(),
                acknowledgement,
                null,
                null,
                new Route(shardId, routingVersion, shardCount, REPLICAS)),
            nowMs);
      }
    }
  }
}
