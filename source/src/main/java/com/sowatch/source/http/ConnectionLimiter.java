package com.sowatch.source.http;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds a server's connections. At the limit it closes the one that has been idle longest, so
 * connections that send nothing cannot lock viewers out. Thread-safe.
 */
public final class ConnectionLimiter {
  private final Set<Channel> channels = new HashSet<>();
  private final Set<Channel> idleChannels = new LinkedHashSet<>();
  private final int maxConnectionCount;
  private boolean isClosed;

  public ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  public synchronized void addConnection(Channel channel) {
    channels.add(channel);
    idleChannels.add(channel);
    if (isClosed || channels.size() > maxConnectionCount) {
      Channel oldest = idleChannels.iterator().next();
      idleChannels.remove(oldest);
      channels.remove(oldest);
      var unused = oldest.close();
    }
  }

  public synchronized void removeConnection(Channel channel) {
    channels.remove(channel);
    idleChannels.remove(channel);
  }

  public synchronized void setIdle(Channel channel, boolean isIdle) {
    idleChannels.remove(channel);
    if (isIdle && channels.contains(channel)) {
      idleChannels.add(channel);
    }
  }

  public synchronized void closeConnections() {
    isClosed = true;
    for (Channel channel : List.copyOf(channels)) {
      var unused = channel.close();
    }
  }
}
