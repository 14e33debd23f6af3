package com.sowatch.tracker.shard;

import com.sowatch.core.Sender;
import com.sowatch.core.admission.AdmissionController;
import com.sowatch.core.runtime.ClientTransport;
import com.sowatch.core.runtime.Scheduler;
import com.sowatch.core.runtime.ShardFunction;
import com.sowatch.core.runtime.ShardLeader;
import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.FatalErrors;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.shard.CodecThread.Request;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loop under one {@link ShardRuntime}. It is the one thread that a shard cannot outgrow,
 * so a {@link CodecThread} and a {@link SocketThread} do all that needs no shard.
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
  private final CodecThread codecThread;
  private final Semaphore callPermits = new Semaphore(MAX_WAITING_CALL_COUNT);
  private List<CodecThread.Message> messages = new ArrayList<>();
  private boolean isReading = true;
  private boolean isReadRequested = true;

  ServingThread(NodeState node, EventLoop loop, EventLoop codecLoop, ServingPort port) {
    this.node = node;
    this.loop = loop;
    this.port = port;
    codecThread =
        new CodecThread(
            node,
            task -> executeOn(codecLoop, task),
            port,
            read -> execute(() -> handleRead(read)));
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
    executeOn(loop, task);
  }

  private static void executeOn(EventLoop targetLoop, Runnable task) {
    try {
      targetLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task, because the data plane has closed", e);
    }
  }

  void startReceiving() {
    codecThread.socketThread.startReceiving();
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
    AdmissionController admission = runtime.getAdmissionController();
    Refusal overloaded = admission.enqueueCall(exchange.purpose(), ThreadLocalRandom.current());
    if (overloaded != null) {
      // The catalogue has not been consulted.
      sendReply(sender, Reply.refuse(exchange, overloaded, null).withStaleCatalogue());
      return;
    }
    codecThread.submitGrantCheck(
        request,
        sender,
        () ->
            execute(() -> {
              admission.dequeueCall();
              runtime.submitExchange(sender, exchange);
            }),
        refusal -> {
          admission.dequeueCall();
          sender.completeReply(refusal);
        });
  }

  @Override
  public long readMs() {
    return MonotonicClock.readMs();
  }

  // Called on the loop.

  void handleRead(CodecThread.OpenedRead read) {
    isReadRequested = false;
    try {
      read.requests().forEach(runtime::addDatagram);
      runtime.finishRead(read.isSocketEmpty());
    } finally {
      setReading(isReading);
    }
  }

  @Override
  public void openDatagram(Request request) {
    runtime.handleExchange(request.sender(), request.exchange());
  }

  @Override
  public void sendReply(Sender recipient, Reply shardReply) {
    var client = (ClientSender) recipient;
    Reply reply = node.flagIfPolicyIsStale(shardReply);
    node.metrics.recordReply(reply);
    switch (client) {
      case FutureSender sender -> sender.completeReply(reply);
      case DatagramSender sender -> messages.add(new CodecThread.ReplyMessage(sender, reply));
    }
  }

  @Override
  public void sendNotice(Sender recipient, Notice notice) {
    if (recipient instanceof DatagramSender sender) {
      node.metrics.noticeCount.increment();
      messages.add(new CodecThread.NoticeMessage(sender, notice));
    }
  }

  @Override
  public void flush() {
    if (!messages.isEmpty()) {
      codecThread.sendMessages(messages);
      messages = new ArrayList<>();
    }
  }

  @Override
  public void setReading(boolean newIsReading) {
    isReading = newIsReading;
    if (isReading && !isReadRequested) {
      isReadRequested = true;
      codecThread.socketThread.requestRead();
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
}
