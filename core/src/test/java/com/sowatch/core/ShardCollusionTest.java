package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Purpose;
import com.sowatch.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What viewers of several accounts can still do to others. */
class ShardCollusionTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  @ExpectedFailure("K19")
  void twoFalseAccusersWithLeasesDoNotBanAPeer() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    for (int i = 0; i < 2; i++) {
      ScriptedClient accuser = fixture.addViewer(0);
      accuser.requestList(Purpose.JOIN, 5);
      accuser.reportFailure(peerId, FailureKind.CORRUPT, 99);
    }
    fixture.advanceTime(60_000);

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  @ExpectedFailure("K19")
  void strangersDoNotBanAPeerThatHasHadTenThousandViewers() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    for (int i = 0; i < 10_000; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.requestList(Purpose.JOIN, 5);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }
    for (int i = 0; i < 8; i++) {
      fixture.addViewer(0).reportFailure(peerId, FailureKind.CORRUPT, 99);
    }

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  @ExpectedFailure("core-1")
  void idleViewersWithPassesDoNotFillAShard() {
    fixture.shard.setCapacity(new ShardCapacity(100 << 10));
    long serverId = fixture.addServer(0, 1).peerId;
    for (int i = 0; i < 100; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.requestList(Purpose.JOIN, 5);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
  }
}
