package com.sowatch.tracker.map;

import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.WriteGuard;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The subscriptions and their statuses in the control table, by source name. */
record Subscriptions(MapCluster cluster) {
  static final String SUBSCRIPTION_PREFIX = "maps/subscriptions/";
  private static final String STATUS_PREFIX = "maps/statuses/";
  private static final String SESSION_PREFIX = "maps/sessions/";

  Map<String, Subscription> listLocalSubscriptions() {
    Map<String, Subscription> subscriptions = new TreeMap<>();
    cluster
        .readLocalValues(SUBSCRIPTION_PREFIX)
        .forEach((key, value) ->
            subscriptions.put(
                key.substring(SUBSCRIPTION_PREFIX.length()),
                Json.MAPPER.readValue(value, Subscription.class)));
    return subscriptions;
  }

  @Nullable Subscription readSubscription(String sourceName) throws IOException {
    return parseSubscription(cluster.readLatestValue(SUBSCRIPTION_PREFIX + sourceName));
  }

  static @Nullable Subscription getSubscription(MapCluster.Table table, String sourceName) {
    return parseSubscription(table.getValue(SUBSCRIPTION_PREFIX + sourceName));
  }

  private static @Nullable Subscription parseSubscription(@Nullable String value) {
    return value == null ? null : Json.MAPPER.readValue(value, Subscription.class);
  }

  /** Null ends the subscription. */
  void writeSubscription(WriteGuard guard, String sourceName, @Nullable Subscription subscription)
      throws IOException {
    cluster.runTransaction(table -> putSubscription(table, guard, sourceName, subscription));
  }

  /** Also ends the follower's session. Returns false if the request has already committed. */
  private static boolean putSubscription(
      MapCluster.Table table,
      WriteGuard guard,
      String sourceName,
      @Nullable Subscription subscription) {
    if (!table.claimSource(guard, sourceName)) {
      return false;
    }
    table.putValue(STATUS_PREFIX + sourceName, null);
    table.putValue(SESSION_PREFIX + sourceName, null);
    table.putValue(
        SUBSCRIPTION_PREFIX + sourceName, subscription == null ? null : Json.toText(subscription));
    return true;
  }

  /**
   * Returns a fencing token for one connection to the upstream server. Whatever an earlier
   * connection has received, on any tracker, can no longer be published.
   */
  String startSession(String sourceName, Subscription subscription) throws IOException {
    String sessionId = UUID.randomUUID().toString();
    return cluster.runTransaction(table -> {
      checkSubscription(table, sourceName, subscription);
      table.putValue(SESSION_PREFIX + sourceName, sessionId);
      return sessionId;
    });
  }

  static void checkSubscription(MapCluster.Table table, String sourceName, Subscription expected)
      throws HttpError {
    if (!expected.equals(getSubscription(table, sourceName))) {
      throw new HttpError(409, "the subscription of " + sourceName + " has changed");
    }
  }

  static void checkSession(MapCluster.Table table, String sourceName, String sessionId)
      throws HttpError {
    if (!sessionId.equals(table.getValue(SESSION_PREFIX + sourceName))) {
      throw new HttpError(409, "the subscription of " + sourceName + " has another follower");
    }
  }

  boolean isLocalSession(String sourceName, String sessionId) {
    String key = SESSION_PREFIX + sourceName;
    return sessionId.equals(cluster.readLocalValues(key).get(key));
  }

  String getLocalStatus(String sourceName) {
    String key = STATUS_PREFIX + sourceName;
    return cluster.readLocalValues(key).getOrDefault(key, "connecting");
  }

  void writeStatus(String sourceName, String sessionId, String status) throws IOException {
    cluster.runTransaction(table -> {
      checkSession(table, sourceName, sessionId);
      table.putValue(STATUS_PREFIX + sourceName, status);
      return status;
    });
  }
}
