package com.sowatch.tracker.map;

import com.sowatch.http.HttpError;
import com.sowatch.protocol.Json;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The subscriptions and their statuses in the control table, by source name. */
record Subscriptions(MapCluster cluster) {
  private static final String SUBSCRIPTION_PREFIX = "maps/subscriptions/";
  private static final String STATUS_PREFIX = "maps/statuses/";

  Map<String, Subscription> listLocalSubscriptions() {
    return parseSubscriptions(cluster::readLocalValues);
  }

  /** {@code table} returns the entries whose keys have a prefix. */
  static Map<String, Subscription> parseSubscriptions(Function<String, Map<String, String>> table) {
    Map<String, Subscription> subscriptions = new TreeMap<>();
    table
        .apply(SUBSCRIPTION_PREFIX)
        .forEach((key, value) ->
            subscriptions.put(
                key.substring(SUBSCRIPTION_PREFIX.length()),
                Json.MAPPER.readValue(value, Subscription.class)));
    return subscriptions;
  }

  @Nullable Subscription readSubscription(String sourceName) throws IOException {
    String value = cluster.readLatestValue(SUBSCRIPTION_PREFIX + sourceName);
    return value == null ? null : Json.MAPPER.readValue(value, Subscription.class);
  }

  /** Null ends the subscription. */
  void writeSubscription(String sourceName, @Nullable Subscription subscription)
      throws IOException {
    writeValue(STATUS_PREFIX + sourceName, null);
    writeValue(
        SUBSCRIPTION_PREFIX + sourceName, subscription == null ? null : Json.toText(subscription));
  }

  String getLocalStatus(String sourceName) {
    String key = STATUS_PREFIX + sourceName;
    return cluster.readLocalValues(key).getOrDefault(key, "connecting");
  }

  void writeStatus(String sourceName, String status) throws IOException {
    writeValue(STATUS_PREFIX + sourceName, status);
  }

  private void writeValue(String key, @Nullable String value) throws IOException {
    if (!cluster.compareAndSet(key, cluster.readLatestValue(key), value)) {
      throw new HttpError(409, key + " was changed concurrently; try again");
    }
  }
}
