package com.sowatch.admin;

import com.sowatch.source.net.DirectedClient;
import com.sowatch.source.net.MultiAddressClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reaches every address of the trackers' host names. Thread-safe. */
final class TrackerConnections implements AutoCloseable {
  /** {@code address} is null for the first one, the only one that the JDK's client uses. */
  record Target(URI url, @Nullable InetAddress address) {
    @Override
    public String toString() {
      return url + (address == null ? "" : " at " + address.getHostAddress());
    }
  }

  private record Probe(Target target, Duration timeout) {}

  private static final Duration MAX_UNPROBED_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** An upload fills the uplink's queue, in which each of a probe's three round trips waits. */
  private static final Duration UPLOAD_PROBE_TIMEOUT = Duration.ofSeconds(40);

  private static final long MIN_UPLOAD_BYTES = 100_000;

  private final HttpClient client;
  private final MultiAddressClient.Resolver resolver;
  private final Map<URI, Target> preferredTargets = new ConcurrentHashMap<>();
  private final Map<Probe, FutureTask<Boolean>> latestProbes = new ConcurrentHashMap<>();
  private @Nullable DirectedClient directedClient;
  private boolean isClosed;

  TrackerConnections(HttpClient client, MultiAddressClient.Resolver resolver) {
    this.client = client;
    this.resolver = resolver;
  }

  /** Returns at least one target, the preferred one first. */
  List<Target> listTargets(URI url) {
    List<Target> targets = new ArrayList<>(List.of(new Target(url, null)));
    MultiAddressClient.resolveAddresses(client, resolver, url).stream()
        .skip(1)
        .forEach(address -> targets.add(new Target(url, address)));
    Collections.rotate(targets, -Math.max(0, targets.indexOf(preferredTargets.get(url))));
    return targets;
  }

  void preferTarget(Target target) {
    preferredTargets.put(target.url, target);
  }

  void preferNextTarget(URI url) {
    listTargets(url).stream().skip(1).findFirst().ifPresent(this::preferTarget);
  }

  /**
   * A request that may take minutes ends as soon as its tracker no longer answers probes, since a
   * paused process or a host without power closes no connection.
   */
  HttpResponse<InputStream> sendRequest(Target target, HttpRequest request)
      throws IOException, InterruptedException {
    if (request.timeout().filter(each -> each.compareTo(MAX_UNPROBED_TIMEOUT) <= 0).isPresent()) {
      return sendUnprobedRequest(target, request);
    }
    var response = new FutureTask<>(() -> sendUnprobedRequest(target, request));
    Thread.startVirtualThread(response);
    try {
      while (true) {
        try {
          return response.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          if (isSilent(target, selectProbeTimeout(request)) && response.cancel(true)) {
            throw new HttpTimeoutException("the tracker has stopped answering");
          }
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } finally {
      response.cancel(true);
    }
  }

  /** The waiting requests share one probe, since each takes a client with its own threads. */
  private boolean isSilent(Target target, Duration timeout)
      throws InterruptedException, ExecutionException {
    return latestProbes
        .compute(
            new Probe(target, timeout),
            (_, latest) -> {
              if (latest != null && !latest.isDone()) {
                return latest;
              }
              var probe = new FutureTask<>(() -> runProbe(target, timeout));
              Thread.startVirtualThread(probe);
              return probe;
            })
        .get();
  }

  /** Returns whether it timed out. Even a refused connection shows that the host is there. */
  private boolean runProbe(Target target, Duration timeout) throws InterruptedException {
    // Unlike client, it has no connect timeout, which a queue or one lost packet can exceed.
    HttpClient probeClient =
        HttpClient.newBuilder().version(client.version()).sslContext(client.sslContext()).build();
    try (var connections = new TrackerConnections(probeClient, resolver)) {
      var probe = HttpRequest.newBuilder(target.url.resolve("/health")).timeout(timeout);
      connections.sendUnprobedRequest(target, probe.build()).body().close();
      return false;
    } catch (IOException e) {
      return e instanceof HttpTimeoutException;
    }
  }

  private static Duration selectProbeTimeout(HttpRequest request) {
    long byteCount = request.bodyPublisher().map(BodyPublisher::contentLength).orElse(0L);
    return byteCount < 0 || byteCount >= MIN_UPLOAD_BYTES ? UPLOAD_PROBE_TIMEOUT : PROBE_TIMEOUT;
  }

  private HttpResponse<InputStream> sendUnprobedRequest(Target target, HttpRequest request)
      throws IOException, InterruptedException {
    return target.address == null
        ? client.send(request, HttpResponse.BodyHandlers.ofInputStream())
        : getDirectedClient().sendRequest(target.address, request);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    client.shutdownNow();
    if (directedClient != null) {
      directedClient.close();
    }
  }

  private synchronized DirectedClient getDirectedClient() throws IOException {
    if (isClosed) {
      throw new IOException("the client is closed");
    }
    if (directedClient == null) {
      directedClient = new DirectedClient(client, Thread::startVirtualThread);
    }
    return directedClient;
  }
}
