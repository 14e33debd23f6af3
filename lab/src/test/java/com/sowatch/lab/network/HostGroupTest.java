package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.RunRecorder;
import com.sowatch.lab.check.TestScenarios;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class HostGroupTest implements HostRuntime {
  private final Map<Long, List<Long>> sendTimesByPeer = new HashMap<>();

  @Test
  void suspendedHostRetransmitsOnlyAfterItsSuspension() {
    World world = World.createWorld(TestScenarios.loadScenario("small.yaml"), 1);
    var recorder =
        new RunRecorder(
            new RecorderSettings(0, 10_000, 0, RecorderSettings.DEFAULT_AUDIT_SHARE, null), 1);
    var group =
        new HostGroup(world, 0, 1, this, recorder.getPartition(0), ViewerLogic.Factory.SOWATCH);
    while (sendTimesByPeer.size() < 2) {
      group.runUntil(group.getNowMs() + 1);
    }
    List<Long> peerIds = List.copyOf(sendTimesByPeer.keySet());
    long endMs = group.getNowMs() + 1_500;
    sendTimesByPeer.clear();

    group.suspendHost(peerIds.getFirst(), endMs);
    group.runUntil(endMs + 1);

    assertThat(sendTimesByPeer.get(peerIds.getFirst())).containsOnly(endMs);
    assertThat(sendTimesByPeer.get(peerIds.getLast())).anyMatch(timeMs -> timeMs < endMs);
  }

  @Override
  public TrackerDirectory getDirectory() {
    return new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1))));
  }

  @Override
  public void sendExchange(HostIdentity sender, Endpoint tracker, Exchange exchange, long nowMs) {
    sendTimesByPeer.computeIfAbsent(sender.peerId(), _ -> new ArrayList<>()).add(nowMs);
  }

  @Override
  public void sendTransferMessage(int hostGroupIndex, TransferMessage message) {}
}
