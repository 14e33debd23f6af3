package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Each new leader receives an old exchange of a scarce server first. Random delays almost never
 * produce that order, because a delayed datagram is addressed to the former leader.
 */
class DelayedOfferTest {
  private static final int SHARD_COUNT = 2;

  /** The cluster checks the promises on slots and silence throughout. */
  @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
  void delayedOfferAtSuccessorBreaksNoPromise(@ForAll long seed) {
    var cluster = new TestCluster(SHARD_COUNT, seed);
    Random random = cluster.random;
    TestServer server = cluster.addServer(random.nextInt(1, 5));
    List<Title> titles =
        IntStream.range(0, SHARD_COUNT).mapToObj(id -> createTitleInShard(cluster, id)).toList();
    List<TestViewer> viewers = IntStream.range(0, 6).mapToObj(_ -> cluster.addViewer(0)).toList();

    for (int step = 0; step < 150; step++) {
      Title title = titles.get(random.nextInt(SHARD_COUNT));
      if (random.nextInt(3) == 0) {
        TestCluster.TestShard shard = cluster.getShard(title, 0);
        shard.electSuccessor();
        shard.receiveExchange(server, drawRecentExchange(server, title, random));
      }
      TestViewer viewer = viewers.get(random.nextInt(viewers.size()));
      if (random.nextBoolean()) {
        viewer.play(title, random.nextInt(200));
      } else {
        viewer.leave();
      }
      switch (random.nextInt(40)) {
        case 0 -> server.restart();
        case 1 -> server.isCrashed = true;
        case 2, 3 -> {
          server.isCrashed = false;
          server.poll();
        }
        default -> {}
      }
      cluster.runFor(random.nextInt(3_000));
    }

    assertThat(viewers)
        .flatExtracting(viewer -> viewer.startedTransfers)
        .anyMatch(transfer -> !transfer.isDirect());
  }

  private static Title createTitleInShard(TestCluster cluster, int shardId) {
    int titleId = 1;
    while (cluster.directory.findShard(titleId, 0) != shardId) {
      titleId++;
    }
    return ClusterFixture.createTitle(titleId, 4_000);
  }

  private static Exchange drawRecentExchange(TestServer server, Title title, Random random) {
    int shardId = server.cluster.directory.findShard(title.id(), 0);
    List<Exchange> exchanges =
        server.sentExchanges.stream().filter(exchange -> exchange.shardId() == shardId).toList();
    return exchanges.reversed().get(random.nextInt(Math.min(20, exchanges.size())));
  }
}
