package com.sowatch.tracker.shard;

import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.ExchangeJson;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers an exchange that is posted as JSON with a bearer credential. */
public final class ExchangeHandler {
  private final NodeState node;
  private final ExchangeForwarder forwarder;

  ExchangeHandler(NodeState node, ExchangeForwarder forwarder) {
    this.node = node;
    this.forwarder = forwarder;
  }

  public void addRoutes(HttpService http) {
    http.allowOrigins(List.of("*"));
    http.addRoute("POST", ExchangeJson.PATH, Access.PUBLIC, this::handleCall);
    http.addRoute(
        "POST",
        ExchangeJson.PASS_PATH_PREFIX + "{pass}" + ExchangeJson.PATH,
        Access.PUBLIC,
        call -> handleCall(call, parsePass(call.getPathParameter("pass"))));
  }

  private AccessPass parsePass(String text) {
    AccessPass pass = AccessPass.parse(text);
    return node.keyRing
        .deriveAccessKeys()
        .createSigner()
        .resolveExchangePass(pass, node.contentTags.get(pass.titleId()));
  }

  private void handleCall(HttpCall call) throws IOException, InterruptedException {
    handleCall(call, null);
  }

  private void handleCall(HttpCall call, @Nullable AccessPass pass)
      throws IOException, InterruptedException {
    AuthorizedExchange request;
    try {
      request = AuthorizedExchange.authorize(verifyCredential(call), pass, readExchange(call));
    } catch (RejectedException e) {
      node.metrics.getRejections().recordRejection(e, call.getRemoteAddress());
      if (e.getRejectionCause() == RejectionCause.WRONG_ROLE) {
        throw new HttpError(403, String.valueOf(e.getMessage()));
      }
      call.setResponseHeader("WWW-Authenticate", "Bearer");
      throw new HttpError(401, String.valueOf(e.getMessage()));
    }
    if (node.context.routing == null) {
      throw new HttpError(503, "this tracker is starting, and has no routing table yet");
    }
    Reply reply =
        forwarder.routeExchange(request, Endpoint.fromSocketAddress(call.getRemoteAddress()));
    if (reply == null) {
      throw new HttpError(504, "the shard did not reply; the exchange may have been applied");
    }
    call.sendBytes(200, "application/json", ExchangeJson.encodeReply(reply));
  }

  private Credential verifyCredential(HttpCall call) throws RejectedException {
    String text = call.findBearerCredential();
    if (text == null) {
      throw new RejectedException(RejectionCause.MALFORMED, "the bearer credential is missing");
    }
    return node.keyRing.verifyCredential(text, Instant.now());
  }

  private Exchange readExchange(HttpCall call) throws IOException {
    byte[] body = call.getRequestBody().readNBytes(ExchangeJson.MAX_BYTES + 1);
    try {
      return ExchangeJson.decodeExchange(body);
    } catch (IllegalArgumentException e) {
      // The parser's message quotes the input, so only the client gets it.
      var rejection =
          new RejectedException(RejectionCause.MALFORMED, "the body is not an exchange");
      node.metrics.getRejections().recordRejection(rejection, call.getRemoteAddress());
      throw new HttpError(
          body.length > ExchangeJson.MAX_BYTES ? 413 : 400, String.valueOf(e.getMessage()));
    }
  }
}
