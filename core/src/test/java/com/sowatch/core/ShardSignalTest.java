package com.sowatch.core;

import static com.sowatch.core.ScriptedClient.getSourceIds;
import static com.sowatch.protocol.Reachability.OPEN;
import static com.sowatch.protocol.Reachability.WEBRTC;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShardSignalTest {
  private static final Endpoint CLAIMED_ENDPOINT = Endpoint.parse("203.0.113.9:53");
  private static final Signal.LocalCandidate LOCAL = new Signal.LocalCandidate(1, 2, 50_000);

  private final ShardFixture fixture = new ShardFixture();
  private final ScriptedClient server = fixture.addServer(4, 100);
  private final ScriptedClient viewer = register(fixture.addViewer(0), WEBRTC);

  @Test
  void signalReachesTheOtherEndWithItsSendersAddress() {
    ScriptedClient peer = addPeer(WEBRTC);
    Signal signal = createSignal(requestLease());

    assertThat(routeSignal(viewer, signal)).isEqualTo(createExpected(viewer, peer, signal, false));
    assertThat(routeSignal(peer, signal)).isEqualTo(createExpected(peer, viewer, signal, false));
  }

  @Test
  void localCandidatePassesBetweenEndsWithOneAddress() {
    ScriptedClient peer = addPeer(WEBRTC);
    viewer.shareAddress(peer);
    register(viewer, WEBRTC);
    Signal signal = createSignal(requestLease());

    assertThat(routeSignal(viewer, signal)).isEqualTo(createExpected(viewer, peer, signal, true));
  }

  @Test
  void onlyTheEndsOfACurrentLeaseMaySignal() {
    ScriptedClient peer = addPeer(WEBRTC);
    ScriptedClient other = register(fixture.addViewer(0), WEBRTC);
    long leaseId = requestLease();

    assertThat(routeSignal(other, createSignal(leaseId))).isNull();
    assertThat(routeSignal(viewer, createSignal(leaseId + 1))).isNull();

    viewer.leases = List.of();
    viewer.sendHeartbeat();
    assertThat(routeSignal(peer, createSignal(leaseId))).isNull();
  }

  @Test
  void serverGetsNoSignal() {
    assertThat(routeSignal(viewer, createSignal(requestLease()))).isNull();
  }

  @Test
  void signalsOfOneSenderAreRateLimited() {
    addPeer(WEBRTC);
    Signal signal = createSignal(requestLease());

    assertThat(countRouted(signal)).isEqualTo(32);
    fixture.nowMs += 1_000;
    assertThat(countRouted(signal)).isEqualTo(8);
  }

  @ParameterizedTest
  @EnumSource(Traversal.class)
  void browserNeverGetsANativePeer(Traversal traversal) {
    fixture.shard.setPolicy(ShardPolicy.DEFAULT.withTraversal(traversal));
    ScriptedClient peer = addPeer(OPEN);
    peer.capabilities = viewer.capabilities = Capabilities.RELAYED_PATHS;
    peer.localEndpoint = viewer.localEndpoint = Endpoint.parse("192.168.1.5:7000");
    viewer.shareAddress(peer);
    ScriptedClient relay = addPeer(OPEN);
    relay.relaySlotCount = 4;
    List.of(peer, relay, viewer).forEach(ScriptedClient::sendHeartbeat);

    assertThat(getSourceIds(viewer.requestList(Purpose.JOIN, 0))).containsExactly(server.peerId);
  }

  @Test
  void browserOverHttpsGetsOnlyServers() {
    addPeer(WEBRTC);
    addPeer(OPEN);
    viewer.turnToHttps();

    assertThat(getSourceIds(viewer.requestList(Purpose.JOIN, 0))).containsExactly(server.peerId);
  }

  @Test
  void browserThatFailsWithEveryoneGetsServers() {
    IntStream.range(0, 6).forEach(_ -> addPeer(WEBRTC));
    addPeer(OPEN);
    Reply reply = viewer.requestList(Purpose.JOIN, 0);
    for (int i = 0; i < 4; i++) {
      reply = viewer.reportFailure(getSourceIds(reply).getFirst(), FailureKind.NO_PATH, 0);
    }

    assertThat(getSourceIds(reply)).containsExactly(server.peerId);
  }

  private long countRouted(Signal signal) {
    return IntStream.range(0, 100).filter(_ -> routeSignal(viewer, signal) != null).count();
  }

  private static Batch.AddressedNotice createExpected(
      ScriptedClient sender, ScriptedClient recipient, Signal signal, boolean hasLocal) {
    Endpoint endpoint = sender.sender.getOrigin().withPort(CLAIMED_ENDPOINT.port());
    return new Batch.AddressedNotice(
        recipient.sender, signal.withCandidates(endpoint, hasLocal ? LOCAL : null));
  }

  private Batch.AddressedNotice routeSignal(ScriptedClient sender, Signal signal) {
    return fixture.shard.routeSignal(sender.peerId, signal, fixture.nowMs);
  }

  private Signal createSignal(long leaseId) {
    var fingerprint = new KeyFingerprint(1, 2, 3, 4);
    return new Signal(
        leaseId, viewer.peerId, CLAIMED_ENDPOINT, LOCAL, fingerprint, "abcd", "p".repeat(24));
  }

  private long requestLease() {
    return viewer.requestList(Purpose.REPAIR, 0).list().assignments().getFirst().ticket().leaseId();
  }

  private ScriptedClient addPeer(Reachability reachability) {
    return register(fixture.addPeer(0, 1, 0, 100), reachability);
  }

  private static ScriptedClient register(ScriptedClient client, Reachability reachability) {
    client.setReachability(reachability);
    client.sendHeartbeat();
    client.sendHeartbeat();
    return client;
  }
}
