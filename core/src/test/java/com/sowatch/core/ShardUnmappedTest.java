package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How {@code disable-peers} applies to addresses outside the map. */
final class ShardUnmappedTest {
  private static final int UNMAPPED_GROUP = ShardFixture.GROUP_COUNT + 1;

  private final ShardFixture fixture = new ShardFixture();
  private final long serverId = fixture.addServer(0, 9).peerId;
  private final long unmappedPeerId = fixture.addPeer(UNMAPPED_GROUP, 4, 0, 50).peerId;

  @Test
  void unmappedViewerUsesNoPeerWhileEveryIspIsDisabled() {
    disablePeers("isp0", "isp1", "isp2");
    assertThat(fixture.findSourceId(UNMAPPED_GROUP, 5)).isEqualTo(serverId);

    disablePeers("isp0", "isp1");
    assertThat(fixture.findSourceId(UNMAPPED_GROUP, 5)).isEqualTo(unmappedPeerId);
  }

  @Test
  void unmappedAddressesFollowTheIspsOfANewMap() {
    disablePeers("isp0");
    assertThat(fixture.findSourceId(UNMAPPED_GROUP, 5)).isEqualTo(unmappedPeerId);

    fixture.shard.setTopology(
        MapTopology.createBuilder()
            .addPid("isp0:metro0:group", "10.0.0.0/16")
            .setCosts((_, _) -> 1)
            .build(2));
    fixture.advanceTime(2_000);
    assertThat(fixture.findSourceId(UNMAPPED_GROUP, 5)).isEqualTo(serverId);
  }

  @Test
  void unmappedPeerUploadsToNoIspOnceDisabledByName() {
    disablePeers(MapTopology.UNMAPPED_NAME);
    assertThat(fixture.findSourceId(4, 5)).isEqualTo(serverId);
  }

  private void disablePeers(String... ispNames) {
    fixture.shard.setPolicy(new ShardPolicy(2, Set.of(), Set.of(), Set.of(ispNames), Set.of()));
  }
}
