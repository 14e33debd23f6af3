package com.sowatch.tracker.shard;

import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.AuthenticProbe;
import com.sowatch.protocol.wire.AuthenticRequest;
import com.sowatch.protocol.wire.AuthenticSignal;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.AuthorizedQuery;
import com.sowatch.protocol.wire.GatewayTrailer;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Opens the requests of one serving thread, and passes granted exchanges to its runtime. It answers
 * what needs no shard: probes, queries, expired tokens and missing grants.
 */
final class RequestDispatcher implements TrackerCodec.KeyCache {
  private final NodeState node;
  private final ThreadKeys keys;
  private final ServingPort port;
  private final ReplySender replies;
  private final ShardRuntime<SealedRequest> runtime;

  /** The sender that a shard has retained for the token of the request being opened. */
  private @Nullable DatagramSender knownSender;

  RequestDispatcher(
      NodeState node,
      ThreadKeys keys,
      ServingPort port,
      ReplySender replies,
      ShardRuntime<SealedRequest> runtime) {
    this.node = node;
    this.keys = keys;
    this.port = port;
    this.replies = replies;
    this.runtime = runtime;
  }

  void dispatchDatagram(SealedRequest datagram) {
    keys.refreshKeyRing();
    TrackerCodec codec = keys.getCodec();
    long nowEpochSecond = System.currentTimeMillis() / 1_000;
    if (GatewayTrailer.isPresent(datagram.content) && !tryRemoveTrailer(datagram, nowEpochSecond)) {
      return;
    }
    AuthenticRequest opened;
    try {
      opened = codec.openRequest(datagram.content, this, nowEpochSecond);
    } catch (RejectedException e) {
      node.metrics.getRejections().recordRejection(e, datagram.getOrigin().toSocketAddress());
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        sendAnswer(codec.sealExpiryNotice(datagram.content), datagram.getDestination(), datagram);
      }
      return;
    }
    switch (opened) {
      case AuthorizedExchange request -> {
        DatagramSender sender = findOrCreateSender(request, datagram);
        if (checkGrant(request, sender, nowEpochSecond)) {
          runtime.handleExchange(sender, request.getExchange());
        }
      }
      case AuthorizedQuery(Credential credential, TitleStateQuery query) -> {
        boolean isStale = node.isPolicyStale();
        TitleStateLog log =
            query.id() == TitleStateQuery.SUBJECTS_ID ? node.subjectStates : node.titleStates;
        ByteBuffer page = codec.sealPage(credential, log.readPage(query, isStale));
        sendAnswer(page, datagram.getDestination(), datagram);
      }
      case AuthenticSignal(Credential credential, Signal signal) -> {
        if (!runtime.forwardSignal(credential.token().peerId(), signal)) {
          node.metrics.drops.incrementCount(DropCause.UNROUTED_SIGNAL);
        }
      }
      // A reflection would show every browser as open.
      case AuthenticProbe _ when datagram.getDestination().gateway() != null -> {}
      case AuthenticProbe request -> {
        node.metrics.probeCount.increment();
        if (request.probe().isFilterTest()) {
          sendReflection(request, datagram, true);
        }
        sendReflection(request, datagram, false);
      }
    }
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
    knownSender =
        runtime.findSender(token.peerId()) instanceof DatagramSender sender
                && sender.hasToken(token, keys.getKeyRing())
            ? sender
            : null;
    return knownSender == null ? null : knownSender.getSessionKey();
  }

  private boolean tryRemoveTrailer(SealedRequest datagram, long nowEpochSecond) {
    try {
      datagram.applyTrailer(
          keys.getTrailerReader().removeTrailer(datagram.content, nowEpochSecond));
      return true;
    } catch (RejectedException e) {
      node.metrics.getRejections().recordRejection(e, datagram.getOrigin().toSocketAddress());
      return false;
    }
  }

  private DatagramSender findOrCreateSender(AuthorizedExchange request, SealedRequest datagram) {
    Exchange exchange = request.getExchange();
    DatagramSender sender = knownSender;
    // An exchange without a leader may be held, and must then keep its own request length.
    if (sender == null
        || !sender.hasRoute(datagram.getOrigin(), datagram.getDestination())
        || (exchange.demand() != null && !sender.hasVerifiedPass(request.getAccessPass()))
        || runtime.findLeader(exchange.shardId()) == null) {
      sender =
          new DatagramSender(
              request.getCredential(),
              keys.getKeyRing(),
              datagram.getOrigin(),
              datagram.getDestination());
    }
    sender.requestLength = datagram.content.remaining();
    return sender;
  }

  /** Returns false after refusing {@code request}. */
  private boolean checkGrant(AuthorizedExchange request, ClientSender sender, long nowEpochSecond) {
    node.metrics.exchanges.incrementCount(request.getExchange().purpose());
    Refusal denial = keys.getGrantChecker().findRefusal(request, sender, node, nowEpochSecond);
    if (denial != null) {
      replies.sendReply(sender, Reply.refuse(request.getExchange(), denial, null));
    }
    return denial == null;
  }

  /** Answers as a STUN server of RFC 5780 does. */
  private void sendReflection(
      AuthenticProbe request, SealedRequest datagram, boolean isUnsolicited) {
    Credential credential = request.credential();
    Token token = credential.token();
    Endpoint origin = datagram.getOrigin();
    Endpoint observed =
        token.attestedAddress() == null ? origin : token.attestedAddress().withPort(origin.port());
    var reflection =
        new Reflection(
            request.probe().id(), observed, isUnsolicited, port.alternate().getEndpoint().port());
    LocalEndpoint asked = datagram.getDestination();
    sendAnswer(
        keys.getCodec().sealReflection(token.peerId(), credential.sessionKey(), reflection),
        isUnsolicited ? asked.withSocket(port.unsolicited()) : asked,
        datagram);
  }

  private static void sendAnswer(ByteBuffer sealed, LocalEndpoint from, SealedRequest request) {
    ReplySender.writeDatagram(sealed, from, request.getOrigin());
  }
}
