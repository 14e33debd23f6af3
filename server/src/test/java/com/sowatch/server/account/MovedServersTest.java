package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class MovedServersTest {
  @ParameterizedTest
  @CsvSource({"false, true, 2", "true, true, 1", "false, false, 1"})
  void reportCountsOnlyIfTheServerAnswersThereAlone(
      boolean isOldAnswering, boolean isNewAnswering, int expectedPort) throws Exception {
    var entry = new CatalogueEntry("film", new Title(1, 5, 5, 1_000), "0".repeat(64));
    List<ServerAddress> servers = List.of(new ServerAddress(7, Endpoint.parse("127.0.0.1:1")));
    var checkThread = new CompletableFuture<Thread>();
    var moves =
        new MovedServers(
            (server, _) -> {
              checkThread.complete(Thread.currentThread());
              return server.endpoint().port() == 1 ? isOldAnswering : isNewAnswering;
            },
            () -> 0);
    moves.recordReports(Map.of(7L, Endpoint.parse("127.0.0.1:2")));

    moves.updateAddresses(servers, entry);
    checkThread.get().join();

    assertThat(moves.updateAddresses(servers, entry).getFirst().endpoint().port())
        .isEqualTo(expectedPort);
  }

  @Test
  void reportStartsNoCheckOfTheOtherFamilysAddress() {
    var entry = new CatalogueEntry("film", new Title(1, 5, 5, 1_000), "0".repeat(64));
    List<ServerAddress> servers = List.of(new ServerAddress(7, Endpoint.parse("[::1]:1")));
    var moves =
        new MovedServers(
            (_, _) -> true,
            () -> {
              throw new AssertionError("only a check reads the clock");
            });
    moves.recordReports(Map.of(7L, Endpoint.parse("127.0.0.1:1")));

    assertThat(moves.updateAddresses(servers, entry)).isEqualTo(servers);
  }
}
