package com.sowatch.server;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.source.ServerAgent;
import com.sowatch.source.TrackerTransport;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.net.ReplyListener;
import com.sowatch.source.net.UdpTrackerTransport;
import com.sowatch.source.runtime.AgentDriver;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.runtime.SourceInterceptor;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ServerAgent} over UDP. Its methods are for any thread but its event loop. */
final class TrackerSession implements ReplyListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrackerSession.class);

  /** Marks a withdrawal probe, whose sequence is its title id plus one. */
  private static final long PROBE_INCARNATION = 0;

  private final BiConsumer<Integer, Boolean> withdrawalListener;
  private final AgentDriver driver;
  private final UdpTrackerTransport transport;
  private final SourceInterceptor interceptor;
  private final TrackerTransport agentTransport;
  private final LogThrottle throttle = new LogThrottle();
  private final CountDownLatch drained = new CountDownLatch(1);
  private volatile boolean isRegistered;

  // Owned by the event loop.
  private final Map<Integer, Endpoint> trackersByShardId = new HashMap<>();
  private @Nullable Endpoint answeringTracker;
  private @Nullable ServerAgent agent;
  private @Nullable RouteMonitor monitor;
  private boolean isDraining;

  TrackerSession(
      EventLoop eventLoop,
      InetAddress localAddress,
      Credential credential,
      SourceInterceptor interceptor,
      BiConsumer<Integer, Boolean> withdrawalListener)
      throws IOException {
    this.withdrawalListener = withdrawalListener;
    this.interceptor = interceptor;
    driver = new AgentDriver(eventLoop, this::pollAgent);
    transport =
        new UdpTrackerTransport(
            eventLoop, new InetSocketAddress(localAddress, 0), credential, this);
    agentTransport = interceptor.wrapTransport(transport, eventLoop);
  }

  /** Replaces any earlier agent, as a restart of the process would. */
  RouteMonitor startAgent(
      long incarnation,
      int port,
      @Nullable Endpoint alternateEndpoint,
      KeyFingerprint keyFingerprint,
      int slotCount,
      int slotMbit,
      TrackerDirectory directory) {
    var newMonitor = new RouteMonitor(directory);
    TrackerTransport monitored =
        (tracker, exchange) -> {
          newMonitor.recordSend(exchange.shardId(), tracker, MonotonicClock.readMs());
          trackersByShardId.put(exchange.shardId(), tracker);
          agentTransport.send(tracker, exchange);
        };
    driver.postEvent(nowMs -> {
      if (!isDraining) {
        monitor = newMonitor;
        var random = new SplittableRandom(incarnation);
        agent = new ServerAgent(incarnation, port, slotCount, directory, monitored, random, nowMs);
        agent.setSlotRate(slotMbit * 1_000_000L);
        agent.setAlternateEndpoint(alternateEndpoint);
        agent.setKeyFingerprint(keyFingerprint);
      }
    });
    return newMonitor;
  }

  void setCredential(Credential credential) {
    transport.setCredential(credential);
  }

  void reportState(BitSet titleIds, int loadPercent) {
    driver.postEvent(nowMs -> {
      if (agent != null) {
        agent.setLoadPercent(loadPercent);
        agent.setTitles(titleIds, nowMs);
      }
    });
  }

  /**
   * Asks whether the title of {@code pass} is withdrawn. A tracker checks that before it looks for
   * the shard, so the probe names an unused one and changes no state.
   */
  void sendWithdrawalProbe(AccessPass pass) {
    var probe =
        new Exchange(
            Limits.MAX_SHARD_COUNT - 1,
            PROBE_INCARNATION,
            pass.titleId() + 1L,
            Purpose.AUDIT,
            Stamp.NONE,
            0,
            null,
            null,
            Usage.NONE,
            0);
    driver.postEvent(_ -> {
      if (answeringTracker != null) {
        transport.setAccessPass(pass);
        try {
          transport.send(answeringTracker, probe);
        } finally {
          transport.setAccessPass(null);
        }
      }
    });
  }

  /** Returns whether every shard has confirmed this server, and it is not draining. */
  boolean isRegistered() {
    return isRegistered;
  }

  /**
   * Asks the shards to move all viewers away; returns false if they have not within the timeout.
   */
  boolean drainViewers(Duration timeout) throws InterruptedException {
    driver.postEvent(nowMs -> {
      isDraining = true;
      if (agent != null) {
        agent.stop(nowMs);
      }
    });
    return drained.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void onReply(Reply reply) {
    interceptor.interceptReply(
        reply, passed -> driver.postEvent(nowMs -> handleReply(passed, nowMs)));
  }

  @Override
  public void onCredentialRejected() {
    if (throttle.tryAcquire()) {
      LOGGER.error("The trackers no longer accept the credential; replace credential_file");
    }
  }

  @Override
  public void close() {
    driver.stop(_ -> {});
    transport.close();
  }

  private void handleReply(Reply reply, long nowMs) {
    if (reply.incarnation() == PROBE_INCARNATION) {
      boolean isWithdrawn =
          reply.refusal() != null && reply.refusal().reason() == RefusalReason.TITLE_WITHDRAWN;
      if (isWithdrawn || !reply.isCatalogueStale()) {
        withdrawalListener.accept((int) reply.sequence() - 1, isWithdrawn);
      }
      return;
    }
    if (reply.acknowledgement() != null) {
      answeringTracker = trackersByShardId.get(reply.shardId());
      Objects.requireNonNull(monitor).recordAcknowledgement(reply.shardId());
    }
    Objects.requireNonNull(agent).onReply(reply, nowMs);
  }

  private long pollAgent(long nowMs) {
    long nextMs = agent == null ? Long.MAX_VALUE : agent.poll(nowMs);
    isRegistered = agent != null && !isDraining && agent.isRegistered();
    if (isDraining && (agent == null || agent.isStopped())) {
      drained.countDown();
    }
    return nextMs;
  }
}
