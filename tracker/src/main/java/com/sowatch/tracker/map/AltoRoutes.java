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
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Serves the active version under /alto, by RFC 7285 and RFC 8895. */
final class AltoRoutes {
  static final String PATH_PREFIX = "/alto/";

  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(15);

  private final MapReplica replica;
  private final MapSynchronizer synchronizer;
  private final PinnedVersions pins;

  AltoRoutes(MapReplica replica, MapSynchronizer synchronizer, PinnedVersions pins) {
    this.pins = pins;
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
          pool.wrapHandler(call -> handleCall(http, resource, call)));
    }
  }

  private void handleCall(HttpService http, AltoResource resource, HttpCall call)
      throws IOException, InterruptedException {
    try {
      if (resource == AltoResource.UPDATES) {
        streamUpdates(http, new UpdateStream(readRequest(call)), call);
      } else {
        createResponse(resource, call).writeTo(call.startStream(resource.getMediaType()));
      }
    } catch (AltoException e) {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      AltoService.formatError(e).writeTo(body);
      call.sendBytes(400, AltoResource.ERROR_MEDIA_TYPE, body.toByteArray());
    } finally {
      pins.unpinVersions();
    }
  }

  private ResponseBody createResponse(AltoResource resource, HttpCall call)
      throws IOException, InterruptedException {
    MapVersion version = synchronizer.awaitLocalHead();
    pins.pinVersions(List.of(version.getVersion()));
    AltoService service = createService(version);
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

  private void streamUpdates(HttpService http, UpdateStream stream, HttpCall call)
      throws IOException, InterruptedException {
    synchronizer.awaitLocalHead();
    OutputStream output = call.startStream(AltoResource.UPDATES.getMediaType());
    stream.writeOpening(output);
    long sentVersion = 0;
    while (true) {
      MapVersion version = replica.awaitVersion(sentVersion + 1, KEEP_ALIVE_INTERVAL);
      // The credential may have expired, or its key may have been removed.
      http.checkAccess(call, Access.SERVER);
      if (version.getVersion() > sentVersion) {
        pins.pinVersions(
            List.of(sentVersion > 0 ? sentVersion : version.getVersion(), version.getVersion()));
        stream.writeUpdates(createService(version), output);
        sentVersion = version.getVersion();
        pins.pinVersions(List.of(sentVersion));
      } else {
        stream.writeKeepAlive(output);
      }
    }
  }

  private static AltoService createService(MapVersion version) {
    return new AltoService(
        version.topology().getMaps(), version.getVersion(), version.info().formatTag());
  }
}
