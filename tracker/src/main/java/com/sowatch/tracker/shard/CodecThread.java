package com.sowatch.tracker.shard;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.runtime.ReceivedDatagram;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.AuthenticProbe;
import com.sowatch.protocol.wire.AuthenticRequest;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.AuthorizedQuery;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import com.sowatch.tracker.shard.SocketThread.Datagram;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Opens and seals the datagrams of one {@link ServingThread}, between that and its {@link
 * SocketThread}. It answers what needs no shard: probes, queries, expired tokens and missing
 * grants.
 */
final class CodecThread {
  /** An authenticated and granted exchange. */
  record Request(DatagramSender sender, Exchange exchange, long receivedMs)
      implements ReceivedDatagram {
    @Override
    public long getClaimedPeerId() {
      return sender.getPeerId();
    }

    @Override
    public long getReceivedMs() {
      return receivedMs;
    }
  }

  /** The requests of one read. */
  record OpenedRead(List<Request> requests, boolean isSocketEmpty) {}

  /** What a shard sends. */
  sealed interface Message {}

  record ReplyMessage(DatagramSender recipient, Reply reply) implements Message {}

  record NoticeMessage(DatagramSender recipient, Notice notice) implements Message {}

  private static final int MAX_RESPONSE_COUNT = 128;

  private final NodeState node;
  private final Executor loop;
  private final ServingPort port;
  private final Consumer<OpenedRead> readListener;
  final SocketThread socketThread;

  // Used on the loop.
  private KeyRing keyRing;
  private TrackerCodec codec;
  private GrantChecker grants;
  private List<Datagram> responses = new ArrayList<>();

  /** {@code readListener} is called on {@code loop} for each read, and must not block. */
  CodecThread(NodeState node, Executor loop, ServingPort port, Consumer<OpenedRead> readListener) {
    this.node = node;
    this.loop = loop;
    this.port = port;
    this.readListener = readListener;
    socketThread = new SocketThread(port, node.metrics, read -> loop.execute(() -> openRead(read)));
    keyRing = node.keyRing;
    codec = new TrackerCodec(keyRing);
    grants = new GrantChecker(keyRing);
  }

  /** The caller must not use {@code messages} again. */
  void sendMessages(List<Message> messages) {
    loop.execute(() -> {
      for (Message message : messages) {
        switch (message) {
          case ReplyMessage(DatagramSender recipient, Reply reply) -> sealReply(recipient, reply);
          case NoticeMessage(DatagramSender recipient, Notice notice) ->
              addResponse(
                  codec.sealNotice(recipient.getPeerId(), recipient.getSessionKey(), notice),
                  recipient.getOrigin(),
                  recipient.socket);
        }
      }
      flushResponses();
    });
  }

  /** Runs {@code onGranted} on the loop, or else passes it the refusal of {@code request}. */
  void submitGrantCheck(
      AuthorizedExchange request,
      ClientSender sender,
      Runnable onGranted,
      Consumer<Reply> onRefused) {
    loop.execute(() -> {
      adoptKeyRing();
      if (checkGrant(request, sender, onRefused)) {
        onGranted.run();
      }
    });
  }

  private void openRead(SocketThread.Read read) {
    long delayMs = MonotonicClock.readMs() - read.undelayedMs();
    List<Request> requests = new ArrayList<>(read.datagrams().size());
    try {
      adoptKeyRing();
      read.datagrams().forEach(datagram -> openDatagram(datagram, read.undelayedMs(), requests));
      flushResponses();
      // Backdated by the waits, so that either saturated thread counts as the serving one's load.
      long receivedMs = MonotonicClock.readMs() - delayMs;
      requests.replaceAll(request -> new Request(request.sender, request.exchange, receivedMs));
    } finally {
      readListener.accept(new OpenedRead(requests, read.isSocketEmpty()));
    }
  }

  private void openDatagram(Datagram datagram, long receivedMs, List<Request> requests) {
    Endpoint origin = datagram.remote();
    AuthenticRequest opened;
    try {
      opened = codec.openRequest(datagram.content(), System.currentTimeMillis() / 1_000);
    } catch (RejectedException e) {
      node.metrics.getRejections().recordRejection(e, origin.toSocketAddress());
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        addResponse(codec.sealExpiryNotice(datagram.content()), origin, datagram.socket());
      }
      return;
    }
    switch (opened) {
      case AuthorizedExchange request -> {
        var sender =
            new DatagramSender(
                request.getCredential(), origin, datagram.socket(), datagram.content().remaining());
        node.metrics.exchanges.incrementCount(request.getExchange().purpose());
        if (checkGrant(request, sender, refusal -> sealReply(sender, refusal))) {
          requests.add(new Request(sender, request.getExchange(), receivedMs));
        }
      }
      case AuthorizedQuery(Credential credential, TitleStateQuery query) -> {
        boolean isStale = node.isPolicyStale();
        addResponse(
            codec.sealPage(credential, node.titleStates.readPage(query, isStale)),
            origin,
            datagram.socket());
      }
      case AuthenticProbe request -> {
        node.metrics.probeCount.increment();
        ServingPort.ProbeSockets others = port.findProbeSockets(datagram.socket());
        if (others != null) {
          if (request.probe().isFilterTest()) {
            sendReflection(request, origin, others.unsolicited(), others);
          }
          sendReflection(request, origin, datagram.socket(), others);
        }
      }
    }
  }

  private boolean checkGrant(
      AuthorizedExchange request, ClientSender sender, Consumer<Reply> onRefused) {
    Refusal denial = grants.findRefusal(request, sender, node, System.currentTimeMillis() / 1_000);
    if (denial != null) {
      Reply reply = node.flagIfPolicyIsStale(Reply.refuse(request.getExchange(), denial, null));
      node.metrics.recordReply(reply);
      onRefused.accept(reply);
    }
    return denial == null;
  }

  /** Answers as a STUN server of RFC 5780 does, without a shard. */
  private void sendReflection(
      AuthenticProbe request, Endpoint origin, UdpSocket socket, ServingPort.ProbeSockets others) {
    Credential credential = request.credential();
    Token token = credential.token();
    Endpoint observed =
        token.attestedAddress() == null ? origin : token.attestedAddress().withPort(origin.port());
    var reflection =
        new Reflection(
            request.probe().id(),
            observed,
            socket.equals(others.unsolicited()),
            others.alternate().getLocalAddress().getPort());
    addResponse(
        codec.sealReflection(token.peerId(), credential.sessionKey(), reflection), origin, socket);
  }

  private void sealReply(DatagramSender recipient, Reply reply) {
    RoutingTable routing = node.context.routing;
    Reply addressed =
        routing == null
            ? reply
            : routing.directory().selectFamily(reply, recipient.getOriginFamily());
    ByteBuffer sealed =
        codec.sealReply(recipient.getPeerId(), recipient.getSessionKey(), addressed);
    if (sealed.remaining() > Datagrams.MAX_AMPLIFICATION * recipient.requestLength) {
      node.metrics.drops.incrementCount(DropCause.OVERSIZED);
    } else {
      addResponse(sealed, recipient.getOrigin(), recipient.socket);
    }
  }

  /** Copies {@code sealed}, because the codec reuses its buffer. */
  private void addResponse(ByteBuffer sealed, Endpoint recipient, UdpSocket socket) {
    responses.add(
        new Datagram(
            ByteBuffer.allocate(sealed.remaining()).put(sealed).flip(), recipient, socket));
    // The socket thread starts on a large batch while the rest is being sealed.
    if (responses.size() == MAX_RESPONSE_COUNT) {
      flushResponses();
    }
  }

  private void flushResponses() {
    if (!responses.isEmpty()) {
      socketThread.sendDatagrams(responses);
      responses = new ArrayList<>();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void adoptKeyRing() {
    if (keyRing != node.keyRing) {
      keyRing = node.keyRing;
      grants = new GrantChecker(keyRing);
      codec = new TrackerCodec(keyRing);
    }
  }
}
