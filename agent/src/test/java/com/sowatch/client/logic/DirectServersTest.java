package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectServersTest {
  private final DirectServers servers = new DirectServers();

  @Test
  void reorderedDescriptorLeadsToTheServerThatHasNotFailed() {
    servers.setServers(createServers(1, 2, 3, 4));
    Source firstServer = failServer();
    failServer();
    failServer();

    servers.setServers(createServers(2, 4, 1, 3));

    assertThat(requireNonNull(servers.selectServer(0)).getSourceId()).isEqualTo(4);
    assertThat(servers.hasBetterServer(firstServer, 0)).isTrue();
    assertThat(servers.hasBetterServer(firstServer, 5_000)).isFalse();
  }

  @Test
  void serversAreTriedInTurnOnceAllHaveFailed() {
    servers.setServers(createServers(1, 2, 3));

    assertThat(IntStream.range(0, 6).mapToObj(_ -> failServer().getSourceId()))
        .containsExactly(1L, 2L, 3L, 1L, 2L, 3L);
  }

  @Test
  void outdatedDescriptorIsRequestedAgainAfterTwoSeconds() {
    assertThat(servers.tryRequestDescriptor(0)).isTrue();
    assertThat(servers.tryRequestDescriptor(1_999)).isFalse();
    assertThat(servers.tryRequestDescriptor(2_000)).isTrue();
  }

  private Source failServer() {
    Source server = requireNonNull(servers.selectServer(0));
    servers.recordFailure(server, FailureKind.UNREACHABLE, 0);
    return server;
  }

  private static List<DirectSource> createServers(int... serverIds) {
    return IntStream.of(serverIds)
        .<DirectSource>mapToObj(
            id -> new DirectSource.Server(new ServerAddress(id, Endpoint.fromIpv4(id, 1))))
        .toList();
  }
}
