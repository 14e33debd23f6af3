package com.sowatch.server.account;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.ServerAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The servers of a cached title. A shard's new leader names only those that it has heard, so the
 * last answer before an outage may lack every server that stays up.
 *
 * @param named the servers of the latest answer
 * @param omitted those of earlier answers only, most recent first; they may be drained or gone
 * @param answerMs the time of the latest answer
 * @param namedMs the time of the latest answer with a server
 */
record TitleServers(
    List<ServerAddress> named, List<ServerAddress> omitted, long answerMs, long namedMs) {
  private static final int MAX_OMITTED_COUNT = 64;

  /** While trackers answer, a cached result is used only at an age of milliseconds. */
  private static final int MIN_OUTAGE_AGE_MS = 1_000;

  /**
   * The trackers name no server of a title with origins if they cannot reach it, and also if it has
   * been retired. Viewers of such a title try its former servers for this long.
   */
  private static final Duration FORMER_SERVER_RETENTION = Duration.ofDays(1);

  TitleServers(List<ServerAddress> named, long answerMs) {
    this(named, List.of(), answerMs, answerMs);
  }

  boolean isEmpty() {
    return named.isEmpty() && omitted.isEmpty();
  }

  TitleServers mergeAnswer(List<ServerAddress> servers, long nowMs) {
    Set<Long> serverIds = servers.stream().map(ServerAddress::serverId).collect(Collectors.toSet());
    int maxCount =
        Math.clamp(Limits.MAX_DESCRIPTOR_SERVER_COUNT - servers.size(), 0, MAX_OMITTED_COUNT);
    return new TitleServers(
        servers,
        Stream.concat(named.stream(), omitted.stream())
            .filter(server -> !serverIds.contains(server.serverId()))
            .limit(maxCount)
            .toList(),
        nowMs,
        servers.isEmpty() ? namedMs : nowMs);
  }

  /**
   * Returns the named servers, and after them the omitted ones if the answer is outdated or empty.
   */
  List<ServerAddress> listServers(UnaryOperator<ServerAddress> addressResolver, long nowMs) {
    List<ServerAddress> servers = named.stream().map(addressResolver).toList();
    boolean needsFormerServers =
        named.isEmpty() && nowMs >= namedMs && nowMs - namedMs < FORMER_SERVER_RETENTION.toMillis();
    if (omitted.isEmpty() || (nowMs < answerMs + MIN_OUTAGE_AGE_MS && !needsFormerServers)) {
      return servers;
    }
    // Viewers tell servers apart by endpoint, and another server may have taken one.
    Set<Endpoint> endpoints = new HashSet<>(servers.stream().map(ServerAddress::endpoint).toList());
    return Stream.concat(
            servers.stream(),
            omitted.stream().map(addressResolver).filter(each -> endpoints.add(each.endpoint())))
        .toList();
  }
}
