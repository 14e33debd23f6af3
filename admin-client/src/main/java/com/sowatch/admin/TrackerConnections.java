package com.sowatch.admin;

import com.sowatch.source.net.DirectedClient;
import com.sowatch.source.net.MultiAddressClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

  private final HttpClient client;
  private final MultiAddressClient.Resolver resolver;
  private final Map<URI, Target> preferredTargets = new ConcurrentHashMap<>();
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

  HttpResponse<InputStream> sendRequest(Target target, HttpRequest request)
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
