package com.sowatch.tracker.shard;

import com.sowatch.alto.Topology;
import com.sowatch.core.ReceivedReport;
import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.AuthenticSignal;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import org.jspecify.annotations.Nullable;

/** Passes a serving thread's authentic requests to its runtime, unless they lack a grant. */
final class RequestDispatcher implements TrackerCodec.KeyCache {
  private final NodeState node;
  private final ThreadKeys keys;
  private final ReplySender replies;
  private final ShardRuntime<ClientRequest> runtime;
  private final RefusalRateLimiter refusalLimiter = new RefusalRateLimiter();

  /** The sender that a shard has retained for the token of the current request. */
  private @Nullable DatagramSender knownSender;

  RequestDispatcher(
      NodeState node, ThreadKeys keys, ReplySender replies, ShardRuntime<ClientRequest> runtime) {
    this.node = node;
    this.keys = keys;
    this.replies = replies;
    this.runtime = runtime;
  }

  /** Call right after this thread has opened {@code request} with this cache. */
  void dispatchOwnRequest(OpenedRequest request) {
    switch (request.content) {
      case AuthorizedExchange exchange -> {
        DatagramSender sender = findOrCreateSender(exchange, request);
        if (checkGrant(exchange, sender, System.currentTimeMillis() / 1_000)) {
          runtime.handleExchange(sender, exchange.getExchange());
        }
      }
      case AuthenticSignal(Credential credential, Signal signal) -> {
        if (!runtime.forwardSignal(credential.token().peerId(), signal)) {
          node.metrics.drops.incrementCount(DropCause.UNROUTED_SIGNAL);
        }
      }
      default -> throw new IllegalArgumentException("request is neither an exchange nor a signal");
    }
  }

  /** Handles a request that another thread has opened. */
  void dispatchForwardedRequest(OpenedRequest request) {
    keys.refreshKeyRing();
    findKnownSender(request.token);
    dispatchOwnRequest(request);
  }

  /** Handles an exchange that did not arrive as a datagram. */
  void dispatchCall(AuthorizedExchange request, FutureSender sender) {
    keys.refreshKeyRing();
    if (checkGrant(request, sender, System.currentTimeMillis() / 1_000)) {
      runtime.submitExchange(sender, request.getExchange());
    }
  }

  @Override
  public @Nullable SessionKey findKey(Token token) {
    findKnownSender(token);
    return knownSender == null ? null : knownSender.getSessionKey();
  }

  private void findKnownSender(Token token) {
    knownSender =
        runtime.findSender(token.peerId()) instanceof DatagramSender sender
                && sender.hasToken(token, keys.getKeyRing())
            ? sender
            : null;
  }

  private DatagramSender findOrCreateSender(AuthorizedExchange request, OpenedRequest datagram) {
    Exchange exchange = request.getExchange();
    DatagramSender sender = knownSender;
    // An exchange without a leader may be held, and must then keep its own request length.
    if (sender == null
        || !sender.hasRoute(datagram.origin, datagram.destination)
        || (exchange.demand() != null && !sender.hasVerifiedPass(request.getAccessPass()))
        || runtime.findLeader(exchange.shardId()) == null) {
      sender =
          new DatagramSender(
              request.getCredential(), datagram.keyRing, datagram.origin, datagram.destination);
    }
    sender.requestLength = datagram.length;
    return sender;
  }

  /** Returns false after refusing {@code request}. */
  private boolean checkGrant(AuthorizedExchange request, ClientSender sender, long nowEpochSecond) {
    node.metrics.exchanges.incrementCount(request.getExchange().purpose());
    Refusal denial = keys.getGrantChecker().findRefusal(request, sender, node, nowEpochSecond);
    if (denial != null) {
      if (denial.reason() == RefusalReason.TITLE_WITHDRAWN
          && refusalLimiter.tryChargeExchange(sender.getPeerId(), MonotonicClock.readMs())) {
        countRefusedReports(sender, request.getExchange());
      }
      replies.sendReply(sender, Reply.refuse(request.getExchange(), denial, null));
    }
    return denial == null;
  }

  /**
   * No shard gets a further exchange of a withdrawn title's viewer, so its last reports end here.
   */
  private void countRefusedReports(ClientSender sender, Exchange exchange) {
    Topology topology = node.context.topology;
    Endpoint address = sender.getAddress();
    for (ViewingReport report : exchange.usage().viewingReports()) {
      node.refusedReportObserver.onViewing(
          new ReceivedReport(
              ReceivedReport.computeId(sender.getPeerId(), exchange, report),
              topology,
              topology.findGroup(address.addressHigh(), address.addressLow()),
              node.context.policy.peers().isInCohort(sender.getPeerId()),
              report,
              true));
    }
  }
}
