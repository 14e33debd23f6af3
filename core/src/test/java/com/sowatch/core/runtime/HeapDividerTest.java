package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TrackerDirectory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapDividerTest {
  private final HeapDivider divider = new HeapDivider();

  @Test
  void earlierShardsGetMoreUntilTheMovedRecordsHaveExpired() {
    divider.recordRouting(new RoutingTable(createDirectory(3), Map.of(), null, 6), 0);
    divider.setHeapBytes(900);
    divider.setLocalShards(IntStream.range(0, 6).boxed().toList());
    assertShares(200, 100, 1_000_000);

    var migration = new RoutingTable.Migration(createDirectory(3), 50);
    divider.recordRouting(new RoutingTable(createDirectory(6), Map.of(), migration, 6), 1_000_000);
    assertShares(200, 100, 2_000_000);

    divider.recordRouting(new RoutingTable(createDirectory(6), Map.of()), 2_000_000);
    divider.recordRouting(new RoutingTable(createDirectory(6), Map.of()), 2_300_000);
    assertShares(200, 100, 2_000_000 + Timing.HOLDINGS_RETENTION_MS);
    assertShares(150, 150, 2_400_000);
  }

  @Test
  void sharesFitTheHeapAfterRepeatedGrowth() {
    divider.recordRouting(new RoutingTable(createDirectory(3), Map.of(), null, 12), 0);
    divider.recordRouting(new RoutingTable(createDirectory(12), Map.of(), null, 48), 200_000);
    divider.setHeapBytes(4_800);
    divider.setLocalShards(IntStream.range(0, 48).boxed().toList());

    assertThat(
            IntStream.range(0, 48)
                .mapToLong(shardId -> divider.computeCapacity(shardId, 200_000).heapBytes())
                .sum())
        .isLessThanOrEqualTo(4_800);
  }

  @Test
  void trackerWithoutAddedShardsKeepsItsShares() {
    divider.setHeapBytes(600);
    divider.setLocalShards(List.of(0, 1, 2));

    divider.recordRouting(new RoutingTable(createDirectory(3), Map.of(), null, 6), 0);

    assertThat(divider.computeCapacity(2, 0).heapBytes()).isEqualTo(200);
  }

  @Test
  void neitherGrowthNorALostTrackerLowersTheLimitOfServers() {
    divider.setHeapBytes(48_000);
    divider.setNominalReplicaCount(24);
    long expectedBytes = new ShardCapacity(2_000).getMaxTitleSetBytes();

    divider.setLocalShards(IntStream.range(0, 36).boxed().toList());
    assertThat(divider.computeCapacity(23, 0).getMaxTitleSetBytes()).isEqualTo(expectedBytes);

    divider.recordRouting(new RoutingTable(createDirectory(3), Map.of(), null, 48), 0);
    assertThat(divider.computeCapacity(23, 0).getMaxTitleSetBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void addedShardsKeepTheirPartOfWhatTheServersTitlesLeave() {
    divider.recordRouting(new RoutingTable(createDirectory(3), Map.of(), null, 6), 0);
    divider.setHeapBytes(900);
    divider.setLocalShards(IntStream.range(0, 6).boxed().toList());

    // Each of the six replicas needs a share of 75 for them, which leaves half of the heap.
    assertThat(divider.computeCapacity(2, 0).deductTitleSets(34).heapBytes()).isEqualTo(100);
    assertThat(divider.computeCapacity(3, 0).deductTitleSets(34).heapBytes()).isEqualTo(50);
  }

  @Test
  void leadersCountWhatTheyUseAndOtherReplicasAFullTable() {
    divider.setHeapBytes(2_000);
    divider.setLocalShards(List.of(0, 1));

    divider.recordLeaderBytes(0, 900);
    assertThat(divider.estimateUsedBytes(0)).isEqualTo(900 + 450);

    divider.removeLeader(0);
    assertThat(divider.estimateUsedBytes(0)).isEqualTo(2 * 450);
  }

  private void assertShares(long earlierBytes, long addedBytes, long nowMs) {
    assertThat(divider.computeCapacity(2, nowMs).heapBytes()).isEqualTo(earlierBytes);
    assertThat(divider.computeCapacity(3, nowMs).heapBytes()).isEqualTo(addedBytes);
  }

  private static TrackerDirectory createDirectory(int shardCount) {
    return new TrackerDirectory(
        1, Collections.nCopies(shardCount, List.of(Endpoint.fromIpv4(1, 1))));
  }
}
