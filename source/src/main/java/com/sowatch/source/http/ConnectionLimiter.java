package com.sowatch.source.http;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;

/**
 * Bounds a server's connections. At the limit it closes an idle one of the client address that has
 * the most, so one address cannot lock others out, and a proxy or NAT may use all. Thread-safe.
 */
public final class ConnectionLimiter {
  private static final int IPV6_PREFIX_BYTES = 8;

  private final Map<Channel, Client> clientsByChannel = new HashMap<>();
  private final Map<String, Client> clientsByPrefix = new HashMap<>();

  /** Those with an idle connection, in the order of eviction. */
  private final TreeSet<Client> idleClients =
      new TreeSet<>(
          Comparator.<Client>comparingInt(client -> -client.connectionCount)
              .thenComparingLong(client -> client.getOldestIdle().getValue()));

  /** A manifest needs no slot, so this bounds the connections that it keeps from being idle. */
  final Semaphore manifestPermits;

  private final int maxConnectionCount;
  private long nextSequence;
  private boolean isClosed;

  /** The connections of one IPv4 address or IPv6 /64. */
  private static final class Client {
    final String prefix;
    final Map<Channel, Long> idleSequences = new LinkedHashMap<>();
    int connectionCount;

    Client(String prefix) {
      this.prefix = prefix;
    }

    Map.Entry<Channel, Long> getOldestIdle() {
      return idleSequences.entrySet().iterator().next();
    }
  }

  public ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
    manifestPermits = new Semaphore(maxConnectionCount / 2);
  }

  public synchronized void addConnection(Channel channel) {
    Client client = clientsByPrefix.computeIfAbsent(formatPrefix(channel), Client::new);
    clientsByChannel.put(channel, client);
    updateClient(client, channel, 1, true);
    if (isClosed || clientsByChannel.size() > maxConnectionCount) {
      Channel evicted = isClosed ? channel : idleClients.first().getOldestIdle().getKey();
      removeConnection(evicted);
      var unused = evicted.close();
    }
  }

  public synchronized void removeConnection(Channel channel) {
    Client client = clientsByChannel.remove(channel);
    if (client != null) {
      updateClient(client, channel, -1, false);
    }
  }

  public synchronized void setIdle(Channel channel, boolean isIdle) {
    Client client = clientsByChannel.get(channel);
    if (client != null) {
      updateClient(client, channel, 0, isIdle);
    }
  }

  public synchronized void closeConnections() {
    isClosed = true;
    for (Channel channel : List.copyOf(clientsByChannel.keySet())) {
      var unused = channel.close();
    }
  }

  private void updateClient(Client client, Channel channel, int countChange, boolean isIdle) {
    if (!client.idleSequences.isEmpty()) {
      idleClients.remove(client);
    }
    client.connectionCount += countChange;
    client.idleSequences.remove(channel);
    if (isIdle) {
      client.idleSequences.put(channel, nextSequence++);
    }
    if (!client.idleSequences.isEmpty()) {
      idleClients.add(client);
    } else if (client.connectionCount == 0) {
      clientsByPrefix.remove(client.prefix);
    }
  }

  private static String formatPrefix(Channel channel) {
    byte[] bytes =
        channel.remoteAddress() instanceof InetSocketAddress address
            ? address.getAddress().getAddress()
            : new byte[0];
    return HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, IPV6_PREFIX_BYTES));
  }
}
