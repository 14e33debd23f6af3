package com.sowatch.source;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Timing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The peer has two slots, and watches a title of shard 0. */
class SlotPriceTest extends TrackerClientFixture {
  @BeforeEach
  void registerWatchedTitle() {
    registerLink();
  }

  @Test
  void peerWithCachedTitlesReportsALoadThatFallsWithItsSlots() {
    assertThat(sendOffer()).isZero();

    addDormantLink();

    assertThat(sendOffer()).isEqualTo(20);
    client.setSlotCount(1, nowMs);
    assertThat(sendOffer()).isEqualTo(40);
    client.setLoadPercent(70);
    assertThat(sendOffer()).isEqualTo(70);
  }

  @Test
  void pendingWakeRequestIsAFullLoadUntilItExpires() {
    addDormantLink().getDormancy().recordWakeRequest(nowMs - Timing.WAKE_REQUEST_MS + 3_000);

    assertThat(sendOffer()).isEqualTo(100);

    runFor(3_000);
    assertThat(sendOffer()).isEqualTo(20);
  }

  @Test
  void onlyADemandInThePeersIspRaisesThePriceInOtherShards() {
    SlotAllocator.Share other = addDormantLink().share;
    other.onStamp(nowMs);
    other.isResponsive = true;

    other.setDemandWeight(Acknowledgement.SAME_ISP_WEIGHT - 1);
    assertThat(sendOffer()).isEqualTo(20);
    other.setDemandWeight(Acknowledgement.SAME_ISP_WEIGHT);
    assertThat(sendOffer()).isEqualTo(100);
    link.share.setDemandWeight(Acknowledgement.SAME_ISP_WEIGHT);
    assertThat(sendOffer()).isEqualTo(20);
  }

  private TrackerLink addDormantLink() {
    TrackerLink cacheLink = client.openLink(new Route(1, 1, 2, REPLICAS), nowMs);
    cacheLink.getDormancy().awaitWakeShard();
    return cacheLink;
  }

  /** Returns the load in the next offer to shard 0. */
  private int sendOffer() {
    link.requestExchange(nowMs);
    runFor(1_000);
    int loadPercent = requireNonNull(getLastExchange().offer()).loadPercent();
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    return loadPercent;
  }
}
