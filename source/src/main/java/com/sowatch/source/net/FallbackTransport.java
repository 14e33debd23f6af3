package com.sowatch.source.net;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.source.TrackerTransport;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends exchanges over UDP, and over HTTPS while no tracker answers a datagram. Meanwhile it probes
 * UDP, and returns to it with the first reply. Methods are for the event loop's thread unless they
 * say otherwise.
 */
public final class FallbackTransport implements TrackerTransport, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FallbackTransport.class);

  /** A failover stays below this, and a viewer takes about 10 s to reach it. */
  private static final int MIN_UNANSWERED_COUNT = 4;

  private static final int MIN_SILENCE_MS = UdpCheck.MIN_SILENCE_MS;
  private static final int PROBE_INTERVAL_MS = 10_000;
  private static final int MAX_PROBE_TARGET_COUNT = 4;

  private final EventLoop loop;
  private final ReplyListener listener;
  private final LongSupplier clockMs;
  private final UdpTrackerTransport udp;
  private final HttpsTransport https;
  private final UdpCheck udpCheck;

  /** The latest distinct recipients, the newest last. One of them alone might be down. */
  private final Set<Endpoint> probeTargets = new LinkedHashSet<>();

  private volatile Credential credential;
  private volatile boolean isClosed;
  private @Nullable AccessPass accessPass;
  private @Nullable AccessPass copyPass;

  private int unansweredCount;
  private long silentSinceMs;
  private long nextProbeMs;
  private boolean isUsingHttps;
  private boolean hasUdpReply;

  /** Whether the latest UDP reply showed an overload, which explains a later silence. */
  private boolean isPaced;

  private @Nullable Exchange latestExchange;

  /** The latest list request, while UDP has never worked and a timer is running for it. */
  private @Nullable Exchange firstListRequest;

  /**
   * Takes over {@code socket}, from any thread. There is no fallback until {@link #setUrls}.
   *
   * @param httpClientFactory called at most once, when UDP first fails
   */
  public FallbackTransport(
      UdpSocket socket,
      Credential credential,
      Supplier<HttpClient> httpClientFactory,
      LongSupplier clockMs,
      ReplyListener listener) {
    loop = socket.getChannel().eventLoop();
    this.listener = listener;
    this.clockMs = clockMs;
    this.credential = credential;
    https = new HttpsTransport(loop, httpClientFactory, clockMs, listener);
    udp = new UdpTrackerTransport(socket, credential, new UdpListener());
    udpCheck = new UdpCheck(loop, this::sendCheckProbe, this::postLatestExchange);
  }

  /** Sets the base URLs of the trackers' exchange listeners. */
  public void setUrls(List<URI> urls) {
    https.setUrls(urls);
  }

  /** Lets a silence after a UDP reply lead to HTTPS in seconds, if none of these answers. */
  public void setTrackers(TrackerDirectory trackers) {
    udpCheck.setDirectory(trackers);
  }

  /** Switches to a renewed credential, from any thread. */
  public void setCredential(Credential renewed) {
    credential = renewed;
    udp.setCredential(renewed);
  }

  /** Sets the pass that goes with every exchange; null while no title is open. */
  public void setAccessPass(@Nullable AccessPass pass) {
    accessPass = pass;
  }

  /** Sets the pass that goes with a copier's demand instead. */
  public void setCopyPass(AccessPass pass) {
    copyPass = pass;
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    long nowMs = clockMs.getAsLong();
    if (unansweredCount == 0) {
      silentSinceMs = nowMs;
    }
    probeTargets.remove(tracker);
    probeTargets.add(tracker);
    if (probeTargets.size() > MAX_PROBE_TARGET_COUNT) {
      probeTargets.remove(probeTargets.iterator().next());
    }
    latestExchange = exchange;
    udp.setAccessPass(selectPass(exchange));
    boolean isSilent =
        unansweredCount >= MIN_UNANSWERED_COUNT && nowMs - silentSinceMs >= MIN_SILENCE_MS;
    if (!isSilent || !https.trySend(credential, selectPass(exchange), exchange)) {
      if (hasUdpReply && !isPaced && !isSilent) {
        udpCheck.scheduleCheck(exchange.shardId(), tracker, nowMs);
      }
      unansweredCount = Math.min(unansweredCount + 1, MIN_UNANSWERED_COUNT);
      udp.send(tracker, exchange);
      watchFirstListRequest(exchange);
    } else if (!isUsingHttps) {
      LOGGER.info("No tracker answers over UDP; trying HTTPS");
      isUsingHttps = true;
      nextProbeMs = nowMs + PROBE_INTERVAL_MS;
    } else if (nowMs >= nextProbeMs) {
      nextProbeMs = nowMs + PROBE_INTERVAL_MS;
      probeTargets.forEach(target -> udp.send(target, createProbe(exchange)));
    }
  }

  public void sendProbe(Endpoint tracker, Probe probe) {
    udp.sendProbe(tracker, probe);
  }

  private @Nullable AccessPass selectPass(Exchange exchange) {
    return exchange.isCopier() && exchange.demand() != null ? copyPass : accessPass;
  }

  private void sendCheckProbe(Endpoint tracker) {
    if (!isClosed) {
      udp.sendProbe(tracker, new Probe(ThreadLocalRandom.current().nextLong(), false));
    }
  }

  private void postLatestExchange() {
    if (!isClosed && latestExchange != null) {
      unansweredCount = MIN_UNANSWERED_COUNT;
      https.trySend(credential, selectPass(latestExchange), latestExchange);
    }
  }

  /** A viewer behind a firewall that blocks UDP cannot wait for four datagrams to start playing. */
  private void watchFirstListRequest(Exchange exchange) {
    if (hasUdpReply || !exchange.purpose().isListRequest()) {
      return;
    }
    if (firstListRequest == null) {
      var unused = loop.schedule(this::postFirstListRequest, MIN_SILENCE_MS, TimeUnit.MILLISECONDS);
    }
    firstListRequest = exchange;
  }

  private void postFirstListRequest() {
    if (!hasUdpReply && !isClosed && firstListRequest != null) {
      unansweredCount = MIN_UNANSWERED_COUNT;
      https.trySend(credential, accessPass, firstListRequest);
    }
    firstListRequest = null;
  }

  /** May be called from any thread. */
  @Override
  public void close() {
    isClosed = true;
    udp.close();
    if (!loop.isShuttingDown()) {
      loop.execute(https::close);
    }
  }

  /**
   * An audit without an echo is always refused, so it changes nothing. Its foreign incarnation
   * makes the client ignore the refusal.
   */
  private static Exchange createProbe(Exchange exchange) {
    return new Exchange(
        exchange.shardId(),
        ~exchange.incarnation(),
        1,
        Purpose.AUDIT,
        Stamp.NONE,
        0,
        null,
        null,
        Usage.NONE,
        0);
  }

  private final class UdpListener implements ReplyListener {
    @Override
    public void onReply(Reply reply) {
      if (isUsingHttps) {
        LOGGER.info("A tracker answers over UDP again");
      }
      isUsingHttps = false;
      isPaced = reply.paceMs() > 0;
      udpCheck.cancelCheck();
      hasUdpReply = true;
      unansweredCount = 0;
      listener.onReply(reply);
    }

    @Override
    public void onCredentialRejected() {
      udpCheck.cancelCheck();
      hasUdpReply = true;
      unansweredCount = 0;
      listener.onCredentialRejected();
    }

    @Override
    public void onTraversalMessage(TrackerMessage message) {
      udpCheck.cancelCheck();
      listener.onTraversalMessage(message);
    }

    @Override
    public void onPunch(long leaseId, Endpoint origin) {
      listener.onPunch(leaseId, origin);
    }
  }
}
