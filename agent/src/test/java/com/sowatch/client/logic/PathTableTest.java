package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Ticket;
import com.sowatch.testing.ExpectedFailure;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PathTableTest {
  private static final long LEASE_ID = 77;
  private static final Endpoint SOURCE = Endpoint.parse("198.51.100.7:40000");
  private static final Endpoint LOCAL = Endpoint.parse("192.168.1.5:7000");

  private final RecordingPathEnvironment environment = new RecordingPathEnvironment();
  private final PathTable table = new PathTable(environment);

  @Test
  void dialsOnlyAfterTheSourcesPunchAndAtItsPort() {
    PeerConnector connector = retainConnector(PathKind.RENDEZVOUS, null);
    table.poll(200);
    assertThat(environment.punches)
        .containsExactly(new RecordingPathEnvironment.SentPunch(SOURCE, LEASE_ID, true));
    assertThat(environment.dialedPaths).isEmpty();

    table.onPunch(LEASE_ID, SOURCE.withPort(5), 200);
    table.onPathOpened(environment.dialedPaths.get(0));

    assertThat(connector.getOpenPath().getEndpoint()).isEqualTo(SOURCE.withPort(5));
    assertThat(table.poll(200)).isEqualTo(Long.MAX_VALUE);
    assertThat(table.needsRendezvous()).isFalse();
  }

  @Test
  void forgedPunchesCannotAimHandshakesElsewhere() {
    retainConnector(PathKind.RENDEZVOUS, null);

    table.onPunch(LEASE_ID, Endpoint.parse("203.0.113.9:40000"), 10);
    table.onPunch(LEASE_ID + 1, SOURCE, 10);
    assertThat(environment.dialedPaths).isEmpty();
    for (int port = 1; port < 100; port++) {
      table.onPunch(LEASE_ID, SOURCE.withPort(port), 20);
    }

    assertThat(environment.dialedPaths).hasSize(1);
  }

  @Test
  void withoutAPunchItAsksForANoticeThenDialsThenFails() {
    PeerConnector connector = retainConnector(PathKind.RENDEZVOUS, null);

    long dialMs = table.poll(table.poll(0));
    assertThat(table.takeReminder()).isTrue();
    assertThat(environment.dialedPaths).isEmpty();
    long failureMs = table.poll(dialMs);
    assertThat(listDialedEndpoints()).containsExactly(SOURCE);
    table.poll(failureMs);

    assertThat(failureMs).isLessThan(1_500);
    assertThat(connector.hasFailed()).isTrue();
    assertThat(connector.getFailure()).isEqualTo(FailureKind.NO_PATH);
    assertThat(table.takeReminder()).isFalse();
    assertThat(environment.closedPaths).isEqualTo(environment.dialedPaths);
  }

  @Test
  void withoutANoticeItNeverDialsAndAccusesNoPair() {
    PeerConnector connector = retainConnector(PathKind.RENDEZVOUS, null);
    table.setNoticesWithheld(true, 0);

    table.poll(table.poll(table.poll(0)));

    assertThat(connector.hasFailed()).isTrue();
    assertThat(connector.getFailure()).isEqualTo(FailureKind.SUSPECTED);
    assertThat(environment.dialedPaths).isEmpty();
  }

  @Test
  void neighbourBehindACarriersNatIsReachedPubliclyAfterTheLocalQueries() {
    retainConnector(PathKind.RENDEZVOUS, LOCAL);
    table.onPunch(LEASE_ID, SOURCE, 100);
    assertThat(listDialedEndpoints()).isEmpty();

    table.poll(500);

    assertThat(listDialedEndpoints()).containsExactly(SOURCE);
  }

  @Test
  void localEndpointThatAnswersARepeatedQueryIsDialedFirst() {
    retainConnector(PathKind.RENDEZVOUS, LOCAL);
    table.onPunch(LEASE_ID, SOURCE, 100);
    table.poll(table.poll(100));

    table.onPunch(environment.queryNonces.get(1), LOCAL, 200);
    assertThat(listDialedEndpoints()).containsExactly(LOCAL);
    table.poll(table.poll(200));

    assertThat(listDialedEndpoints()).containsExactly(LOCAL, SOURCE);
  }

  @Test
  void localEndpointThatNoPeerHasProvedGetsNoHandshake() {
    retainConnector(PathKind.RENDEZVOUS, LOCAL);

    table.onPunch(LEASE_ID, LOCAL, 10);
    environment.queryNonces.forEach(nonce -> table.onPunch(nonce, LOCAL.withPort(5), 20));
    for (long nowMs = 20; nowMs < Long.MAX_VALUE; ) {
      nowMs = table.poll(nowMs);
    }

    assertThat(listDialedEndpoints()).containsExactly(SOURCE);
  }

  @Test
  @ExpectedFailure("local-subnets")
  void peerThatNoMulticastReachesIsDialedLocally() {
    retainConnector(PathKind.RENDEZVOUS, LOCAL);

    for (long nowMs = 0; nowMs < Long.MAX_VALUE; ) {
      nowMs = table.poll(nowMs);
    }

    assertThat(listDialedEndpoints()).contains(LOCAL);
  }

  @Test
  void leasesOnOnePeerShareAPathUntilTheLastEnds() {
    PeerConnector connector = retainConnector(PathKind.DIRECT, null);
    assertThat(retainConnector(PathKind.DIRECT, null)).isSameAs(connector);
    table.onPathOpened(environment.dialedPaths.get(0));

    table.releaseConnector(connector);
    assertThat(environment.closedPaths).isEmpty();
    table.releaseConnector(connector);

    assertThat(environment.closedPaths).hasSize(1).isEqualTo(environment.dialedPaths);
  }

  private List<Endpoint> listDialedEndpoints() {
    return environment.dialedPaths.stream().map(Path::getEndpoint).toList();
  }

  private PeerConnector retainConnector(PathKind kind, @Nullable Endpoint local) {
    var ticket = new Ticket(LEASE_ID, 1, 7, 3, 30_000, 0, 0);
    return table.retainConnector(
        new Assignment(2, false, SOURCE, 100, ticket, kind, local, null), 0);
  }
}
