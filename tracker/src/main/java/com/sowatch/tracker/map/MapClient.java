package com.sowatch.tracker.map;

import com.sowatch.admin.AdminClient;
import com.sowatch.alto.MapChanges;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The operator's client of the map routes. A change that is retried on another tracker takes effect
 * once. A null {@code ispName} selects the operator's maps instead of an ISP's feed.
 */
public record MapClient(AdminClient client) {
  /** The status of a push that exceeds {@code maxDroppedPercent}. */
  public static final int DROPPED_PREFIXES_STATUS = 428;

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 100_000;

  /** A full map or a patch. {@code body} must be repeatable; a network map's needs a length. */
  public record Document(BodyPublisher body, boolean isPatch) {
    public static Document fromFile(Path file, boolean isPatch) throws IOException {
      return new Document(BodyPublishers.ofFile(file), isPatch);
    }
  }

  /**
   * The options of a change.
   *
   * @param expectedVersion if not null, the change applies only while this version is current
   * @param newVersion if not null, the number for a push of full maps that recovers a cluster
   * @param message text for the history
   */
  public record ChangeOptions(
      @Nullable Long expectedVersion, @Nullable Long newVersion, @Nullable String message) {
    public static final ChangeOptions NONE = new ChangeOptions(null, null, null);
  }

  /** Publishes the documents that are not null as one version. */
  public VersionInfo pushMaps(
      @Nullable Document network,
      @Nullable Document costs,
      @Nullable String ispName,
      ChangeOptions options)
      throws IOException {
    return sendPush(
        network, costs, new Query("").addParameter("isp", ispName), options, VersionInfo.class);
  }

  /**
   * Like {@link #pushMaps}, unless that drops more than {@code maxDroppedPercent} of the prefixes.
   */
  public VersionInfo pushMapsWithinLimit(
      @Nullable Document network,
      @Nullable Document costs,
      @Nullable String ispName,
      ChangeOptions options,
      int maxDroppedPercent)
      throws IOException {
    Query query =
        new Query("")
            .addParameter("isp", ispName)
            .addParameter("max_dropped_percent", maxDroppedPercent);
    return sendPush(network, costs, query, options, VersionInfo.class);
  }

  public PushPreview previewPush(
      @Nullable Document network,
      @Nullable Document costs,
      @Nullable String ispName,
      ChangeOptions options)
      throws IOException {
    Query query = new Query("").addParameter("isp", ispName).addParameter("dry_run", true);
    return sendPush(network, costs, query, options, PushPreview.class);
  }

  /** Copies one source's {@code name}, "network-map" or "cost-map", to {@code output}. */
  public void exportMap(String name, long version, @Nullable String ispName, OutputStream output)
      throws IOException {
    Query query =
        new Query("/export/" + name).addParameter("version", version).addParameter("isp", ispName);
    try (InputStream body =
        client.sendRequest(query.formatPath(), request -> request.timeout(TIMEOUT)).body()) {
      IdleWatchdog.guardInput(body, IdleWatchdog.DEFAULT_TIMEOUT).transferTo(output);
    }
  }

  private <T> T sendPush(
      @Nullable Document network,
      @Nullable Document costs,
      Query query,
      ChangeOptions options,
      Class<T> type)
      throws IOException {
    BodyPublisher networkBody = network == null ? BodyPublishers.noBody() : network.body();
    BodyPublisher costBody = costs == null ? BodyPublishers.noBody() : costs.body();
    query
        .addParameter("network", getKind(network))
        .addParameter("network_length", networkBody.contentLength())
        .addParameter("costs", getKind(costs))
        .addParameter("as_version", options.newVersion())
        .addOptions(options);
    return sendRequest("POST", query, BodyPublishers.concat(networkBody, costBody), type);
  }

  private static @Nullable String getKind(@Nullable Document document) {
    if (document == null) {
      return null;
    }
    return document.isPatch() ? "patch" : "full";
  }

  /** Publishes the content of {@code version} as a new version. */
  public VersionInfo revertMaps(long version, ChangeOptions options) throws IOException {
    Query query = new Query("/revert").addParameter("to", version).addOptions(options);
    return sendRequest("POST", query, BodyPublishers.noBody(), VersionInfo.class);
  }

  public VersionInfo removeFeed(String ispName, ChangeOptions options) throws IOException {
    Query query = new Query("/feed").addParameter("isp", ispName).addOptions(options);
    return sendRequest("DELETE", query, BodyPublishers.noBody(), VersionInfo.class);
  }

  /** Starts or replaces a subscription, or ends it if {@code subscription} is null. */
  public void setSubscription(@Nullable String ispName, @Nullable Subscription subscription)
      throws IOException {
    Query query = new Query("/subscription").addParameter("isp", ispName);
    if (subscription == null) {
      sendRequest("DELETE", query, BodyPublishers.noBody(), Object.class);
    } else {
      sendRequest("PUT", query, BodyPublishers.ofString(Json.toText(subscription)), Object.class);
    }
  }

  public VersionInfo getActiveVersion() throws IOException {
    return client.getJson(AdminRoutes.PATH + "/version", VersionInfo.class);
  }

  public MapStatus getStatus() throws IOException {
    return client.getJson(AdminRoutes.PATH, MapStatus.class);
  }

  /** Returns the versions that the answering tracker retains, oldest first. */
  public List<VersionInfo> listVersions() throws IOException {
    return List.of(client.getJson(AdminRoutes.PATH + "/history", VersionInfo[].class));
  }

  /** By default {@code to} is the active version, and {@code from} the one before {@code to}. */
  public MapChanges listChanges(@Nullable Long from, @Nullable Long to, int maxDetailCount)
      throws IOException {
    Query query =
        new Query("/diff")
            .addParameter("from", from)
            .addParameter("to", to)
            .addParameter("limit", maxDetailCount);
    return sendRequest("GET", query, BodyPublishers.noBody(), MapChanges.class);
  }

  private <T> T sendRequest(String method, Query query, BodyPublisher body, Class<T> type)
      throws IOException {
    Duration timeout = TIMEOUT.plusSeconds(body.contentLength() / MIN_UPLOAD_BYTES_PER_SECOND);
    Consumer<HttpRequest.Builder> customizer =
        request -> request.method(method, body).timeout(timeout);
    String path = query.formatPath();
    try (InputStream response =
        (method.equals("GET")
                ? client.sendRequest(path, customizer)
                : client.sendWrite(path, customizer))
            .body()) {
      return Json.MAPPER.readValue(
          IdleWatchdog.guardInput(response, IdleWatchdog.DEFAULT_TIMEOUT), type);
    } catch (JacksonException e) {
      throw new IOException("invalid response: " + Json.describeError(e), e);
    }
  }

  private static final class Query {
    private final StringJoiner text;

    Query(String route) {
      text = new StringJoiner("&", AdminRoutes.PATH + route + "?", "");
    }

    Query addParameter(String name, @Nullable Object value) {
      if (value != null) {
        text.add(name + "=" + AdminClient.encodeText(value.toString()));
      }
      return this;
    }

    Query addOptions(ChangeOptions options) {
      return addParameter("request_id", ThreadLocalRandom.current().nextLong(Long.MAX_VALUE))
          .addParameter("if_version", options.expectedVersion())
          .addParameter("message", options.message());
    }

    String formatPath() {
      return text.toString();
    }
  }
}
