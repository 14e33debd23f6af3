package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.RunRecorder;
import com.sowatch.lab.check.TestScenarios;
import com.sowatch.lab.scenario.ReplayDatagrams;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.TrackerDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DatagramReplayerTest implements HostRuntime {
  private static final int DURATION_MS = 5_000;
  private static final int MAX_DELAY_MS = 8_000;

  private final List<Exchange> originals = new ArrayList<>();
  private final List<Exchange> copies = new ArrayList<>();
  private final ReplayDatagrams event =
      new ReplayDatagrams(
          Duration.ZERO, Duration.ofMillis(DURATION_MS), 1, Duration.ofMillis(MAX_DELAY_MS));
  private World world = createWorld("small.yaml");
  private long startMs;
  private int httpsExchangeCount;
  private long lastCopyMs;

  @Test
  void eachExchangeOfThePeriodIsSentAgainFromAnotherAddress() {
    runGroup();

    assertThat(copies).hasSizeGreaterThan(20).containsExactlyInAnyOrderElementsOf(originals);
    assertThat(lastCopyMs - startMs)
        .isBetween((long) DURATION_MS, (long) DURATION_MS + MAX_DELAY_MS);
  }

  @Test
  void exchangesOverHttpsAreNotCopied() {
    world = createWorld("routers.yaml");

    runGroup();

    assertThat(httpsExchangeCount).isPositive();
    assertThat(copies).containsExactlyInAnyOrderElementsOf(originals);
  }

  private World createWorld(String name) {
    return World.createWorld(TestScenarios.loadScenario(name).withTimeline(List.of(event)), 1);
  }

  private void runGroup() {
    startMs = world.scenario().getStartMs(event);
    long endMs = startMs + DURATION_MS + 2 * MAX_DELAY_MS;
    var recorder =
        new RunRecorder(
            new RecorderSettings(0, endMs, 0, RecorderSettings.DEFAULT_AUDIT_SHARE, null), 1);

    new HostGroup(world, 0, 1, this, recorder.getPartition(0), ViewerLogic.Factory.SOWATCH)
        .runUntil(endMs);
  }

  @Override
  public TrackerDirectory getDirectory() {
    return new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1))));
  }

  @Override
  public void sendExchange(HostIdentity sender, Endpoint tracker, Exchange exchange, long nowMs) {
    if (!sender.address().hasSameAddress(world.geography().getEndpoint(sender.peerId()))) {
      copies.add(exchange);
      lastCopyMs = nowMs;
    } else if (nowMs >= startMs && nowMs < startMs + DURATION_MS) {
      if (sender.originPort() == HostIdentity.OVER_HTTPS) {
        httpsExchangeCount++;
      } else {
        originals.add(exchange);
      }
    }
  }

  @Override
  public void sendTransferMessage(int hostGroupIndex, TransferMessage message) {}
}
