package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.EndpointLedger;
import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.reachability.PathRegistry;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardStandbyTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void standbyThatFollowedTheLogEqualsOneBuiltFromTheTable(long seed) {
    var random = new Random(seed);
    var fixture = new ShardFixture();
    ScriptedClient server = fixture.addServer(0, 1_000);
    List<ScriptedClient> clients = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      if (step == 20) {
        ShardStandby.startFollowing(fixture.table);
      }
      clients.add(fixture.addPeer(random.nextInt(6), random.nextInt(3), 0, 1 + random.nextInt(50)));
      ScriptedClient client = fixture.sources.get(random.nextInt(fixture.sources.size()));
      if (client == server) {
        server.reportHoldings(new Holding(random.nextInt(1, 4), RangeSet.of(step, step + 1)));
      } else {
        client.reportHoldings(new Holding(random.nextInt(3), RangeSet.of(0, random.nextInt(1, 9))));
        client.requestList(Purpose.JOIN, random.nextInt(60));
        fixture.sources.remove(random.nextInt(3) > 0 ? client : clients.getLast());
      }
      fixture.addViewer(random.nextInt(6)).requestList(Purpose.JOIN, random.nextInt(60));
      fixture.advanceTime(2_000); // Silent clients lose their leases, and later their records.
    }
    var copy = new ShardTable();
    copy.restore(fixture.table.takeSnapshot());

    Map<Long, Member> actual = inheritMembers(fixture.table);

    Map<Long, Member> expected = inheritMembers(copy);
    assertThat(copy.getRecordCount(ShardTable.Kind.LEASE)).isGreaterThan(10);
    assertThat(copy.getRecordCount(ShardTable.Kind.SOURCE)).isBetween(100, 300);
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    expected.forEach((peerId, member) -> {
      assertThat(actual.get(peerId))
          .usingRecursiveComparison()
          .ignoringFields("account.leases")
          .isEqualTo(member);
      assertThat(describeLeases(actual.get(peerId))).hasSameElementsAs(describeLeases(member));
    });
  }

  private static List<List<Long>> describeLeases(Member viewer) {
    return Arrays.stream(viewer.account.leases)
        .map(lease -> List.of(lease.id, lease.source.peerId, lease.expiryMs))
        .toList();
  }

  private static Map<Long, Member> inheritMembers(ShardTable table) {
    var writer = new RecordWriter();
    var locator = new Locator(MapTopology.EMPTY);
    var swarms = new SwarmRegistry(locator, 0);
    var registry =
        new MemberRegistry(
            table,
            ShardStandby.takeMembers(table),
            writer,
            swarms,
            new ServerIndex(locator),
            new EndpointLedger(writer),
            new PathRegistry(ShardFixture.AUTHENTICATOR),
            0);
    var ledger = new LeaseLedger(0, table, writer, registry, swarms, new HintQueue(0, 0), 9, 0);
    Map<Long, Member> members = new TreeMap<>();
    registry.scheduleInheritedMembers(member -> {
      members.put(member.peerId, member);
      ledger.scheduleInheritedLeases(member);
    });
    assertThat(members).hasSize(registry.getMemberCount());
    return members;
  }
}
