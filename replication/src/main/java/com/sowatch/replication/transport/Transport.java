package com.sowatch.replication.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sowatch.replication.HostSettings;
import com.sowatch.replication.Messenger;
import com.sowatch.replication.ReplicationException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** Named requests between the nodes of a cluster. No request waits for the network. */
public final class Transport implements AutoCloseable {
  /** Precedes the name of an unknown request in its failure, in every release. */
  public static final String NO_HANDLER_PREFIX = "no handler is registered for ";

  private static final int MAX_INBOUND_CONNECTIONS = 4096;

  /** Receives exactly one outcome of a request, on an event loop. */
  public interface Callback {
    void onResponse(byte[] response);

    void onFailure(ReplicationException failure);

    /** Returns the time since the request last made progress, from when its timeout counts. */
    default long getIdleNanos() {
      return Long.MAX_VALUE;
    }
  }

  /** The outcome of a TCP connection attempt. */
  public enum ProbeResult {
    ACCEPTED,
    /** The node's kernel or a router answered that nothing listens. */
    REFUSED,
    TIMED_OUT
  }

  private record LinkKey(int nodeId, Lane lane) {}

  private final AtomicLong nextIncarnation = new AtomicLong(new SecureRandom().nextLong());
  private volatile BooleanSupplier nodeIdOwnership = () -> true;
  private volatile Set<Integer> retiredNodeIds = Set.of();
  private volatile IntConsumer retiredSenderListener = _ -> {};
  private final HostSettings settings;
  private final FoundingGuard guard = new FoundingGuard();
  private final Map<String, Messenger.Handler> handlers = new ConcurrentHashMap<>();
  private final Map<LinkKey, Link> links = new ConcurrentHashMap<>();

  /** Serves Raft's requests and all inbound ones, so that one wake-up can serve several groups. */
  private final EventLoop raftLoop = createLoop("replication-io");

  /** Sends the other requests, whose number and size clients can influence. */
  private final EventLoop bulkLoop = createLoop("replication-bulk");

  /** A handshake takes milliseconds, and far longer before it is compiled. */
  private final ExecutorService handshakeThreads =
      Executors.newFixedThreadPool(2, new DefaultThreadFactory("replication-tls", true));

  private final ChannelGroup inboundChannels = new DefaultChannelGroup(raftLoop);
  private final Connection.Context connectionContext;
  private final InetSocketAddress localAddress;

  /** Listens on the bind address of {@code settings}, and on no other. */
  public Transport(HostSettings settings) throws IOException {
    this.settings = settings;
    connectionContext = new Connection.Context(settings.identity(), guard, handshakeThreads);
    var waterMark =
        new WriteBufferWaterMark(Connection.MAX_QUEUED_BYTES, Connection.MAX_QUEUED_BYTES);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(raftLoop)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, waterMark)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptChannel(channel);
                  }
                })
            .bind(settings.bindAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + settings.bindAddress() + ": " + describeFailure(binding.cause()),
          binding.cause());
    }
    localAddress = (InetSocketAddress) binding.channel().localAddress();
  }

  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  /**
   * Returns the event loop that sends the requests of {@link Lane#LOG} and {@link Lane#CONTROL}.
   */
  public ScheduledExecutorService getRaftLoop() {
    return raftLoop;
  }

  public FoundingGuard getFoundingGuard() {
    return guard;
  }

  /** Identifies one start of a replica. The numbers are consecutive, from a random start. */
  public long createIncarnation() {
    return nextIncarnation.getAndIncrement();
  }

  public void setNodeIdOwnership(BooleanSupplier newOwnership) {
    nodeIdOwnership = newOwnership;
  }

  /** See {@link com.sowatch.replication.ReplicationHost#setNodeIdOwnership}. */
  public boolean ownsNodeId() {
    return nodeIdOwnership.getAsBoolean();
  }

  public void setRetiredNodeIds(Set<Integer> nodeIds) {
    retiredNodeIds = Set.copyOf(nodeIds);
  }

  /** See {@link com.sowatch.replication.ReplicationHost#setRetiredNodeIds}. */
  public boolean isRetired(int nodeId) {
    return nodeId != settings.nodeId() && retiredNodeIds.contains(nodeId);
  }

  /** {@code listener} gets the sender of each request from a retired node, on an event loop. */
  public void setRetiredSenderListener(IntConsumer listener) {
    retiredSenderListener = listener;
  }

  /** Registers a handler that runs on an event loop, so it must not block. */
  public void registerHandler(String name, Messenger.Handler handler) {
    Messenger.Handler observedHandler =
        (senderId, request) -> {
          if (isRetired(senderId)) {
            retiredSenderListener.accept(senderId);
          }
          return handler.handleRequest(senderId, request);
        };
    if (handlers.putIfAbsent(name, observedHandler) != null) {
      throw new IllegalArgumentException("a handler is already registered for " + name);
    }
  }

  /**
   * Sends a request at most once. {@code callback} never runs inside this call, because JRaft calls
   * it while holding locks that the callback takes.
   *
   * @throws ReplicationException instead of calling back, if the request cannot be queued
   */
  public void sendRequest(
      int nodeId, Lane lane, String name, byte[] request, Duration timeout, Callback callback) {
    if (name.length() > Frame.MAX_TEXT_CHARS) {
      throw new ReplicationException("name exceeds " + Frame.MAX_TEXT_CHARS + " characters");
    }
    links
        .computeIfAbsent(new LinkKey(nodeId, lane), this::createLink)
        .sendRequest(name, checkMessageSize(request), timeout, callback);
  }

  /** Sends a request at most once. This node's own id takes no connection. */
  public CompletableFuture<byte[]> sendRequest(
      int nodeId, Lane lane, String name, byte[] request, Duration timeout) {
    var result = new CompletableFuture<byte[]>();
    var callback =
        new Callback() {
          @Override
          public void onResponse(byte[] response) {
            result.complete(response);
          }

          @Override
          public void onFailure(ReplicationException failure) {
            result.completeExceptionally(failure);
          }
        };
    try {
      if (nodeId == settings.nodeId()) {
        return invokeLocalHandler(name, checkMessageSize(request), timeout);
      }
      sendRequest(nodeId, lane, name, request, timeout, callback);
    } catch (ReplicationException e) {
      callback.onFailure(e);
    }
    return result;
  }

  /** Opens and closes a TCP connection to {@code nodeId}. Blocks for up to {@code timeout}. */
  public ProbeResult probePort(int nodeId, Duration timeout) {
    InetSocketAddress address = settings.resolver().resolveAddress(nodeId);
    if (address == null) {
      return ProbeResult.REFUSED;
    }
    try (var socket = new Socket()) {
      socket.connect(address, Math.toIntExact(timeout.toMillis()));
      return ProbeResult.ACCEPTED;
    } catch (SocketTimeoutException e) {
      return ProbeResult.TIMED_OUT;
    } catch (IOException e) {
      return ProbeResult.REFUSED;
    }
  }

  @Override
  public void close() {
    for (EventLoop loop : List.of(bulkLoop, raftLoop)) {
      loop.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    }
    handshakeThreads.shutdown();
  }

  /** Returns the message of the root cause, or its class name if it has none. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = ExceptionUtils.getRootCause(failure);
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }

  static byte[] checkMessageSize(byte[] message) {
    if (message.length > Messenger.MAX_MESSAGE_BYTES) {
      throw new ReplicationException(
          "a message of %d bytes exceeds the limit of %d"
              .formatted(message.length, Messenger.MAX_MESSAGE_BYTES));
    }
    return message;
  }

  private Link createLink(LinkKey key) {
    EventLoop loop = key.lane == Lane.LOG || key.lane == Lane.CONTROL ? raftLoop : bulkLoop;
    return new Link(settings, connectionContext, key.nodeId, key.lane, loop);
  }

  private static EventLoop createLoop(String name) {
    var threads = new DefaultThreadFactory(name, true);
    return new MultiThreadIoEventLoopGroup(1, threads, NioIoHandler.newFactory()).next();
  }

  private CompletableFuture<byte[]> invokeLocalHandler(
      String name, byte[] request, Duration timeout) {
    return InboundConnection.invokeHandler(handlers, settings.nodeId(), name, request)
        .orTimeout(timeout.toMillis(), MILLISECONDS)
        .exceptionally(failure -> {
          String problem =
              failure instanceof TimeoutException
                  ? "did not respond within the timeout"
                  : "refused the request: " + describeFailure(failure);
          throw new ReplicationException("node " + settings.nodeId() + " " + problem);
        });
  }

  private void acceptChannel(Channel channel) {
    if (inboundChannels.size() >= MAX_INBOUND_CONNECTIONS) {
      var _ = channel.close();
      return;
    }
    inboundChannels.add(channel);
    new InboundConnection(
            connectionContext,
            Frame.formatGreeting(settings.clusterId(), settings.nodeId()),
            handlers)
        .installPipeline(channel, false);
  }
}
