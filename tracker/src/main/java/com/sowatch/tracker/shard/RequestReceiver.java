package com.sowatch.tracker.shard;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.AuthenticProbe;
import com.sowatch.protocol.wire.AuthenticRequest;
import com.sowatch.protocol.wire.AuthenticSignal;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.AuthorizedQuery;
import com.sowatch.protocol.wire.GatewayTrailer;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.udp.BatchSocket;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and opens a port's datagrams for one thread. It answers what needs no shard: probes,
 * queries and expired tokens. Not thread-safe.
 */
final class RequestReceiver {
  private static final int DROP_COUNT_INTERVAL_MS = 1_000;

  private final NodeState node;
  private final ThreadKeys keys;
  private final PortThreads port;
  private final DatagramWriter writer;
  private final SealedRequest.Pool requests = new SealedRequest.Pool();
  private final IdentityHashMap<ServingThread, List<OpenedRequest>> forwardedRequests =
      new IdentityHashMap<>(2);
  private long dropsCountedMs = MonotonicClock.readMs();

  RequestReceiver(NodeState node, ThreadKeys keys, PortThreads port, DatagramWriter writer) {
    this.node = node;
    this.keys = keys;
    this.port = port;
    this.writer = writer;
  }

  /**
   * Reads until {@code maxCount} is reached. {@link #releaseRequest} must follow for each datagram.
   *
   * @return whether {@code socket} is empty afterwards
   */
  boolean readSocket(BatchSocket socket, int maxCount, Consumer<SealedRequest> consumer) {
    long nowMs = MonotonicClock.readMs();
    int readCount = 0;
    boolean isSocketEmpty = false;
    // The port's previous reader may still be in its last read.
    synchronized (socket) {
      while (!isSocketEmpty && readCount < maxCount) {
        int count = socket.receiveBatch();
        for (int index = 0; index < count; index++) {
          consumer.accept(requests.copyDatagram(socket, index, nowMs));
        }
        readCount += count;
        isSocketEmpty = count < socket.getBatchSize();
      }
    }
    if (nowMs - dropsCountedMs >= DROP_COUNT_INTERVAL_MS) {
      dropsCountedMs = nowMs;
      port.sockets.recordDrops(node.metrics);
    }
    return isSocketEmpty;
  }

  void releaseRequest(SealedRequest datagram) {
    requests.releaseRequest(datagram);
  }

  /** Returns null if {@code datagram} has been rejected or answered. */
  @Nullable OpenedRequest openRequest(SealedRequest datagram, TrackerCodec.KeyCache keyCache) {
    keys.refreshKeyRing();
    TrackerCodec codec = keys.getCodec();
    long nowEpochSecond = System.currentTimeMillis() / 1_000;
    if (GatewayTrailer.isPresent(datagram.content) && !tryRemoveTrailer(datagram, nowEpochSecond)) {
      return null;
    }
    AuthenticRequest opened;
    try {
      opened = codec.openRequest(datagram.content, keyCache, nowEpochSecond);
    } catch (RejectedException e) {
      node.metrics.getRejections().recordRejection(e, datagram.getOrigin().toSocketAddress());
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        sendAnswer(codec.sealExpiryNotice(datagram.content), datagram.getDestination(), datagram);
      }
      return null;
    }
    switch (opened) {
      case AuthorizedExchange request -> {
        return createRequest(
            opened, request.getCredential(), request.getExchange().shardId(), datagram);
      }
      case AuthenticSignal(Credential credential, Signal signal) -> {
        return createRequest(opened, credential, signal.getShardId(), datagram);
      }
      case AuthorizedQuery(Credential credential, TitleStateQuery query) -> {
        boolean isStale = node.isPolicyStale();
        TitleStateLog log =
            query.id() == TitleStateQuery.SUBJECTS_ID ? node.subjectStates : node.titleStates;
        ByteBuffer page = codec.sealPage(credential, log.readPage(query, isStale));
        sendAnswer(page, datagram.getDestination(), datagram);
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
    return null;
  }

  /**
   * Passes {@code request} to the thread of its shard by the next {@link #flush}.
   *
   * @param caller the current thread, if it is a serving thread
   * @return false if {@code caller} must handle the request itself
   */
  boolean forwardRequest(OpenedRequest request, @Nullable ServingThread caller) {
    ServingThread thread = port.findThread(request.shardId);
    if (caller != null && (thread == null || caller.equals(thread))) {
      return false;
    }
    forwardedRequests
        .computeIfAbsent(
            thread == null ? port.getThread(request.shardId) : thread, _ -> new ArrayList<>())
        .add(request);
    return true;
  }

  void flush() {
    if (!forwardedRequests.isEmpty()) {
      forwardedRequests.forEach((thread, batch) -> thread.inbox.addRequests(batch));
      forwardedRequests.clear();
    }
    writer.flush();
  }

  private OpenedRequest createRequest(
      AuthenticRequest content, Credential credential, int shardId, SealedRequest datagram) {
    return new OpenedRequest(
        content,
        credential.token(),
        shardId,
        keys.getKeyRing(),
        datagram.getOrigin(),
        datagram.getDestination(),
        datagram.content.remaining());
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

  /** Answers as a STUN server of RFC 5780 does. */
  private void sendReflection(
      AuthenticProbe request, SealedRequest datagram, boolean isUnsolicited) {
    Credential credential = request.credential();
    Token token = credential.token();
    Endpoint origin = datagram.getOrigin();
    Endpoint observed =
        token.attestedAddress() == null ? origin : token.attestedAddress().withPort(origin.port());
    int alternatePort = port.sockets.alternate().getEndpoint().port();
    var reflection = new Reflection(request.probe().id(), observed, isUnsolicited, alternatePort);
    LocalEndpoint asked = datagram.getDestination();
    sendAnswer(
        keys.getCodec().sealReflection(token.peerId(), credential.sessionKey(), reflection),
        isUnsolicited ? asked.withSocket(port.sockets.unsolicited()) : asked,
        datagram);
  }

  private void sendAnswer(ByteBuffer sealed, LocalEndpoint source, SealedRequest request) {
    writer.writeDatagram(sealed, source, request.getOrigin());
  }
}
