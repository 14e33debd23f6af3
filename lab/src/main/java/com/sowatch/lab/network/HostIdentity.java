package com.sowatch.lab.network;

import com.sowatch.core.Sender;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;

/** A simulated host as trackers see it: what its token would state. */
public record HostIdentity(long peerId, Endpoint address) implements Sender {
  @Override
  public long getPeerId() {
    return peerId;
  }

  @Override
  public Role getRole() {
    return PeerIds.isServer(peerId) ? Role.SERVER : Role.VIEWER;
  }

  @Override
  public Endpoint getAddress() {
    return address;
  }
}
