package com.sowatch.source;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A server's logic toward the trackers: it registers its titles and a budget with every shard, so
 * that any shard can host any swarm. Single-threaded and free of I/O; call {@link #poll} after
 * every other method.
 */
public final class ServerAgent implements TrackerClient.Delegate {
  /** A new title may reach every server at once; they spread their reports over this time. */
  static final int ADDITION_SPREAD_MS = 500;

  /** A starting server registers with this many shards at once, and with the others in turn. */
  static final int MAX_IMMEDIATE_SHARD_COUNT = 12;

  static final int MIN_REGISTRATION_SPACING_MS = 200;

  private final TrackerClient client;
  private final RandomGenerator random;
  private final BitSet confirmedShardIds = new BitSet();
  private BitSet registeredTitleIds = new BitSet();
  private boolean isStopping;
  private @Nullable Connectivity connectivity;

  /**
   * Creates the agent of a server that holds no title yet.
   *
   * @param incarnation random for each start of the process
   * @param port the server's HTTP port
   */
  public ServerAgent(
      long incarnation,
      int port,
      int slotCount,
      TrackerDirectory directory,
      TrackerTransport transport,
      RandomGenerator random,
      long nowMs) {
    Arguments.checkRange("slotCount", slotCount, 1, Limits.MAX_SLOT_COUNT);
    this.random = random;
    // A server keeps no record of its starts: it learns from the shards what is still leased.
    TrackerTransport reporter =
        (tracker, exchange) -> transport.send(tracker, exchange.withConnectivity(connectivity));
    client =
        new TrackerClient(
            incarnation, port, slotCount, true, directory, reporter, this, random, nowMs);
    client.actAsServer();
    for (int shardId = 0; shardId < directory.getShardCount(); shardId++) {
      client.openLink(directory.getRoute(shardId), nowMs);
    }
    spreadRegistrations(nowMs);
  }

  /**
   * Servers and shards both grow with the viewers, so the registrations of a fleet's start grow
   * with the square. See journal/large-clusters.md.
   */
  private void spreadRegistrations(long nowMs) {
    List<TrackerLink> links = client.getLinks();
    if (links.size() <= MAX_IMMEDIATE_SHARD_COUNT) {
      return;
    }
    // The spacing differs between servers, because each reports to all shards after its last one.
    int spacingMs = random.nextInt(MIN_REGISTRATION_SPACING_MS, 2 * MIN_REGISTRATION_SPACING_MS);
    int firstIndex = random.nextInt(links.size());
    for (int turn = 1; turn <= links.size() - MAX_IMMEDIATE_SHARD_COUNT; turn++) {
      links.get((firstIndex + turn) % links.size()).schedule.pause(turn * spacingMs, nowMs);
    }
  }

  /** Replaces the set of whole titles that the server holds. */
  public void setTitles(BitSet titleIds, long nowMs) {
    Arguments.checkRange("highest title id", titleIds.length() - 1, -1, Limits.MAX_TITLE_ID);
    BitSet changedTitleIds = (BitSet) titleIds.clone();
    changedTitleIds.xor(registeredTitleIds);
    if (!changedTitleIds.isEmpty() && !isStopping) {
      boolean isUrgent =
          registeredTitleIds.isEmpty() || registeredTitleIds.intersects(changedTitleIds);
      registeredTitleIds = (BitSet) titleIds.clone();
      List<Holding> holdings = buildHoldings(changedTitleIds);
      for (TrackerLink link : client.getLinks()) {
        if (isUrgent || link.pendingExchange != null) {
          registerHoldings(link, holdings, nowMs);
        } else {
          holdings.forEach(link.holdings::putWholeHolding);
          link.schedule.requestSend(nowMs + random.nextInt(ADDITION_SPREAD_MS));
        }
      }
    }
  }

  public void setSlotCount(int slotCount, long nowMs) {
    client.setSlotCount(slotCount, nowMs);
  }

  /** See {@link TrackerClient#setSlotRate}. */
  public void setSlotRate(long bitsPerSecond) {
    client.setSlotRate(bitsPerSecond);
  }

  /** Sets where viewers of the other address family connect. */
  public void setAlternateEndpoint(@Nullable Endpoint endpoint) {
    client.setAlternateEndpoint(endpoint);
  }

  /** Sets the key with which the server serves pieces. Call before the first poll. */
  public void setKeyFingerprint(KeyFingerprint fingerprint) {
    connectivity = new Connectivity(Reachability.OPEN, 0, false, null, fingerprint);
  }

  public void setLoadPercent(int loadPercent) {
    client.setLoadPercent(loadPercent);
  }

  /** Asks the shards to move every viewer elsewhere. */
  public void stop(long nowMs) {
    isStopping = true;
    client.getLinks().forEach(link -> client.closeLink(link, nowMs));
  }

  /** Returns whether, after {@link #stop}, no shard has a lease on this server any more. */
  public boolean isStopped() {
    return client.getLinks().isEmpty();
  }

  /** Returns whether every shard has confirmed this process's registration. */
  public boolean isRegistered() {
    return confirmedShardIds.cardinality() >= client.getLinks().size();
  }

  public void onReply(Reply reply, long nowMs) {
    client.onReply(reply, nowMs);
  }

  @Override
  public void onReply(
      TrackerLink link, Exchange exchange, long firstSentMs, Reply reply, long nowMs) {
    // The link ignores a stale leader's route, whose logged shard count may be the higher one.
    Route route = link.search.getRoute();
    if (reply.route() != null && reply.route().shardCount() > route.shardCount()) {
      route = reply.route();
    }
    for (int shardId = client.getLinks().size();
        shardId < route.shardCount() && !isStopping;
        shardId++) {
      // Any tracker answers with the route of a shard that it does not lead.
      registerHoldings(
          client.openLink(new Route(shardId, 0, route.shardCount(), route.replicas()), nowMs),
          buildHoldings(registeredTitleIds),
          nowMs);
    }
    if (reply.acknowledgement() != null && reply.acknowledgement().isEchoFresh()) {
      confirmedShardIds.set(link.getShardId());
      if (isRegistered()) {
        client.endRestartHold();
      }
    }
  }

  /** Sends what is due, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    return client.poll(nowMs);
  }

  @Override
  public TrackerClient.Request buildRequest(TrackerLink link, long nowMs) {
    return TrackerClient.Request.HEARTBEAT;
  }

  private static void registerHoldings(TrackerLink link, List<Holding> holdings, long nowMs) {
    holdings.forEach(link.holdings::putWholeHolding);
    link.requestExchange(nowMs);
  }

  /** Returns the registered titles of each scope that contains one of {@code titleIds}. */
  private List<Holding> buildHoldings(BitSet titleIds) {
    List<Holding> holdings = new ArrayList<>();
    for (int titleId = titleIds.nextSetBit(0); titleId >= 0; ) {
      int scope = titleId / Limits.TITLES_PER_SCOPE;
      int endTitleId = (scope + 1) * Limits.TITLES_PER_SCOPE;
      BitSet items = registeredTitleIds.get(endTitleId - Limits.TITLES_PER_SCOPE, endTitleId);
      holdings.add(new Holding(scope, RangeSet.fromBits(items)));
      titleId = titleIds.nextSetBit(endTitleId);
    }
    return holdings;
  }
}
