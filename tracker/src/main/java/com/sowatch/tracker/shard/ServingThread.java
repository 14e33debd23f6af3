package com.sowatch.tracker.shard;

import com.sowatch.core.Sender;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.runtime.ClientTransport;
import com.sowatch.core.runtime.Scheduler;
import com.sowatch.core.runtime.ShardFunction;
import com.sowatch.core.runtime.ShardLeader;
import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.AuthenticProbe;
import com.sowatch.protocol.wire.AuthenticRequest;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.FatalErrors;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import com.sowatch.tracker.shard.SocketThread.Request;
import com.sowatch.tracker.shard.SocketThread.Response;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loop and the codec under one {@link ShardRuntime}. A datagram is opened, handled and
 * answered on this thread; other threads see only whole batches.
 */
final class ServingThread implements Scheduler, ClientTransport<Request> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServingThread.class);

  private static final int MAX_WAITING_CALL_COUNT = 4_096;

  /** Linux charges about 1 KB for a datagram; this covers 200,000 a second. */
  private static final int RECEIVED_BYTES_PER_MS = 200_000;

  private static final int MIN_RECEIVE_BUFFER_BYTES = 4 << 20;
  private static final LogThrottle BUFFER_WARNING_THROTTLE = new LogThrottle();

  final ShardRuntime<Request> runtime;
  private final NodeState node;
  private final EventLoop loop;
  private final ServingPort port;
  private final SocketThread socketThread;
  private final Semaphore callPermits = new Semaphore(MAX_WAITING_CALL_COUNT);
  private KeyRing keyRing;
  private TrackerCodec codec;
  private GrantChecker grants;
  private List<Response> responses = new ArrayList<>();
  private boolean isReading = true;
  private boolean isReadRequested = true;

  ServingThread(NodeState node, EventLoop loop, ServingPort port) {
    this.node = node;
    this.loop = loop;
    this.port = port;
    socketThread = new SocketThread(port, node.metrics, read -> execute(() -> handleRead(read)));
    keyRing = node.keyRing;
    codec = new TrackerCodec(keyRing);
    grants = new GrantChecker(keyRing);
    int bufferBytes = port.getReceiveBufferBytes();
    runtime =
        new ShardRuntime<>(
            node.context,
            this,
            this,
            bufferBytes / RECEIVED_BYTES_PER_MS,
            node.metrics.addThread(),
            new SplittableRandom());
    if (bufferBytes < MIN_RECEIVE_BUFFER_BYTES && BUFFER_WARNING_THROTTLE.tryAcquire()) {
      LOGGER.info(
          "The UDP receive buffer has {} bytes; for heavy load, set net.core.rmem_max to 16777216",
          bufferBytes);
    }
  }

  // Called from other threads.

  /** Runs {@code task} on the loop. The caller bounds the number of its waiting tasks. */
  void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task, because the data plane has closed", e);
    }
  }

  void startReceiving() {
    socketThread.startReceiving();
  }

  KeyRing getKeyRing() {
    return node.keyRing;
  }

  /** Blocks the caller, and shares no state with the loop. */
  void warmUpJit() {
    long startMs = readMs();
    int listCount = new JitWarmUp(port.mainSocket).runExchanges();
    LOGGER.info("Warmed up with {} synthetic lists in {} ms", listCount, readMs() - startMs);
  }

  void stopLeadership(int shardId) {
    execute(() -> runtime.stopLeadership(shardId));
  }

  <T> CompletableFuture<T> callShard(int shardId, ShardFunction<T> function) {
    if (!callPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new ShardUnavailableException("shard " + shardId + " has too many calls waiting"));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          callPermits.release();
          ShardLeader leader = runtime.findLeader(shardId);
          if (leader == null) {
            throw new ShardUnavailableException("this tracker does not lead shard " + shardId);
          }
          return leader.callShard(function);
        },
        loop);
  }

  void submitExchange(
      AuthorizedExchange request, Endpoint origin, CompletableFuture<Reply> future) {
    Exchange exchange = request.getExchange();
    FutureSender sender = new FutureSender(request.getCredential(), origin, future);
    node.metrics.exchanges.incrementCount(exchange.purpose());
    if (!callPermits.tryAcquire()) {
      sendReply(
          sender, ShardRuntime.refuseAsOverloaded(exchange, ThreadLocalRandom.current()), null);
      return;
    }
    execute(() -> {
      callPermits.release();
      adoptKeyRing();
      if (checkGrant(sender, request)) {
        runtime.submitExchange(sender, exchange);
      }
    });
  }

  @Override
  public long readMs() {
    return MonotonicClock.readMs();
  }

  // Called on the loop.

  void handleRead(SocketThread.Read read) {
    isReadRequested = false;
    try {
      read.requests().forEach(runtime::addDatagram);
      runtime.finishRead(read.isSocketEmpty());
    } finally {
      setReading(isReading);
    }
  }

  @Override
  public void openDatagram(Request received) {
    ByteBuffer datagram = received.datagram();
    Endpoint origin = received.origin();
    AuthenticRequest opened;
    try {
      adoptKeyRing();
      opened = codec.openRequest(datagram, System.currentTimeMillis() / 1_000);
    } catch (RejectedException e) {
      node.metrics.getRejections().recordRejection(e, origin.toSocketAddress());
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        responses.add(
            new Response(
                copyDatagram(codec.sealExpiryNotice(datagram)), origin, received.socket()));
      }
      return;
    }
    switch (opened) {
      case AuthorizedExchange request -> handleExchange(request, received);
      case AuthenticProbe request -> {
        node.metrics.probeCount.increment();
        ServingPort.ProbeSockets others = port.findProbeSockets(received.socket());
        if (others != null) {
          if (request.probe().isFilterTest()) {
            sendReflection(request, origin, others.unsolicited(), others);
          }
          sendReflection(request, origin, received.socket(), others);
        }
      }
    }
  }

  /** Answers as a STUN server of RFC 5780 does, without a shard. */
  private void sendReflection(
      AuthenticProbe request, Endpoint origin, UdpSocket socket, ServingPort.ProbeSockets others) {
    Credential credential = request.credential();
    Token token = credential.token();
    Endpoint observed =
        token.attestedAddress() == null ? origin : token.attestedAddress().withPort(origin.port());
    var reflection =
        new Reflection(
            request.probe().id(),
            observed,
            socket.equals(others.unsolicited()),
            others.alternate().getLocalAddress().getPort());
    ByteBuffer sealed = codec.sealReflection(token.peerId(), credential.sessionKey(), reflection);
    responses.add(new Response(copyDatagram(sealed), origin, socket));
  }

  private void handleExchange(AuthorizedExchange request, Request received) {
    var sender =
        new DatagramSender(
            request.getCredential(),
            received.origin(),
            received.socket(),
            received.datagram().remaining());
    node.metrics.exchanges.incrementCount(request.getExchange().purpose());
    if (checkGrant(sender, request)) {
      runtime.handleExchange(sender, request.getExchange());
    }
  }

  /** Returns null for a recipient that is not answered with a datagram. */
  byte @Nullable [] sealReply(ClientSender recipient, Reply reply) {
    if (!(recipient instanceof DatagramSender sender)) {
      return null;
    }
    return sealDatagram(sender, reply).array();
  }

  private ByteBuffer sealDatagram(DatagramSender recipient, Reply reply) {
    RoutingTable routing = node.context.routing;
    Reply addressed =
        routing == null
            ? reply
            : routing.directory().selectFamily(reply, recipient.getOriginFamily());
    return copyDatagram(
        codec.sealReply(recipient.getPeerId(), recipient.getSessionKey(), addressed));
  }

  /** The codec reuses its buffer. */
  private static ByteBuffer copyDatagram(ByteBuffer sealed) {
    return ByteBuffer.allocate(sealed.remaining()).put(sealed).flip();
  }

  @Override
  public void sendReply(Sender recipient, Reply reply, byte @Nullable [] sealed) {
    node.metrics.recordReply(reply);
    switch ((ClientSender) recipient) {
      case FutureSender sender -> sender.completeReply(reply);
      case DatagramSender sender -> {
        ByteBuffer datagram =
            sealed == null ? sealDatagram(sender, reply) : ByteBuffer.wrap(sealed);
        if (datagram.remaining() > Datagrams.MAX_AMPLIFICATION * sender.requestLength) {
          node.metrics.drops.incrementCount(DropCause.OVERSIZED);
        } else {
          responses.add(new Response(datagram, sender.getOrigin(), sender.socket));
        }
      }
    }
  }

  @Override
  public void sendNotice(Sender recipient, RendezvousNotice notice) {
    if (recipient instanceof DatagramSender sender) {
      node.metrics.noticeCount.increment();
      ByteBuffer sealed = codec.sealNotice(sender.getPeerId(), sender.getSessionKey(), notice);
      responses.add(new Response(copyDatagram(sealed), sender.getOrigin(), sender.socket));
    }
  }

  @Override
  public void flush() {
    if (!responses.isEmpty()) {
      socketThread.sendResponses(responses);
      responses = new ArrayList<>();
    }
  }

  @Override
  public void setReading(boolean newIsReading) {
    isReading = newIsReading;
    if (isReading && !isReadRequested) {
      isReadRequested = true;
      socketThread.requestRead();
    }
  }

  /** Unlike a plain task, one that is scheduled without a delay lets a read go first. */
  @Override
  public void scheduleTask(Runnable task, long delayMs) {
    loop.schedule(task, delayMs, TimeUnit.MILLISECONDS)
        .addListener(result -> {
          if (!result.isSuccess() && !result.isCancelled()) {
            FatalErrors.reportFailure(result.cause());
          }
        });
  }

  /** Returns whether the runtime may see {@code request}. If not, it has been refused. */
  private boolean checkGrant(ClientSender sender, AuthorizedExchange request) {
    Refusal denial =
        grants.findRefusal(
            request, node.context.policy.withdrawnTitleIds(), System.currentTimeMillis() / 1_000);
    if (denial != null) {
      sendReply(sender, Reply.refuse(request.getExchange(), denial, null), null);
    }
    return denial == null;
  }

  @SuppressWarnings("ReferenceEquality")
  private void adoptKeyRing() {
    if (keyRing != node.keyRing) {
      keyRing = node.keyRing;
      grants = new GrantChecker(keyRing);
      codec = new TrackerCodec(keyRing);
    }
  }
}
