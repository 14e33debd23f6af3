package com.sowatch.tracker.shard;

import com.sowatch.core.runtime.ThreadLoad;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of one port: a serving thread for each of its shard replicas, and a receiver thread
 * if it needs one. A request names its shard only in its ciphertext, so one thread reads the
 * sockets, and forwards the requests of the others. Thread-safe. See journal/offloading.md.
 */
final class PortThreads implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PortThreads.class);

  final ServingPort sockets;
  final int receiveBufferBytes;
  private final NodeState node;
  private final String name;

  /** A thread whose replica has been removed waits for the next. */
  private final List<ServingThread> threads = new CopyOnWriteArrayList<>();

  private final Map<Integer, ServingThread> threadsByShardId = new ConcurrentHashMap<>();
  private @Nullable ServingThread lastLeadingThread;
  private @Nullable ReceiverThread receiver;
  private boolean isReceiving;
  private boolean isClosed;

  private PortThreads(NodeState node, int index, ServingPort sockets) {
    this.node = node;
    this.sockets = sockets;
    name = "serving-" + index;
    receiveBufferBytes = sockets.main().getReceiveBufferBytes();
  }

  /** Binds {@code address}, which is not read before {@link #startReceiving}. */
  static PortThreads start(NodeState node, int index, InetSocketAddress address)
      throws IOException {
    var port = new PortThreads(node, index, ServingPort.bindSockets(address));
    try {
      port.threads.add(ServingThread.start(node, port.name, port));
      return port;
    } catch (IOException e) {
      port.close();
      throw e;
    }
  }

  Endpoint getEndpoint() {
    return sockets.main().getEndpoint();
  }

  synchronized void startReceiving() {
    isReceiving = true;
    selectSocketReader();
  }

  /** Returns the thread of a shard's replica, which keeps it until {@link #releaseThread}. */
  synchronized ServingThread assignThread(int shardId) {
    return threadsByShardId.computeIfAbsent(
        shardId,
        _ ->
            threads.stream()
                .filter(thread -> !threadsByShardId.containsValue(thread))
                .findFirst()
                .orElseGet(this::addThreadIfAllowed));
  }

  synchronized void releaseThread(int shardId) {
    threadsByShardId.remove(shardId);
  }

  /** Returns null if the shard has no replica on this port. */
  @Nullable ServingThread findThread(int shardId) {
    return threadsByShardId.get(shardId);
  }

  /** Any thread can redirect the clients of a shard without a replica. */
  ServingThread getThread(int shardId) {
    return threadsByShardId.getOrDefault(shardId, threads.getFirst());
  }

  /** Returns the rates of all led shards, and the utilization of the busiest thread. */
  ThreadLoad getLoad() {
    double utilization = 0;
    Map<Integer, Double> rates = new HashMap<>();
    for (ServingThread thread : threads) {
      ThreadLoad load = thread.runtime.getLoad();
      utilization = Math.max(utilization, load.utilization());
      rates.putAll(load.exchangesPerSecondByShardId());
    }
    return new ThreadLoad(utilization, Map.copyOf(rates));
  }

  /**
   * Call on a serving thread that has begun or ceased to lead or to offload. A port's only leader
   * reads for itself unless it is busy, and still does while its former clients need redirects.
   */
  synchronized void selectSocketReader() {
    if (!isReceiving || isClosed) {
      return;
    }
    List<ServingThread> leadingThreads = threads.stream().filter(ServingThread::isLeading).toList();
    if (!leadingThreads.isEmpty()) {
      lastLeadingThread = leadingThreads.getFirst();
    }
    boolean usesReceiver =
        (leadingThreads.size() > 1 || leadingThreads.stream().anyMatch(ServingThread::isOffloading))
            && tryStartReceiver();
    ServingThread reader = lastLeadingThread == null ? threads.getFirst() : lastLeadingThread;
    threads.forEach(thread -> thread.setSocketReader(!usesReceiver && thread.equals(reader)));
    if (receiver != null) {
      receiver.setSocketReader(usesReceiver);
    }
  }

  /** Call once. The threads' last tasks may need this object's monitor. */
  @Override
  public void close() {
    ReceiverThread startedReceiver;
    synchronized (this) {
      isClosed = true;
      startedReceiver = receiver;
    }
    if (startedReceiver != null) {
      startedReceiver.close();
    }
    threads.forEach(ServingThread::close);
    sockets.close();
  }

  /** Returns the first thread if no other is added. */
  private ServingThread addThreadIfAllowed() {
    if (!isClosed && node.threadPolicy.allowsThreadPerShard()) {
      try {
        threads.add(ServingThread.start(node, name + "-" + threads.size(), this));
        return threads.getLast();
      } catch (IOException e) {
        LOGGER.warn("Cannot start another thread for {}; its shards share one", name, e);
      }
    }
    return threads.getFirst();
  }

  private boolean tryStartReceiver() {
    if (receiver == null) {
      try {
        receiver = new ReceiverThread(node, name + "-receive", this);
        receiver.start();
      } catch (IOException e) {
        LOGGER.warn("Cannot start the receiver thread of {}; a serving thread receives", name, e);
      }
    }
    return receiver != null;
  }
}
