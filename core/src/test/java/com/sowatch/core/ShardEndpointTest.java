package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Address families, sources that share an endpoint, and the servers of descriptors. */
class ShardEndpointTest {
  private static final Endpoint IPV4_VIEWER = Endpoint.parse("10.0.9.9:0");
  private static final Endpoint IPV6_VIEWER = Endpoint.parse("[2001:db8::99]:0");
  private static final Endpoint IPV6_SERVER = Endpoint.parse("[2001:db8::5]:7410");

  private final ShardFixture fixture = new ShardFixture();

  @Test
  void newLeaderCountsAnInheritedLeaseOnAnEndpointThatBecomesShared() {
    long serverId = fixture.addServer(4, 10).peerId;
    ScriptedClient first = fixture.addPeer(0, 1, 0, 50);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(first.peerId);
    fixture.sources.remove(first);
    fixture.electLeader();

    ScriptedClient second = fixture.addPeer(0, 1, 0, 50);
    second.shareAddress(first);
    second.port = first.port;
    fixture.advanceTime(10_000);

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
  }

  @Test
  void listsNameOnlyTheViewersAddressFamily() {
    ScriptedClient ipv6Peer = moveToIpv6(fixture.addPeer(0, 1, 0, 50));
    ScriptedClient ipv6Server = moveToIpv6(fixture.addServer(0, 1));
    assertThat(fixture.findSourceId(0, 5)).isZero();

    fixture.addPeer(0, 1, 0, 50);
    fixture.addServer(0, 1);

    assertThat(Stream.generate(this::findIpv6Assignment).limit(2).map(Assignment::sourceId))
        .containsExactly(ipv6Peer.peerId, ipv6Server.peerId);
    assertThat(moveToIpv6(fixture.addViewer(0)).requestList(Purpose.JOIN, 5).list()).isNull();
  }

  @Test
  void holdersOfTheOtherFamilyDoNotExhaustTheSearch() {
    ScriptedClient farPeer = fixture.addPeer(5, 1, 0, 50);
    IntStream.range(0, 2_500).forEach(_ -> moveToIpv6(fixture.addPeer(0, 1, 0, 50)));

    assertThat(
            fixture
                .shard
                .explain(IPV4_VIEWER, ShardFixture.TITLE, 5, fixture.nowMs)
                .freeRangeCount())
        .isEqualTo(1);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(farPeer.peerId);
  }

  @Test
  void viewerThatChangesFamilyGetsANewSource() {
    fixture.addPeer(0, 1, 0, 50);
    ScriptedClient ipv6Peer = moveToIpv6(fixture.addPeer(0, 1, 0, 50));
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);

    viewer.moveToIpv6();

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.HEARTBEAT, 6)))
        .containsExactly(ipv6Peer.peerId);
  }

  @Test
  void dualStackServerSharesItsSlotsBetweenFamilies() {
    ScriptedClient server = fixture.addServer(0, 2);
    server.alternateEndpoint = IPV6_SERVER;
    server.sendHeartbeat();

    assertThat(findIpv6Assignment().endpoint()).isEqualTo(IPV6_SERVER);
    assertThat(countGrantedLeases()).isEqualTo(1);
    assertThat(findServers(IPV6_VIEWER).stream().map(ServerAddress::endpoint))
        .containsExactly(IPV6_SERVER, server.sender.getAddress().withPort(server.port));
  }

  @Test
  void peerCannotClaimAnUnverifiedAddress() {
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    peer.alternateEndpoint = IPV6_SERVER;

    assertThat(peer.sendHeartbeat().refusal().reason()).isEqualTo(RefusalReason.INVALID);
  }

  @Test
  void peerIdsOnOneEndpointShareItsSlots() {
    addPeerAtAddressOf(fixture.addPeer(0, 2, 0, 50), 8_000, 2);

    assertThat(countGrantedLeases()).isEqualTo(2);
    fixture.advanceTime(36_000);
    assertThat(countGrantedLeases()).as("after the leases have expired").isEqualTo(2);
  }

  @Test
  void newLeaderCountsInheritedLeasesByEndpoint() {
    ScriptedClient first = fixture.addPeer(0, 2, 0, 50);
    assertThat(countGrantedLeases()).isEqualTo(2);
    addPeerAtAddressOf(first, 8_000, 2);

    fixture.sources.remove(first);
    fixture.electLeader();
    fixture.advanceTime(8_000);

    assertThat(countGrantedLeases()).isZero();
  }

  @Test
  void loweredSlotsBindTheWholeEndpoint() {
    ScriptedClient first = fixture.addPeer(0, 4, 0, 50);
    ScriptedClient second = addPeerAtAddressOf(first, 8_000, 4);
    List<ScriptedClient> viewers = Stream.generate(() -> fixture.addViewer(0)).limit(4).toList();
    viewers.forEach(viewer -> viewer.requestList(Purpose.JOIN, 5));
    long serverId = fixture.addServer(0, 9).peerId;

    first.slotCount = 2;
    second.slotCount = 2;
    fixture.advanceTime(4_000);

    assertThat(
            viewers.stream()
                .map(viewer ->
                    ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, 5)).getFirst()))
        .filteredOn(sourceId -> sourceId != serverId)
        .hasSize(2);
  }

  @Test
  void peersBehindOneNatAddressKeepTheirOwnSlots() {
    addPeerAtAddressOf(fixture.addPeer(0, 2, 0, 50), 8_001, 2);

    assertThat(countGrantedLeases()).isEqualTo(4);
  }

  @Test
  void claimingAnotherPeersPortDoesNotEvictIt() {
    ScriptedClient peer = fixture.addPeer(0, 2, 0, 50);
    addPeerAtAddressOf(peer, 8_000, 0);

    assertThat(IntStream.range(0, 2).mapToLong(_ -> fixture.findSourceId(0, 5)))
        .containsExactly(peer.peerId, peer.peerId);
  }

  @Test
  void endpointRecordsEndWithTheirSources() {
    int recordCount = fixture.table.getRecordCount();
    addPeerAtAddressOf(fixture.addPeer(0, 2, 0, 50), 8_000, 2);

    fixture.sources.clear();
    fixture.advanceTime(340_000);

    assertThat(fixture.table.getRecordCount()).isEqualTo(recordCount);
  }

  @Test
  void descriptorNamesEveryMachineAndRefusingOnesLast() {
    List<ScriptedClient> servers =
        IntStream.range(0, 100).mapToObj(i -> fixture.addServer(i % 2, 1)).toList();
    servers.forEach(server -> server.loadPercent = 100);
    servers.getLast().loadPercent = 99;
    fixture.advanceTime(2_000);

    List<ServerAddress> listed = findServers(IPV4_VIEWER);

    assertThat(listed).hasSize(100);
    assertThat(listed.getFirst().serverId()).isEqualTo(servers.getLast().peerId);
  }

  @Test
  void successiveDescriptorsBeginWithEachMachineOfTheNearestSite() {
    fixture.addServer(5, 1);
    List<Long> nearIds =
        IntStream.range(0, 10).mapToObj(_ -> fixture.addServer(0, 1).peerId).toList();
    Set<Long> firstIds = new HashSet<>();

    nearIds.forEach(_ -> firstIds.add(findServers(IPV4_VIEWER).getFirst().serverId()));

    assertThat(firstIds).containsExactlyInAnyOrderElementsOf(nearIds);
  }

  @Test
  void nearestSiteIsFirstAlthoughSomeOfItsServersLackTheTitle() {
    fixture.addServer(5, 1);
    long holderId = fixture.addServer(0, 1).peerId;
    var empty = new ScriptedClient(fixture, 9_000, Role.SERVER, 0);
    empty.slotCount = 1;
    empty.reportHoldings();
    fixture.sources.add(empty);
    fixture.advanceTime(6_000);

    assertThat(IntStream.range(0, 4).mapToObj(_ -> findServers(IPV4_VIEWER).getFirst().serverId()))
        .containsOnly(holderId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewerCredentialWithAServersIdDoesNotLockThatServerOut(boolean hasSameIncarnation) {
    ScriptedClient viewer = fixture.addPeer(0, 1, 0, 50);
    var server = new ScriptedClient(fixture, viewer.peerId, Role.SERVER, 0);
    server.incarnation = hasSameIncarnation ? viewer.incarnation : 2;

    assertThat(server.sendHeartbeat().refusal())
        .satisfiesAnyOf(
            refusal -> assertThat(refusal).isNull(),
            refusal -> assertThat(refusal.reason()).isEqualTo(RefusalReason.ECHO_REQUIRED));

    fixture.sources.set(0, server);
    fixture.advanceTime(100);
    server.slotCount = 1;
    server.sendHeartbeat();
    server.sendHeartbeat();
    server.reportHoldings(new Holding(0, RangeSet.of(ShardFixture.TITLE, ShardFixture.TITLE + 1)));
    assertThat(viewer.sendHeartbeat().refusal().reason()).isEqualTo(RefusalReason.INVALID);
    fixture.electLeader();
    fixture.advanceTime(14_000);
    assertThat(fixture.findSourceId(0, 99)).isEqualTo(server.peerId);
  }

  private List<ServerAddress> findServers(Endpoint viewer) {
    return fixture.shard.findServers(viewer, ShardFixture.TITLE, fixture.nowMs);
  }

  private ScriptedClient addPeerAtAddressOf(ScriptedClient other, int port, int slotCount) {
    ScriptedClient peer = fixture.addPeer(0, slotCount, 0, 50);
    peer.sender =
        new ScriptedClient.FixedSender(peer.peerId, Role.VIEWER, other.sender.getAddress());
    peer.port = port;
    peer.sendHeartbeat();
    peer.sendHeartbeat();
    return peer;
  }

  private long countGrantedLeases() {
    return IntStream.range(0, 6).filter(_ -> fixture.findSourceId(0, 5) != 0).count();
  }

  private Assignment findIpv6Assignment() {
    ScriptedClient viewer = moveToIpv6(fixture.addViewer(0));
    return viewer.requestList(Purpose.JOIN, 5).list().assignments().getFirst();
  }

  /** The first heartbeat gets a stamp for the new address, and the second echoes it. */
  private static ScriptedClient moveToIpv6(ScriptedClient client) {
    client.moveToIpv6();
    client.sendHeartbeat();
    client.sendHeartbeat();
    return client;
  }
}
