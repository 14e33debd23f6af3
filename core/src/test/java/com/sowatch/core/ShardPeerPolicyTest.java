package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ranking.Explanation;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.ViewerIds;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The off switch and the rollout. */
final class ShardPeerPolicyTest {
  private static final PeerPolicy OFF = new PeerPolicy(false, 100);

  private final ShardFixture fixture = new ShardFixture();
  private final long peerId = fixture.addPeer(0, 4, 0, 50).peerId;

  @Test
  void peersAreListedOnlyWhileTheyAreOnForTheTitle() {
    long serverId = fixture.addServer(0, 9).peerId;

    setPeers(OFF);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
    fixture.advanceTime(2_000);
    setPeers(PeerPolicy.DEFAULT.withServerOnlyTitleIds(Set.of(ShardFixture.TITLE + 1)));
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
    setPeers(PeerPolicy.DEFAULT.withServerOnlyTitleIds(Set.of(ShardFixture.TITLE)));
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
  }

  @Test
  void viewerWithoutAServerIsToldThatItsLeaseHasEnded() {
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.capabilities = Capabilities.ORIGIN;
    var assignment = viewer.requestList(Purpose.JOIN, 5).list().assignments().getFirst();

    setPeers(OFF);
    Reply reply = viewer.requestList(Purpose.HEARTBEAT, 6);

    assertThat(reply.acknowledgement().extensions())
        .containsExactly(new RangeExtension(assignment.ticket().leaseId(), 0));
    assertThat(reply.refusal().reason()).isEqualTo(RefusalReason.USE_ORIGIN);
  }

  @Test
  void viewerWhoseNextExchangeIsTooLateGetsAHint() {
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.acceptHints();
    viewer.requestList(Purpose.JOIN, 5);
    fixture.notices.clear();

    setPeers(OFF);
    fixture.advanceTime(100);

    assertThat(fixture.notices)
        .singleElement()
        .matches(each -> each.notice() instanceof Hint)
        .matches(each -> each.recipient().getPeerId() == viewer.peerId);
  }

  @Test
  void largerCohortIncludesASmallerOneAndEveryDeviceOfASubject() {
    long[] cohort =
        LongStream.range(0, 100_000)
            .map(subject -> ViewerIds.MIN_SUBJECT_ID + (subject << ViewerIds.DEVICE_BITS))
            .filter(new PeerPolicy(true, 5)::allowsViewer)
            .toArray();

    assertThat(cohort).hasSizeBetween(4_700, 5_300);
    assertThat(LongStream.of(cohort))
        .allMatch(new PeerPolicy(true, 6)::allowsViewer)
        .allMatch(id -> new PeerPolicy(true, 5).allowsViewer(id + 12_345));
  }

  @Test
  void explanationListsTheCohortsPeersDuringARollout() {
    var rollout = new PeerPolicy(true, 5);
    long cohortPeerId = peerId;
    while (!rollout.isInCohort(cohortPeerId)) {
      cohortPeerId = fixture.addPeer(0, 4, 0, 50).peerId;
    }

    setPeers(rollout);
    assertThat(explainSourceIds()).containsExactly(cohortPeerId);
    setPeers(new PeerPolicy(false, 5));
    assertThat(explainSourceIds()).isEmpty();
  }

  private List<Long> explainSourceIds() {
    return fixture
        .shard
        .explain(Endpoint.parse("10.0.9.9:0"), ShardFixture.TITLE, 5, fixture.nowMs)
        .candidates()
        .stream()
        .map(Explanation.Candidate::sourceId)
        .toList();
  }

  private void setPeers(PeerPolicy peers) {
    fixture.shard.setPolicy(ShardPolicy.DEFAULT.withPeers(peers));
  }
}
