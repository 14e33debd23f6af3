package com.sowatch.tracker.shard;

import com.sowatch.core.Sender;
import com.sowatch.core.admission.AdmissionController;
import com.sowatch.core.runtime.ClientTransport;
import com.sowatch.core.runtime.ReplyBuffer;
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
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.jit.WarmUpPhase;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.udp.BatchSocket;
import com.sowatch.tracker.udp.LocalEndpoint;
import com.sowatch.tracker.udp.SocketLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread under one {@link ShardRuntime}. It receives, opens, decides, seals and sends, so an
 * exchange never changes threads. Only while it is busy, or shares its port, do other threads take
 * over what needs no shard. See journal/serving-thread.md and journal/offloading.md.
 */
final class ServingThread
    implements Scheduler, ClientTransport<ClientRequest>, SocketLoop.Reader, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServingThread.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int MAX_WAITING_CALL_COUNT = 4_096;

  /** Linux charges about 1 KB for a datagram; this covers 200,000 a second. */
  private static final int RECEIVED_BYTES_PER_MS = 200_000;

  private static final int OFFLOAD_CHECK_INTERVAL_MS = 100;

  private static final int MIN_RECEIVE_BUFFER_BYTES = 4 << 20;
  private static final LogThrottle BUFFER_WARNING_THROTTLE = new LogThrottle();

  final ShardRuntime<ClientRequest> runtime;
  final RequestInbox inbox;
  private final NodeState node;
  private final PortThreads port;
  private final SocketLoop loop;
  private final ReplySender replies;
  private final RequestReceiver receiver;
  private final RequestDispatcher dispatcher;
  private final Semaphore callPermits = new Semaphore(MAX_WAITING_CALL_COUNT);
  private long wallClockOffsetMs;
  private long offloadCheckedMs = MonotonicClock.readMs();
  private volatile boolean isOffloading;

  private ServingThread(NodeState node, String name, PortThreads port) throws IOException {
    this.node = node;
    this.port = port;
    int bufferBytes = port.receiveBufferBytes;
    runtime =
        new ShardRuntime<>(
            node.context,
            this,
            this,
            bufferBytes / RECEIVED_BYTES_PER_MS,
            node.metrics.addThread(),
            new SplittableRandom());
    var keys = new ThreadKeys(node);
    var writer = new DatagramWriter(node, keys, port.sockets);
    replies = new ReplySender(node, writer, new SenderThread(node, name + "-send", port.sockets));
    receiver = new RequestReceiver(node, keys, port, writer);
    dispatcher = new RequestDispatcher(node, keys, replies, runtime);
    loop = new SocketLoop(name, port.sockets.getReadSockets(), this);
    inbox = new RequestInbox(loop::signalInbox, node.metrics);
    if (bufferBytes < MIN_RECEIVE_BUFFER_BYTES && BUFFER_WARNING_THROTTLE.tryAcquire()) {
      LOGGER.info(
          "The UDP receive buffer has {} bytes; for heavy load, set net.core.rmem_max to 16777216",
          bufferBytes);
    }
  }

  // Called from other threads.

  /** The thread reads only its inbox until {@link #setSocketReader}. */
  static ServingThread start(NodeState node, String name, PortThreads port) throws IOException {
    var thread = new ServingThread(node, name, port);
    thread.loop.setSocketReader(false);
    thread.loop.setReading(true);
    thread.loop.start();
    thread.execute(ThreadPolicy::lowerPriority);
    node.threads.add(thread);
    return thread;
  }

  /** Runs {@code task} on the thread. The caller bounds the number of its waiting tasks. */
  void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task, because the data plane has closed", e);
    }
  }

  void setSocketReader(boolean isSocketReader) {
    loop.setSocketReader(isSocketReader);
  }

  boolean isLeading() {
    return !runtime.getLedShardIds().isEmpty();
  }

  /** Returns whether the thread leaves its system calls and its cipher to other threads. */
  boolean isOffloading() {
    return isOffloading;
  }

  KeyRing getKeyRing() {
    return node.keyRing;
  }

  /** Blocks the caller, and shares no state with the thread. */
  void warmUpJit() {
    long startMs = readMs();
    int listCount =
        new JitWarmUp(new LocalEndpoint(port.sockets.main(), port.getEndpoint()))
            .runExchanges(WarmUpPhase.PROCESS::awaitCompiler);
    LOGGER.info("Warmed up with {} synthetic lists in {} ms", listCount, readMs() - startMs);
  }

  void startLeadership(ShardLeader leader) {
    execute(() -> {
      runtime.startLeadership(leader);
      updateOffloading();
      port.selectSocketReader();
    });
  }

  void stopLeadership(int shardId) {
    execute(() -> {
      runtime.stopLeadership(shardId);
      updateOffloading();
      port.selectSocketReader();
    });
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
    FutureSender sender = new FutureSender(request.getCredential(), origin, future);
    Exchange exchange = request.getExchange();
    AdmissionController admission = runtime.getAdmissionController();
    Refusal overloaded = admission.enqueueCall(exchange.purpose(), ThreadLocalRandom.current());
    if (overloaded == null) {
      execute(() -> {
        admission.dequeueCall();
        dispatcher.dispatchCall(request, sender);
      });
      return;
    }
    // The catalogue has not been consulted.
    Reply refusal = Reply.refuse(exchange, overloaded, null).withStaleCatalogue();
    node.metrics.exchanges.incrementCount(exchange.purpose());
    node.metrics.recordReply(refusal);
    sender.completeReply(refusal);
  }

  @Override
  public long readMs() {
    return MonotonicClock.readMs();
  }

  @Override
  public long readCpuMs() {
    return TimeUnit.NANOSECONDS.toMillis(THREADS.getCurrentThreadCpuTime());
  }

  @Override
  public long toSharedTime(long timeMs) {
    // The two clocks' milliseconds begin at different instants, which must not shift the ticks.
    long offsetMs = System.currentTimeMillis() - readMs();
    if (Math.abs(offsetMs - wallClockOffsetMs) > 1) {
      wallClockOffsetMs = offsetMs;
    }
    return timeMs + wallClockOffsetMs;
  }

  /** Call once. */
  @Override
  public void close() {
    loop.close();
    replies.close();
  }

  // Called on the thread.

  @Override
  public void openDatagram(ClientRequest request) {
    switch (request) {
      case SealedRequest sealed -> {
        OpenedRequest opened = receiver.openRequest(sealed, dispatcher);
        if (opened != null && !receiver.forwardRequest(opened, this)) {
          dispatcher.dispatchOwnRequest(opened);
        }
      }
      case OpenedRequest opened -> dispatcher.dispatchForwardedRequest(opened);
    }
  }

  @Override
  public void releaseDatagram(ClientRequest request) {
    switch (request) {
      case SealedRequest sealed -> receiver.releaseRequest(sealed);
      case OpenedRequest opened -> inbox.releaseRequest(opened);
    }
  }

  @Override
  public void sendReply(Sender recipient, Reply reply) {
    replies.sendReply((ClientSender) recipient, reply);
  }

  @Override
  public ReplyBuffer createReplyBuffer() {
    return replies.createBuffer();
  }

  @Override
  public void sendNotice(Sender recipient, Notice notice) {
    if (recipient instanceof DatagramSender sender) {
      replies.sendNotice(sender, notice);
    }
  }

  @Override
  public void flush() {
    receiver.flush();
    replies.flush();
  }

  @Override
  public void setReading(boolean isReading) {
    loop.setReading(isReading);
  }

  @Override
  public void scheduleTask(Runnable task, long delayMs) {
    loop.scheduleTask(task, delayMs);
  }

  @Override
  public boolean readSocket(BatchSocket socket) {
    return receiver.readSocket(socket, ShardRuntime.MAX_READ_COUNT, runtime::addDatagram);
  }

  @Override
  public void readInbox() {
    inbox.drainRequests(runtime::addDatagram, readMs());
  }

  @Override
  public void finishRead(boolean areSocketsEmpty) {
    runtime.finishRead(areSocketsEmpty);
    if (readMs() - offloadCheckedMs >= OFFLOAD_CHECK_INTERVAL_MS) {
      updateOffloading();
    }
  }

  private void updateOffloading() {
    offloadCheckedMs = readMs();
    double utilization = runtime.getAdmissionController().getUtilization();
    boolean shouldOffload =
        isLeading()
            && node.threadPolicy.shouldOffload(isOffloading, utilization, this::sumUtilizations);
    if (shouldOffload != isOffloading) {
      isOffloading = shouldOffload;
      replies.setOffloading(shouldOffload);
      port.selectSocketReader();
    }
  }

  private double sumUtilizations() {
    return node.threads.stream()
        .mapToDouble(thread -> Math.min(1, thread.runtime.getLoad().utilization()))
        .sum();
  }
}
