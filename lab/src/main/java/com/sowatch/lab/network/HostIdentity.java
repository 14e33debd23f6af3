package com.sowatch.lab.network;

import com.sowatch.core.Sender;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * A simulated host as one tracker sees it.
 *
 * @param address the public address, with the port that the host listens on
 * @param originPort the external port of its datagrams, or {@link #OVER_HTTPS}
 */
public record HostIdentity(long peerId, Endpoint address, int originPort) implements Sender {
  public static final int OVER_HTTPS = 0;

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

  @Override
  public @Nullable Endpoint getOrigin() {
    if (originPort == OVER_HTTPS) {
      return null;
    }
    return originPort == address.port() ? address : address.withPort(originPort);
  }
}
