package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServerLoadProbeTest {
  private static final List<ServerAddress> SERVERS =
      IntStream.rangeClosed(1, 512)
          .mapToObj(id ->
              new ServerAddress(
                  id, Endpoint.fromAddress(InetAddress.getLoopbackAddress(), id), null))
          .toList();
  private static final CatalogueEntry ENTRY =
      new CatalogueEntry("film", new Title(1, 5, 5, 1_000), "0".repeat(64));

  private final AtomicLong clockMs = new AtomicLong();
  private final Map<ServerAddress, Integer> requestCounts = new ConcurrentHashMap<>();
  private volatile LongUnaryOperator loadPercentById = _ -> 100;
  private final ServerLoadProbe probe =
      new ServerLoadProbe(
          (server, _) -> {
            long loadPercent = loadPercentById.applyAsLong(server.serverId());
            requestCounts.merge(server, 1, Integer::sum);
            return loadPercent;
          },
          clockMs::get);

  @Test
  void lastServerMovesToTheFrontWithinOneIntervalOfItsOverloadsEnd() {
    await()
        .until(() -> {
          probe.sortServers(SERVERS, ENTRY);
          return requestCounts.size() == SERVERS.size();
        });
    assertThat(requestCounts.values()).containsOnly(1);

    loadPercentById = id -> id == SERVERS.size() ? 50 : 100;
    clockMs.addAndGet(ServerLoadProbe.INTERVAL_MS);

    await()
        .untilAsserted(() ->
            assertThat(probe.sortServers(SERVERS, ENTRY))
                .startsWith(SERVERS.getLast(), SERVERS.getFirst())
                .doesNotHaveDuplicates()
                .hasSameSizeAs(SERVERS));
  }

  @Test
  void descriptorsOfAllLocationsShareAQuarterOfAnIdleFleet() {
    loadPercentById = _ -> 0;

    for (int index = 0; index < SERVERS.size() - ServerLoadProbe.GROUP_SIZE; index++) {
      probe.sortServers(SERVERS.subList(index, SERVERS.size()), ENTRY);
    }

    await().during(Duration.ofMillis(200)).until(() -> requestCounts.size() <= SERVERS.size() / 4);
  }

  @Test
  void freeServersKeepTheirOrderAndOnlyEightAreProbed() {
    loadPercentById = _ -> 0;

    probe.sortServers(SERVERS, ENTRY);
    await().until(() -> requestCounts.size() >= 8);

    assertThat(probe.sortServers(SERVERS, ENTRY)).isEqualTo(SERVERS);
    List<ServerAddress> reordered = SERVERS.subList(0, ServerLoadProbe.GROUP_SIZE).reversed();
    probe.sortServers(
        Stream.concat(reordered.stream(), SERVERS.stream().skip(reordered.size())).toList(), ENTRY);
    assertThat(requestCounts).hasSize(8);
  }
}
