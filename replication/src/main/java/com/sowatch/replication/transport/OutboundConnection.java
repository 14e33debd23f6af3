package com.sowatch.replication.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sowatch.replication.ReplicationException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The connecting end of one connection, and its pending requests. Confined to its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class OutboundConnection extends Connection {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private record PendingRequest(Transport.Callback callback, Duration timeout, Future<?> timer) {}

  private final int nodeId;
  private final Lane lane;
  private final String greeting;
  private final boolean isToRemovedNode;
  private final Map<Long, PendingRequest> pendingRequests = new HashMap<>();
  private final ChannelFuture connectFuture;
  private long nextRequestId;
  private long lastAnsweredId = Long.MAX_VALUE;
  private long lastAnswerNanos;
  private boolean wasEstablished;
  private @Nullable String closeReason;

  OutboundConnection(
      EventLoop loop,
      Context context,
      InetSocketAddress address,
      int nodeId,
      Lane lane,
      Frame hello) {
    super(context);
    this.nodeId = nodeId;
    this.lane = lane;
    this.greeting = hello.text();
    isToRemovedNode = hello.greetsRemovedNode();
    connectFuture =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    installPipeline(channel, true);
                  }
                })
            .connect(address);
    Channel channel = connectFuture.channel();
    connectFuture.addListener(result -> {
      if (result.isSuccess()) {
        channel.closeFuture().addListener(_ -> handleFailure(channel, "connection closed"));
        writeFrame(channel, hello);
      } else {
        handleFailure(channel, Transport.describeFailure(result.cause()));
      }
    });
  }

  /** Returns why the connection is closed, or null while it is open or being opened. */
  @Nullable String getCloseReason() {
    return closeReason;
  }

  /** Fails the pending requests with {@code reason}. */
  void close(String reason) {
    closeChannel(connectFuture.channel(), reason);
  }

  boolean wasEstablished() {
    return wasEstablished;
  }

  /** Runs {@code onWritten} once the request has left the send queue, sent or not. */
  void sendRequest(
      String name,
      byte[] payload,
      long deadlineNanos,
      Duration timeout,
      Transport.Callback callback,
      Runnable onWritten) {
    long id = nextRequestId++;
    awaitResponse(id, callback, timeout, deadlineNanos - System.nanoTime());
    var frame = new Frame(Frame.Kind.REQUEST, id, name, payload);
    connectFuture.addListener(result -> {
      if (result.isSuccess()) {
        writeFrame(connectFuture.channel(), frame).addListener(_ -> onWritten.run());
      } else {
        onWritten.run();
      }
    });
  }

  @Override
  String getGreeting() {
    return greeting;
  }

  @Override
  int readPeerId(Frame hello) {
    return nodeId;
  }

  @Override
  boolean targetsRemovedNode(Frame hello) {
    return isToRemovedNode;
  }

  @Override
  void handleFrame(Channel channel, Frame frame) {
    if (frame.kind() == Frame.Kind.HELLO) {
      wasEstablished = frame.text().equals(greeting);
      if (!wasEstablished) {
        closeChannel(channel, "expected " + greeting + " but found " + frame.text());
      }
      return;
    }
    if (lane.hasProgressTimeouts()) {
      lastAnsweredId = frame.id();
      lastAnswerNanos = System.nanoTime();
    }
    PendingRequest request = pendingRequests.remove(frame.id());
    if (request == null) {
      return; // It has timed out.
    }
    request.timer().cancel(false);
    if (frame.kind() == Frame.Kind.RESPONSE) {
      request.callback().onResponse(frame.payload());
    } else {
      failRequest(request, "refused the request: " + frame.text());
    }
  }

  @Override
  void handleFailure(Channel channel, String reason) {
    if (closeReason == null) {
      closeReason = reason;
      List<PendingRequest> requests = List.copyOf(pendingRequests.values());
      pendingRequests.clear();
      requests.forEach(request -> failRequest(request, "is unreachable: " + reason));
    }
  }

  private void awaitResponse(
      long id, Transport.Callback callback, Duration timeout, long delayNanos) {
    // A timer that is cancelled in time never wakes the loop, unlike a periodic check.
    Future<?> timer =
        connectFuture
            .channel()
            .eventLoop()
            .schedule(() -> expireRequest(id), delayNanos, NANOSECONDS);
    pendingRequests.put(id, new PendingRequest(callback, timeout, timer));
  }

  private void expireRequest(long id) {
    PendingRequest request = pendingRequests.remove(id);
    if (request == null) {
      return;
    }
    long idleNanos = request.callback().getIdleNanos();
    if (lastAnsweredId < id) {
      idleNanos = Math.min(idleNanos, System.nanoTime() - lastAnswerNanos);
    }
    long remainingNanos = request.timeout().toNanos() - idleNanos;
    if (remainingNanos > 0) {
      awaitResponse(id, request.callback(), request.timeout(), remainingNanos);
    } else {
      failRequest(request, "did not respond within the timeout");
    }
  }

  private void failRequest(PendingRequest request, String problem) {
    request.timer().cancel(false);
    request.callback().onFailure(new ReplicationException("node " + nodeId + " " + problem));
  }
}
