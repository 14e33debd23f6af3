package com.sowatch.tracker.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.io.Json;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.ExchangeJson;
import com.sowatch.replication.Messenger;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes an exchange to its shard's leader, on this node or another. An HTTPS client therefore needs
 * one URL and one connection, whatever the routing.
 */
final class ExchangeForwarder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeForwarder.class);
  private static final String REQUEST_NAME = "exchange";
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 3;

  private record ForwardedExchange(
      String credential, @Nullable String accessPass, Endpoint origin, String exchange) {}

  private final DataPlane dataPlane;
  private final NodeState node;
  private final Messenger messenger;

  ExchangeForwarder(DataPlane dataPlane, NodeState node, Messenger messenger) {
    this.dataPlane = dataPlane;
    this.node = node;
    this.messenger = messenger;
    messenger.registerHandler(REQUEST_NAME, (_, request) -> handleForwarded(request));
  }

  /** Blocks for the reply. Returns null where a datagram would get none. */
  @Nullable Reply routeExchange(AuthorizedExchange request, Endpoint origin)
      throws InterruptedException {
    Exchange exchange = request.getExchange();
    if (dataPlane.getLedShardIds().contains(exchange.shardId())) {
      return awaitReply(dataPlane.submitExchange(request, origin));
    }
    AccessPass pass = request.getAccessPass();
    byte[] message =
        Json.toBytes(
            new ForwardedExchange(
                request.getCredential().toText(),
                pass == null ? null : pass.toText(),
                origin,
                new String(ExchangeJson.encodeExchange(exchange), UTF_8)));
    Set<Integer> triedNodeIds = new HashSet<>();
    Reply reply = node.context.refuseAsNonLeader(exchange);
    boolean isOutcomeUnknown = false;
    while (isNotLeader(reply) && triedNodeIds.size() < MAX_ATTEMPT_COUNT) {
      Integer nodeId = findUntriedNode(reply.route(), triedNodeIds);
      if (nodeId == null) {
        break;
      }
      triedNodeIds.add(nodeId);
      Reply answer =
          awaitReply(
              messenger
                  .sendRequest(nodeId, REQUEST_NAME, message, ATTEMPT_TIMEOUT)
                  .thenApply(ExchangeJson::decodeReply));
      isOutcomeUnknown |= answer == null;
      // A starting tracker has no route yet.
      reply = answer == null || (isNotLeader(answer) && answer.route() == null) ? reply : answer;
    }
    return isOutcomeUnknown && isNotLeader(reply) ? null : reply;
  }

  private CompletableFuture<byte[]> handleForwarded(byte[] message) {
    ForwardedExchange forwarded = Json.MAPPER.readValue(message, ForwardedExchange.class);
    try {
      AuthorizedExchange request =
          AuthorizedExchange.authorize(
              node.keyRing.verifyCredential(forwarded.credential(), Instant.now()),
              forwarded.accessPass() == null ? null : AccessPass.parse(forwarded.accessPass()),
              ExchangeJson.decodeExchange(forwarded.exchange().getBytes(UTF_8)));
      return dataPlane
          .submitExchange(request, forwarded.origin())
          .thenApply(ExchangeJson::encodeReply);
    } catch (RejectedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private @Nullable Integer findUntriedNode(@Nullable Route route, Set<Integer> triedNodeIds) {
    for (Endpoint replica : route == null ? List.<Endpoint>of() : route.replicas()) {
      for (var entry : node.endpointsByNodeId.entrySet()) {
        if (entry.getValue().contains(replica) && !triedNodeIds.contains(entry.getKey())) {
          return entry.getKey();
        }
      }
    }
    return null;
  }

  private static boolean isNotLeader(Reply reply) {
    return reply.refusal() != null && reply.refusal().reason().isFromNonLeader();
  }

  private static @Nullable Reply awaitReply(CompletableFuture<Reply> future)
      throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      LOGGER.debug("An exchange got no reply", e);
      return null;
    }
  }
}
