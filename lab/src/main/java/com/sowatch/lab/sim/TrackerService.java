package com.sowatch.lab.sim;

import com.sowatch.admin.JoinRates;
import com.sowatch.lab.network.HostGroup;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.lab.network.ViewerLogic;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TrackerDirectory;
import java.util.Map;

/** The tracker side of a policy: tasks that run in parallel with the host groups. */
interface TrackerService {
  ViewerLogic.Factory createLogicFactory(int groupIndex);

  int getTaskCount();

  /** Prepares the window that starts at {@code nowMs}, while no task runs. */
  void beginWindow(long nowMs);

  void runTask(int taskIndex, long startMs, long endMs);

  /** Hands {@code group} the replies of the previous window, on the group's thread. */
  void deliverReplies(int groupIndex, HostGroup group);

  default TrackerDirectory getDirectory() {
    throw new UnsupportedOperationException("the policy has no shards");
  }

  default JoinRates getJoinRates() {
    return JoinRates.OPEN;
  }

  /** Takes an exchange on its host group's thread. */
  default void sendExchange(
      int groupIndex, HostIdentity sender, Endpoint tracker, Exchange exchange, long nowMs) {
    throw new UnsupportedOperationException("the policy has no shards");
  }

  /** Takes a probe on its host group's thread. */
  default void sendProbe(
      int groupIndex, HostIdentity sender, Endpoint tracker, Probe probe, long nowMs) {}

  default void sendSignal(
      int groupIndex, HostIdentity sender, Endpoint tracker, Signal signal, long nowMs) {}

  /** Returns this side's part of the diagnostics. */
  default Map<String, Object> describeLoad() {
    return Map.of();
  }
}
