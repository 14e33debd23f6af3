package com.sowatch.lab.network;

import com.sowatch.lab.check.ViewerPartition;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ServerEvent;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.workload.Cluster;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One server across its restarts. It applies the timeline's server events. */
final class ServerMachine {
  /** Starts are spread over this time, so that heartbeats are not in phase. */
  private static final int START_SPREAD_MS = 1_000;

  private final HostGroup group;
  private final Cluster cluster;
  private final long serverId;
  private final List<ViewerPartition> ispPartitions = new ArrayList<>();
  private int slotCount;
  private double uplinkMbit;
  private long outageEndMs;
  private long partitionEndMs;
  private @Nullable ServerHost host;

  private ServerMachine(HostGroup group, Cluster cluster, long serverId) {
    this.group = group;
    this.cluster = cluster;
    this.serverId = serverId;
    slotCount = cluster.slotCount();
    uplinkMbit = cluster.uplinkMbit();
  }

  static void scheduleMachines(HostGroup group) {
    for (Cluster cluster : group.world.servers().getClusters()) {
      for (ServerAddress address : cluster.machines()) {
        if (PeerIds.findHostGroup(address.serverId(), group.groupCount) == group.index) {
          new ServerMachine(group, cluster, address.serverId()).scheduleEvents();
        }
      }
    }
  }

  private void scheduleEvents() {
    group.wheel.schedule(group.random.nextInt(START_SPREAD_MS), this::updateHost);
    Scenario scenario = group.world.scenario();
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof ServerEvent serverEvent) {
        group.wheel.schedule(
            scenario.getStartMs(event),
            nowMs -> {
              if (group.world.servers().isTarget(serverEvent, cluster)) {
                applyEvent(serverEvent, nowMs);
              }
              updateHost(nowMs);
            });
      }
    }
  }

  private void applyEvent(ServerEvent event, long nowMs) {
    switch (event) {
      // The fleet already includes these.
      case ServerEvent.PublishTitle _,
          ServerEvent.MoveTitle _,
          ServerEvent.ChangeServerAddresses _ -> {}
      case ServerEvent.PauseServers pause -> {
        if (host != null) {
          host.pause(nowMs + pause.duration().toMillis(), nowMs);
        }
      }
      case ServerEvent.PartitionServersFromIsp partition ->
          ispPartitions.add(
              new ViewerPartition(
                  group.world.geography().listLocations(partition.isp()),
                  nowMs,
                  nowMs + partition.duration().toMillis()));
      case ServerEvent.ChangeServers change -> {
        if (change.slotFactor() != null) {
          slotCount = (int) Math.round(cluster.slotCount() * change.slotFactor());
        }
        uplinkMbit = Objects.requireNonNullElse(change.uplinkMbit(), uplinkMbit);
      }
      case ServerEvent.ServerOutage outage -> {
        outageEndMs = Math.max(outageEndMs, nowMs + outage.duration().toMillis());
        group.wheel.schedule(outageEndMs + group.random.nextInt(START_SPREAD_MS), this::updateHost);
        if (host != null) {
          host.terminate(false, nowMs);
          host = null;
        }
      }
      case ServerEvent.PartitionServers partition ->
          partitionEndMs = Math.max(partitionEndMs, nowMs + partition.duration().toMillis());
    }
  }

  private void updateHost(long nowMs) {
    if (nowMs < outageEndMs) {
      return;
    }
    if (host == null) {
      host = new ServerHost(group, serverId, slotCount, nowMs);
      group.addHost(host, outageEndMs > 0);
    }
    host.trackerPartitionEndMs = partitionEndMs;
    host.getRecorder().setPartitions(ispPartitions);

    int addressIndex = group.world.servers().countAddressChanges(cluster.index(), nowMs);
    if (addressIndex != host.getAddressIndex()) {
      host.changeAddress(addressIndex, nowMs);
    }
    if (nowMs < host.pauseEndMs) {
      group.wheel.schedule(host.pauseEndMs, this::updateHost);
      return;
    }
    host.configure(group.world.servers().getTitleIds(cluster, nowMs), slotCount, uplinkMbit, nowMs);
  }
}
