package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Ticket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignalExchangeTest implements SignalExchange.Environment, PathEnvironment {
  private static final long PEER_ID = 1;
  private static final long OTHER_VIEWER_ID = 2;
  private static final Endpoint SOURCE = Endpoint.parse("198.51.100.7:40000");

  private final SignalExchange exchange = new SignalExchange(this, PEER_ID);
  private final PathTable paths = new PathTable(this);
  private final List<Signal> sentSignals = new ArrayList<>();
  private final List<Signal> acceptedOffers = new ArrayList<>();
  private final List<Signal> appliedAnswers = new ArrayList<>();

  @Test
  void viewerRepeatsItsOfferUntilItHasTheAnswer() {
    retainConnector(77);
    exchange.poll(exchange.poll(0));
    assertThat(sentSignals).containsExactly(createSignal(77, PEER_ID, 0), sentSignals.getFirst());

    exchange.onSignal(createSignal(78, PEER_ID, 1), 0, 200);
    exchange.onSignal(createSignal(77, PEER_ID, 2), 0, 200);
    exchange.onSignal(createSignal(77, PEER_ID, 3), 0, 200);

    assertThat(appliedAnswers).containsExactly(createSignal(77, PEER_ID, 2));
    assertThat(exchange.poll(200)).isEqualTo(Long.MAX_VALUE);
    assertThat(acceptedOffers).isEmpty();
  }

  @Test
  void offerFollowsTheLatestLeaseOnItsSource() {
    retainConnector(77);
    long nextMs = exchange.poll(0);
    retainConnector(78);

    exchange.poll(nextMs);

    assertThat(sentSignals).extracting(Signal::leaseId).containsExactly(77L, 78L);
  }

  @Test
  void unansweredPathFailsAsNoPath() {
    PeerConnector connector = retainConnector(77);

    paths.poll(paths.poll(0));

    assertThat(connector.hasFailed()).isTrue();
    assertThat(connector.getFailure()).isEqualTo(FailureKind.NO_PATH);
    assertThat(exchange.poll(10_000)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void sourceAnswersEachRepetitionWithOneConnection() {
    Signal offer = createSignal(77, OTHER_VIEWER_ID, 0);
    exchange.onSignal(offer, 1, 0);
    exchange.onSignal(offer, 1, 150);
    assertThat(sentSignals).isEmpty();

    exchange.sendAnswer(offer, createSignal(0, 0, 1));
    exchange.onSignal(offer, 1, 400);

    Signal answer = createSignal(77, OTHER_VIEWER_ID, 1);
    assertThat(acceptedOffers).containsExactly(offer);
    assertThat(sentSignals).containsExactly(answer, answer);
  }

  @Test
  void sourceAcceptsEightOffersForEachSlotInFiveSeconds() {
    exchange.onSignal(createSignal(77, OTHER_VIEWER_ID, 100), 0, 0);
    assertThat(acceptedOffers).isEmpty();

    for (int index = 0; index < 50; index++) {
      exchange.onSignal(createSignal(77, OTHER_VIEWER_ID, index), 2, index);
    }
    assertThat(acceptedOffers).hasSize(16);

    exchange.onSignal(createSignal(77, OTHER_VIEWER_ID, 50), 2, 5_000);
    assertThat(acceptedOffers).hasSize(17);
  }

  @Override
  public void sendSignal(Signal signal) {
    sentSignals.add(signal);
  }

  @Override
  public void acceptOffer(Signal offer) {
    acceptedOffers.add(offer);
  }

  @Override
  public void applyAnswer(Path path, Signal answer) {
    appliedAnswers.add(answer);
  }

  @Override
  public boolean usesWebRtc() {
    return true;
  }

  @Override
  public boolean openPath(Path path) {
    exchange.sendOffer(path, createSignal(0, 0, 0), 0);
    return false;
  }

  @Override
  public void closePath(Path path) {
    exchange.cancelOffer(path);
  }

  private PeerConnector retainConnector(long leaseId) {
    var ticket = new Ticket(leaseId, PEER_ID, 7, 9, 30_000, 0, 0);
    return paths.retainConnector(
        new Assignment(5, false, SOURCE, 10, ticket, PathKind.RENDEZVOUS, null, null), 0);
  }

  private static Signal createSignal(long leaseId, long viewerId, int connectionIndex) {
    return new Signal(
        leaseId,
        viewerId,
        SOURCE,
        null,
        new KeyFingerprint(1, 2, 3, 4),
        "user",
        "%022d".formatted(connectionIndex));
  }
}
