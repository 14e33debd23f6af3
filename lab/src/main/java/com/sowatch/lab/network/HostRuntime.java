package com.sowatch.lab.network;

import com.sowatch.admin.JoinRates;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TrackerDirectory;

/** Connects one {@link HostGroup} to trackers and to other groups. Called on the group's thread. */
public interface HostRuntime {
  /** Returns the routes that a descriptor would carry now. */
  TrackerDirectory getDirectory();

  /** Returns what the account service knows now about overloaded shards. */
  default JoinRates getJoinRates() {
    return JoinRates.OPEN;
  }

  /** Called once. Groups on several threads may share the table, if they need no determinism. */
  default SourceConditions getSourceConditions() {
    return new SourceConditions(1);
  }

  /** Sends an exchange. The runtime applies the delay and the faults of datagrams. */
  void sendExchange(HostIdentity sender, Endpoint tracker, Exchange exchange, long nowMs);

  /** Sends a probe, whose answers go to {@link HostGroup#deliverMessage}. By default it is lost. */
  default void sendProbe(HostIdentity sender, Endpoint tracker, Probe probe, long nowMs) {}

  /** Sends a browser's signal, which is forwarded to {@link HostGroup#deliverMessage}. */
  default void sendSignal(HostIdentity sender, Endpoint tracker, Signal signal, long nowMs) {
    throw new IllegalArgumentException("browser_share is not 0; only sim mode has browsers");
  }

  /** Returns the port that a host's mapping is to have in place of {@code modelledPort}. */
  default int chooseExternalPort(int modelledPort) {
    return modelledPort;
  }

  /**
   * Passes {@code message} to {@link HostGroup#deliverTransferMessage} of the given group, which
   * may be the caller's: without loss, in order, and by its arrival time if possible.
   */
  void sendTransferMessage(int hostGroupIndex, TransferMessage message);
}
