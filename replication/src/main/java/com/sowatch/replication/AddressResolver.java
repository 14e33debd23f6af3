package com.sowatch.replication;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Maps node ids to replication addresses. Consulted on each connection attempt. */
@FunctionalInterface
public interface AddressResolver {
  /** Returns the resolved address of {@code nodeId}, or null if it is unknown. Must not block. */
  @Nullable InetSocketAddress resolveAddress(int nodeId);

  /**
   * Like {@link #resolveAddress}, but null unless the node is known to have started there. Only
   * such an address ends a healthy connection to another one.
   */
  default @Nullable InetSocketAddress findConfirmedAddress(int nodeId) {
    return null;
  }
}
