package com.sowatch.lab.bytes;

import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.lab.network.Arrivals;
import com.sowatch.lab.scenario.ArrivalEvent;
import com.sowatch.lab.scenario.DegradeDatagrams;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.scenario.Viewers;
import com.sowatch.lab.workload.World;
import java.util.Objects;
import java.util.stream.IntStream;

/** Refuses the scenarios that {@code bytes} mode cannot run as written. */
final class ScenarioSupport {
  /** Each ISP takes a JVM. */
  private static final int MAX_ISP_COUNT = 16;

  /** Each pair of groups takes a tc filter. */
  private static final int MAX_GROUP_COUNT = 64;

  private static final int MAX_SERVER_COUNT = 64;
  private static final int MAX_VIEWER_COUNT = 3_000;

  /** The titles are kept in memory, in two forms. */
  private static final long MAX_CATALOGUE_BYTES = 4_000_000_000L;

  /** The scenario format's default. All hosts share one clock here. */
  private static final double MAX_CLOCK_DRIFT = 0.0001;

  private ScenarioSupport() {}

  /** Throws {@link IllegalArgumentException} with the name of the first unsupported setting. */
  static void checkSupported(World world) {
    Scenario scenario = world.scenario();
    for (TimelineEvent event : scenario.timeline()) {
      refuseIf(
          !(event instanceof ArrivalEvent.Join || event instanceof DegradeDatagrams)
              && scenario.getStartMs(event) < scenario.getEndMs(),
          "the event " + event.getLabel() + " at " + event.at().toSeconds() + " s");
    }
    Viewers viewers = scenario.viewers();
    refuseIf(!scenario.trackers().splitHotTitles(), "trackers.split_hot_titles: false");
    refuseIf(scenario.trackers().packetLimit() != null, "trackers.packet_limit");
    refuseIf(scenario.trackers().sendLimit() != null, "trackers.send_limit");
    refuseIf(scenario.trackers().cpuLimit() != null, "trackers.cpu_limit");
    refuseIf(scenario.trackers().copyBudgetPercent() > 0, "trackers.copy_budget_percent");
    refuseIf(scenario.protocolViewerShare() > 0, "protocol viewers");
    refuseIf(viewers.devices() != null, "viewers.devices");
    refuseIf(!viewers.shareCachedTitles(), "viewers.share_cached_titles: false");
    refuseIf(
        Math.round(viewers.slotMbit() * 1e6) != ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND,
        "viewers.slot_mbit: " + viewers.slotMbit());
    refuseIf(
        scenario.network().clockDrift() > MAX_CLOCK_DRIFT,
        "network.clock_drift: " + scenario.network().clockDrift());
    viewers
        .classes()
        .forEach((name, kind) -> {
          Viewers.Faults faults = Objects.requireNonNullElse(kind.faults(), viewers.faults());
          refuseIf(faults.falseAccusationShare() > 0, "false_accusation_share");
          refuseIf(
              kind.slots() > 0 && kind.uplinkMbit() == 0,
              "slots without uplink_mbit in class " + name);
        });
    checkLimit("ISPs", scenario.network().isps(), MAX_ISP_COUNT);
    checkLimit("groups", world.geography().getNetwork().getGroupCount(), MAX_GROUP_COUNT);
    checkLimit("servers", world.servers().getMachineCount(), MAX_SERVER_COUNT);
    checkLimit(
        "bytes of titles",
        IntStream.range(0, scenario.catalogue().titles())
            .mapToLong(id -> world.titles().getTitle(id).byteCount())
            .sum(),
        MAX_CATALOGUE_BYTES);
    checkLimit("concurrent viewers", Math.round(scenario.getViewerCount()), MAX_VIEWER_COUNT);
    checkLimit("viewers over the whole run", Arrivals.listArrivals(world).size(), MAX_VIEWER_COUNT);
  }

  private static void checkLimit(String unit, long count, long maxCount) {
    refuseIf(count > maxCount, "%d %s; the limit is %d".formatted(count, unit, maxCount));
  }

  private static void refuseIf(boolean isUnsupported, String description) {
    if (isUnsupported) {
      throw new IllegalArgumentException("bytes mode does not support " + description);
    }
  }
}
