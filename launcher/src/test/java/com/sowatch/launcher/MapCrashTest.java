package com.sowatch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Futures;
import com.sowatch.admin.AdminClient;
import com.sowatch.alto.Address;
import com.sowatch.alto.json.JsonInput;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.MapClient.Document;
import com.sowatch.tracker.map.Subscription;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Kills tracker processes during a stream of updates, in a cluster and in the upstream cluster that
 * it follows. Update N renames a PID to pN and sets every cost to N, so a mixed, partial or older
 * map shows in any one response. The property map.crash.rounds makes the run longer, and with
 * map.crash.prefixes=70000 each update is large enough to be relayed.
 */
class MapCrashTest {
  private static final int ROUND_COUNT = Integer.getInteger("map.crash.rounds", 2);
  private static final int UPSTREAM_TRACKER_COUNT = Integer.getInteger("map.crash.upstreams", 1);
  private static final String PREFIXES =
      IntStream.range(0, Integer.getInteger("map.crash.prefixes", 0))
          .mapToObj(index -> "'" + Address.fromIpv4(2 * index) + "/32'")
          .collect(Collectors.joining(","));

  private record Member(LocalCluster cluster, LocalTracker tracker) {}

  private record Observation(long version, int updateNumber) {}

  private final List<Member> members = new ArrayList<>();
  private final Map<Member, Observation> observations = new ConcurrentHashMap<>();
  private final Map<List<Object>, Integer> updateNumbersByVersion = new ConcurrentHashMap<>();
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile int acknowledgedNumber;
  private volatile boolean isPushing = true;

  @Test
  void killsDuringUpdatesGiveNoMixedPartialOrOlderMap(@TempDir Path directory) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (var upstream =
            LocalCluster.start(
                new LocalCluster.Settings(directory.resolve("a"), UPSTREAM_TRACKER_COUNT, 1));
        var follower =
            LocalCluster.start(new LocalCluster.Settings(directory.resolve("b"), 3, 1))) {
      for (LocalCluster cluster : List.of(upstream, follower)) {
        cluster.getTrackers().forEach(tracker -> members.add(new Member(cluster, tracker)));
      }
      var directoryUrl = upstream.getTracker(1).getAdminUrl().resolve("/alto/directory");
      String credential = Files.readString(upstream.getCredentialFile()).strip();
      new MapClient(follower.getAdminClient())
          .setSubscription(null, new Subscription("test", directoryUrl, 1, credential, null));
      Future<?> pusher = executor.submit(() -> pushUpdates(upstream.getAdminClient()));
      tasks.add(pusher);
      members.forEach(member -> tasks.add(executor.submit(() -> observeMaps(member))));
      waitUntil(() -> hasReached(1));

      Random random = new Random(1);
      for (int round = 0; round < ROUND_COUNT; round++) {
        LocalCluster cluster = round % 2 == 0 ? follower : upstream;
        LocalTracker tracker = cluster.getTrackers().get(round / 2 % cluster.getTrackers().size());
        Thread.sleep(random.nextInt(200));
        tracker.kill();
        int killedAtNumber = acknowledgedNumber;
        tracker.start();
        waitUntil(() -> hasReached(killedAtNumber + 3));
        cluster.waitForStatus(status -> status.isReady());
      }
      isPushing = false;
      pusher.get();
      waitUntil(() -> hasReached(acknowledgedNumber));
      System.out.println("map updates acknowledged: " + acknowledgedNumber);
    } finally {
      executor.shutdownNow();
    }
  }

  private boolean hasReached(int updateNumber) {
    return observations.size() == members.size()
        && observations.values().stream().allMatch(last -> last.updateNumber() >= updateNumber);
  }

  private void waitUntil(Callable<Boolean> condition) {
    await()
        .atMost(Duration.ofSeconds(120))
        .pollInterval(Duration.ofMillis(20))
        .failFast(() -> tasks.stream().filter(Future::isDone).forEach(Futures::getUnchecked))
        .untilAsserted(() -> assertThat(condition.call()).as("%s", observations.values()).isTrue());
  }

  private Void pushUpdates(AdminClient client) throws Exception {
    long lastVersion = 0;
    for (int number = 1; isPushing || acknowledgedNumber != number - 1; number++) {
      String network =
          "{'meta':{'vtag':{'resource-id':'n','tag':'N'}},'network-map':{'a':{},'pN':{'ipv4':[%s]}}}"
              .formatted(PREFIXES);
      String costs =
          "{'meta':{'cost-type':{'cost-mode':'numerical','cost-metric':'routingcost'}},"
              + "'cost-map':{'a':{'a':N,'pN':N},'pN':{'a':N,'pN':N}}}";
      try {
        long version =
            new MapClient(client)
                .pushMaps(
                    createDocument(network, number),
                    createDocument(costs, number),
                    null,
                    ChangeOptions.NONE)
                .version();
        assertThat(version).isGreaterThan(lastVersion);
        lastVersion = version;
        acknowledgedNumber = number;
      } catch (HttpError e) {
        assertThat(e.getStatus()).as(e.getMessage()).isIn(409, 503);
        Thread.sleep(50);
      }
      Thread.sleep(10);
    }
    return null;
  }

  private static Document createDocument(String template, int number) {
    String json = template.replace('\'', '"').replace("N", Integer.toString(number));
    return new Document(BodyPublishers.ofString(json), false);
  }

  private Void observeMaps(Member member) throws InterruptedException {
    AdminClient client = member.cluster().getAdminClient();
    while (true) {
      Thread.sleep(20);
      try (InputStream body =
          client.sendRequest(member.tracker().getAdminUrl(), "/alto/cost-map", _ -> {}).body()) {
        checkMap(member, JsonInput.readSmallDocument(body));
      } catch (IOException _) {
        // The tracker is down.
      }
    }
  }

  private void checkMap(Member member, JsonNode document) {
    long version = document.at("/meta/sowatch-version").asLong();
    int number = document.at("/cost-map/a/a").asInt(0);
    String row = "{\"a\":N,\"pN\":N}";
    String expected = version == 0 ? "{}" : "{\"a\":" + row + ",\"pN\":" + row + "}";
    Observation last = observations.put(member, new Observation(version, number));

    assertThat(document.get("cost-map")).hasToString(expected.replace("N", "" + number));
    assertThat(
            updateNumbersByVersion.computeIfAbsent(List.of(member.cluster(), version), _ -> number))
        .isEqualTo(number);
    if (last != null) {
      assertThat(version).isGreaterThanOrEqualTo(last.version());
      assertThat(number).isGreaterThanOrEqualTo(last.updateNumber());
    }
  }
}
