package com.sowatch.lab.network;

import com.sowatch.lab.check.ServerRecorder;
import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.lab.workload.Geography;
import com.sowatch.protocol.Reply;
import com.sowatch.source.ServerAgent;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A simulated server, which runs the production {@link ServerAgent}. */
final class ServerHost extends Host {
  private final ServerRecorder recorder;

  /** Null under a policy whose servers do not register with trackers. */
  private final @Nullable ServerAgent agent;

  private BitSet titleIds = new BitSet();
  private int slotCount;
  private double uplinkMbit;

  ServerHost(HostGroup group, long serverId, int slotCount, long nowMs) {
    super(group, serverId, Geography.SOURCE_PORT, slotCount);
    this.slotCount = slotCount;
    recorder = group.recorder.addServer(serverId, slotCount, this::transmitExchange, nowMs);
    agent =
        group.logicFactory.usesShards()
            ? new ServerAgent(
                incarnation,
                Geography.SOURCE_PORT,
                Math.max(1, slotCount),
                group.runtime.getDirectory(),
                this,
                group.random,
                getLocalTime(nowMs))
            : null;
    if (agent != null) {
      agent.setSlotCount(slotCount, getLocalTime(nowMs));
    }
  }

  void configure(BitSet newTitleIds, int newSlotCount, double newUplinkMbit, long nowMs) {
    uplinkMbit = newUplinkMbit;
    uplink.reconfigure(newSlotCount, nowMs);
    if (agent != null) {
      agent.setSlotRate(Math.round(uplinkMbit * 1e6 / Math.max(1, newSlotCount)));
    }
    if (newSlotCount != slotCount) {
      slotCount = newSlotCount;
      recorder.onSlotCountChanged(slotCount, nowMs);
      if (agent != null) {
        agent.setSlotCount(slotCount, getLocalTime(nowMs));
      }
    }
    if (!newTitleIds.equals(titleIds)) {

      titleIds = newTitleIds;
      recorder.setTitles(titleIds, nowMs);
      if (agent != null) {
        agent.setTitles(titleIds, getLocalTime(nowMs));
      }
    }
    publishCondition(nowMs);
    poll(nowMs);
  }

  @Override
  void pause(long endMs, long nowMs) {
    super.pause(endMs, nowMs);
    recorder.setIsolated(true, nowMs);
    group.wheel.schedule(endMs, timeMs -> recorder.setIsolated(timeMs < pauseEndMs, timeMs));
  }

  @Override
  ServerRecorder getRecorder() {
    return recorder;
  }

  @Override
  Outcome decideOutcome(TransferMessage.Request request, long nowMs) {
    if (recorder.isPartitionedFrom(request.viewerId(), nowMs)) {
      return Outcome.UNREACHABLE;
    }
    return titleIds.get(request.titleId()) ? Outcome.SOUND : Outcome.NOT_HELD;
  }

  @Override
  double getUplinkMbit(long nowMs) {
    return uplinkMbit;
  }

  /** The uplink of a server is taken to be so large that the viewer's downlink sets the rate. */
  @Override
  SourceConditions.Condition computeCondition(long nowMs) {
    return new SourceConditions.Condition(
        (int) FairShare.toBytesPerMs(uplinkMbit), SourceConditions.Fault.NONE, 0, 0);
  }

  @Override
  void applyReply(Reply reply, long nowMs) {
    if (agent != null) {
      agent.onReply(reply, getLocalTime(nowMs));
      poll(nowMs);
    }
  }

  @Override
  long pollLogic(long nowMs) {
    return agent == null ? NEVER : agent.poll(getLocalTime(nowMs));
  }

  @Override
  void onAlarm(long nowMs) {
    if (agent != null) {
      agent.setLoadPercent(uplink.getLoadPercent(nowMs));
    }
    poll(nowMs);
  }
}
