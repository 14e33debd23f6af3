package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.RunRecorder;
import com.sowatch.lab.check.TestScenarios;
import com.sowatch.lab.network.SourceConditions.Condition;
import com.sowatch.lab.network.SourceConditions.Fault;
import com.sowatch.lab.workload.ViewerProfile.Behaviour;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs four host groups as two processes, each of which has one table. */
final class SourceConditionsTest implements HostRuntime {
  private static final int GROUP_COUNT = 4;

  private final List<SourceConditions> tables =
      List.of(new SourceConditions(2), new SourceConditions(2));
  private final List<HostGroup> groups = new ArrayList<>();
  private long nowMs;

  @BeforeEach
  void startGroups() {
    World world =
        World.createWorld(TestScenarios.loadScenario("small.yaml").withProtocolViewerShare(0.5), 1);
    var recorder = new RunRecorder(new RecorderSettings(0, 100_000, 0, 0, null), GROUP_COUNT);
    for (int index = 0; index < GROUP_COUNT; index++) {
      groups.add(
          new HostGroup(
              world,
              index,
              GROUP_COUNT,
              this,
              recorder.getPartition(index),
              ViewerLogic.Factory.SOWATCH));
    }
    runFor(12_000);
  }

  @Test
  void everyTableHasTheRateAndTheFaultOfEachSource() {
    List<ViewerHost> sources =
        groups.stream()
            .flatMap(group -> group.viewers.stream())
            .filter(
                viewer -> viewer.profile.slotCount() > 0 && viewer.session.endMs() > nowMs + 1_000)
            .toList();

    assertThat(sources).anyMatch(viewer -> viewer.profile.behaviour() == Behaviour.CORRUPT);
    for (ViewerHost source : sources) {
      assertThat(tables).allMatch(table -> table.getCondition(source.peerId).bytesPerMs() > 0);
      switch (source.profile.behaviour()) {
        case NORMAL -> assertFault(source, nowMs, Fault.NONE);
        case CORRUPT -> assertFault(source, nowMs, Fault.CORRUPT);
        case UNREACHABLE -> assertFault(source, nowMs, Fault.UNREACHABLE);
        default -> {}
      }
    }
  }

  @Test
  void departureMakesTheSourceUnreachable() {
    ViewerHost source = findSource(100_000, Long.MAX_VALUE);

    source.leave(false, nowMs);
    runFor(10);

    assertFault(source, nowMs, Fault.UNREACHABLE);
  }

  @Test
  void endOfTheSessionIsKnownInAdvance() {
    ViewerHost source = findSource(nowMs + 10_000, 90_000);

    assertFault(source, source.session.endMs() - SourceConditions.TIME_UNIT_MS, Fault.NONE);
    assertFault(source, source.session.endMs(), Fault.UNREACHABLE);
  }

  @Test
  void pauseMakesTheSourceUnreachableUntilItEnds() {
    ViewerHost source = findSource(100_000, Long.MAX_VALUE);

    source.pause(nowMs + 1_000, nowMs);
    runFor(500);
    assertFault(source, nowMs, Fault.UNREACHABLE);
    runFor(600);

    assertFault(source, nowMs, Fault.NONE);
    assertFault(source, source.session.endMs(), Fault.UNREACHABLE);
  }

  private void assertFault(ViewerHost source, long timeMs, Fault expected) {
    for (SourceConditions table : tables) {
      Condition condition = table.getCondition(source.peerId);
      boolean isActive = condition.startMs() <= timeMs && timeMs < condition.endMs();
      assertThat(isActive ? condition.fault() : Fault.NONE).isEqualTo(expected);
    }
  }

  private ViewerHost findSource(long minEndMs, long maxEndMs) {
    return groups.getLast().viewers.stream()
        .filter(viewer ->
            isHealthySource(viewer)
                && viewer.session.endMs() > minEndMs
                && viewer.session.endMs() < maxEndMs)
        .findFirst()
        .orElseThrow();
  }

  private static boolean isHealthySource(ViewerHost viewer) {
    return viewer.profile.slotCount() > 0 && viewer.profile.behaviour() == Behaviour.NORMAL;
  }

  private void runFor(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs += 5;
      groups.forEach(group -> group.runUntil(nowMs));
    }
  }

  @Override
  public SourceConditions getSourceConditions() {
    return tables.get(groups.size() / 2);
  }

  @Override
  public TrackerDirectory getDirectory() {
    return new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1))));
  }

  @Override
  public void sendExchange(HostIdentity sender, Endpoint tracker, Exchange exchange, long timeMs) {}

  @Override
  public void sendTransferMessage(int hostGroupIndex, TransferMessage message) {
    groups.get(hostGroupIndex).deliverTransferMessage(message);
  }
}
