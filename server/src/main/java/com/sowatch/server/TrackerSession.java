package com.sowatch.server;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.TrackerMessage;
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
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ServerAgent} over UDP. Its methods are for any thread but its event loop. */
final class TrackerSession implements ReplyListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrackerSession.class);

  private final WithdrawalFallback withdrawalFallback;
  private final AgentDriver driver;
  private final UdpTrackerTransport transport;
  private final SourceInterceptor interceptor;
  private final TrackerTransport agentTransport;
  private final LogThrottle throttle = new LogThrottle();
  private final CountDownLatch drained = new CountDownLatch(1);
  private volatile boolean isRegistered;

  // Owned by the event loop.
  private @Nullable ServerAgent agent;
  private @Nullable RouteMonitor monitor;
  private boolean isDraining;

  TrackerSession(
      EventLoop eventLoop,
      InetAddress localAddress,
      Credential credential,
      SourceInterceptor interceptor,
      WithdrawalFallback withdrawalFallback)
      throws IOException {
    this.withdrawalFallback = withdrawalFallback;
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
    withdrawalFallback.setDirectory(directory);
    var newMonitor = new RouteMonitor(directory);
    TrackerTransport monitored =
        (tracker, exchange) -> {
          newMonitor.recordSend(exchange.shardId(), tracker, MonotonicClock.readMs());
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

  void sendQuery(Endpoint tracker, TitleStateQuery query) {
    driver.postEvent(_ -> transport.sendQuery(tracker, query));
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
  public void onTraversalMessage(TrackerMessage message) {
    if (message instanceof TitleStatePage page) {
      withdrawalFallback.recordPage(page);
    }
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
    if (reply.route() != null) {
      withdrawalFallback.recordRoute(reply.route());
    }
    if (reply.acknowledgement() != null) {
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
