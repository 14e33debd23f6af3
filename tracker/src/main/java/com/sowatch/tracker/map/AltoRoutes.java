package com.sowatch.tracker.map;

import com.sowatch.alto.Address;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.json.JsonInput;
import com.sowatch.alto.service.AltoResource;
import com.sowatch.alto.service.AltoService;
import com.sowatch.alto.service.ResponseBody;
import com.sowatch.alto.service.UpdateStream;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpService;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Serves the active version under /alto, by RFC 7285 and RFC 8895. */
final class AltoRoutes {
  static final String PATH_PREFIX = "/alto/";

  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(15);

  /** A response keeps its version in memory, so slow clients must not hold too many. */
  private static final int MAX_PINNED_VERSION_COUNT = 4;

  private final MapReplica replica;
  private final MapSynchronizer synchronizer;
  private final Map<Thread, Long> pinnedVersions = new HashMap<>();

  AltoRoutes(MapReplica replica, MapSynchronizer synchronizer) {
    this.replica = replica;
    this.synchronizer = synchronizer;
  }

  void addRoutes(HttpService http, HandlerPool requestPool, HandlerPool streamPool) {
    for (AltoResource resource : AltoResource.values()) {
      HandlerPool pool = resource == AltoResource.UPDATES ? streamPool : requestPool;
      http.addRoute(
          resource.getRequestMediaType() == null ? "GET" : "POST",
          PATH_PREFIX + resource.getId(),
          Access.SERVER,
          pool.wrapHandler(call -> handleCall(resource, call)));
    }
  }

  private void handleCall(AltoResource resource, HttpCall call)
      throws IOException, InterruptedException {
    try {
      if (resource == AltoResource.UPDATES) {
        streamUpdates(new UpdateStream(readRequest(call)), call);
      } else {
        createResponse(resource, call).writeTo(call.startStream(resource.getMediaType()));
      }
    } catch (AltoException e) {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      AltoService.formatError(e).writeTo(body);
      call.sendBytes(400, AltoResource.ERROR_MEDIA_TYPE, body.toByteArray());
    } finally {
      unpinVersion();
    }
  }

  private ResponseBody createResponse(AltoResource resource, HttpCall call)
      throws IOException, InterruptedException {
    AltoService service = pinVersion(synchronizer.awaitLocalHead());
    return switch (resource) {
      case DIRECTORY -> service.getDirectory(getRequestUri(call));
      case NETWORK_MAP -> service.getNetworkMap();
      case COST_MAP -> service.getCostMap();
      case FILTERED_NETWORK_MAP -> service.filterNetworkMap(readRequest(call));
      case FILTERED_COST_MAP -> service.filterCostMap(readRequest(call));
      case ENDPOINT_PROPERTY -> service.findEndpointProperties(readRequest(call));
      case ENDPOINT_COST ->
          service.findEndpointCosts(
              readRequest(call), Address.fromInetAddress(call.getRemoteAddress().getAddress()));
      case UPDATES -> throw new IllegalStateException("an update stream has no single response");
    };
  }

  private JsonNode readRequest(HttpCall call) throws IOException {
    return JsonInput.readSmallDocument(call.getRequestBody());
  }

  /** Without a Host header, the directory has relative URIs, which RFC 7285 allows. */
  private static URI getRequestUri(HttpCall call) {
    String host = call.findRequestHeader("Host");
    String scheme = call.isSecure() ? "https" : "http";
    return URI.create((host == null ? "" : scheme + "://" + host) + PATH_PREFIX);
  }

  private void streamUpdates(UpdateStream stream, HttpCall call)
      throws IOException, InterruptedException {
    synchronizer.awaitLocalHead();
    OutputStream output = call.startStream(AltoResource.UPDATES.getMediaType());
    stream.writeOpening(output);
    long sentVersion = 0;
    while (true) {
      MapVersion version = replica.awaitVersion(sentVersion + 1, KEEP_ALIVE_INTERVAL);
      if (version.getVersion() > sentVersion) {
        stream.writeUpdates(pinVersion(version), output);
        sentVersion = version.getVersion();
      } else {
        stream.writeKeepAlive(output);
      }
    }
  }

  /** Disconnects the clients of the oldest version if too many versions are in use. */
  private synchronized AltoService pinVersion(MapVersion version) {
    pinnedVersions.put(Thread.currentThread(), version.getVersion());
    if (Set.copyOf(pinnedVersions.values()).size() > MAX_PINNED_VERSION_COUNT) {
      Long oldestVersion = Collections.min(pinnedVersions.values());
      for (Thread thread : Set.copyOf(pinnedVersions.keySet())) {
        if (pinnedVersions.remove(thread, oldestVersion)) {
          thread.interrupt();
        }
      }
    }
    return new AltoService(
        version.topology().getMaps(), version.getVersion(), version.info().formatTag());
  }

  private synchronized void unpinVersion() {
    pinnedVersions.remove(Thread.currentThread());
  }
}
