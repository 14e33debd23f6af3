package com.sowatch.lab.network;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.Source;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.network.TransferMessage.Packet;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.Routers;
import com.sowatch.lab.workload.ViewerProfile.Behaviour;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TrackerMessage;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Carries a host group's punches and handshakes through the routers at both ends. An open path
 * sends no packets here: its keep-alives are taken to hold both routers open.
 */
final class PeerNetwork {
  /** The first retransmission timeout of QUIC and of TCP. */
  private static final int HANDSHAKE_TIMEOUT_MS = 1_000;

  private static final int PAIRING_TIMEOUT_MS = 5_000;

  /** The viewer's end of a path. */
  private static final class Connection {
    final ViewerHost viewer;
    final Path path;
    final int id;
    final int addressIndex;

    /** The {@link Packet#value} of the acceptance. */
    long endpointHashes;

    Connection(ViewerHost viewer, Path path, int id) {
      this.viewer = viewer;
      this.path = path;
      this.id = id;
      addressIndex = viewer.getAddressIndex();
    }
  }

  private final HostGroup group;
  private final Geography geography;
  private final Routers routers;
  private final Int2ObjectHashMap<Connection> handshakesById = new Int2ObjectHashMap<>();

  /** By lease id, the end that has dialled a relay first. */
  private final Long2ObjectHashMap<Packet> waitingEnds = new Long2ObjectHashMap<>();

  PeerNetwork(HostGroup group) {
    this.group = group;
    geography = group.world.geography();
    routers = geography.getRouters();
  }

  void sendPunch(ViewerHost sender, Endpoint target, long leaseId, boolean isHopLimited) {
    if (isHopLimited && sender.logic instanceof ProtocolLogic logic) {
      logic.awaitPunch(target, leaseId);
      return;
    }
    countEvent(Metric.PUNCHES);
    if (isHopLimited) {
      sender.translateOutbound(target);
    } else {
      sendPacket(sender, target, Packet.Kind.PUNCH, 0, leaseId);
    }
  }

  void openPath(ViewerHost viewer, Path path) {
    if (viewer.logic instanceof ProtocolLogic logic) {
      logic.openPath(path);
      return;
    }
    countEvent(Metric.PATHS);
    var connection = new Connection(viewer, path, group.takeTransferId());
    path.setAttachment(connection);
    handshakesById.put(connection.id, connection);
    if (viewer.logic instanceof BrowserLogic browser) {
      browser.openPath(path);
    } else {
      sendHandshake(connection, HANDSHAKE_TIMEOUT_MS);
    }
  }

  boolean isOpening(Path path) {
    return handshakesById.containsKey(getConnection(path).id);
  }

  /** Carries the last round trip of a browser's handshakes. */
  void finishHandshake(Path path) {
    if (isOpening(path)) {
      sendHandshake(getConnection(path), HANDSHAKE_TIMEOUT_MS);
    }
  }

  /** A peer that accepts no connection does not serve through a relay either. */
  void dialRelay(ViewerHost source, Endpoint relay, Ticket ticket) {
    if (source.profile.behaviour() != Behaviour.UNREACHABLE) {
      sendPacket(
          source, relay, Packet.Kind.SOURCE_TO_RELAY, source.getEndpointHash(), ticket.leaseId());
    }
  }

  void closePath(Path path) {
    if (path.getAttachment() instanceof Connection connection
        && handshakesById.remove(connection.id) != null) {
      countEvent(Metric.FAILED_PATHS);
      if (connection.viewer.logic instanceof BrowserLogic browser) {
        browser.closePath(path);
      }
    }
  }

  /** Returns whether a request from {@code viewer} passes the routers on its way to the source. */
  boolean isConnected(ViewerHost viewer, Source source) {
    Path path = source.getPath();
    long sourceId = source.getSourceId();
    if (path == null) {
      return routers.getKind(sourceId) == RouterKind.OPEN
          && !routers.isFailedPair(sourceId, viewer.peerId);
    }
    // QUIC follows a viewer to another address, unless the source's router filters that.
    return getConnection(path).addressIndex == viewer.getAddressIndex()
        || (!path.isTcp() && routers.getKind(sourceId) == RouterKind.OPEN);
  }

  static int getEndpointHash(Source source) {
    Path path = source.getPath();
    return path == null
        ? source.getEndpoint().hashCode()
        : (int) getConnection(path).endpointHashes;
  }

  static int getRelayHash(Source source) {
    return (int)
        (getConnection(Objects.requireNonNull(source.getPath())).endpointHashes >> Integer.SIZE);
  }

  void receivePacket(ViewerHost host, Packet packet, long nowMs) {
    if (host.isPartitionedFromPeers(nowMs) || !isAdmitted(host, packet, nowMs)) {
      return;
    }
    switch (packet.kind()) {
      case PUNCH -> {
        host.logic.onPunch(packet.value(), packet.origin(), host.getLocalTime(nowMs));
        host.poll(nowMs);
      }
      case QUIC_HELLO -> acceptHandshake(host, packet, Packet.Kind.QUIC_ACCEPT);
      case TCP_HELLO -> acceptHandshake(host, packet, Packet.Kind.TCP_ACCEPT);
      case VIEWER_TO_RELAY, SOURCE_TO_RELAY -> pairEnds(host, packet, nowMs);
      case QUIC_ACCEPT, TCP_ACCEPT -> {
        Connection connection = handshakesById.get(packet.transferId());
        if (connection != null && connection.viewer == host) {
          handshakesById.remove(connection.id);
          connection.endpointHashes = packet.value();
          host.logic.onPathOpened(connection.path, host.getLocalTime(nowMs));
          host.poll(nowMs);
        }
      }
    }
  }

  /** Puts modelled endpoints where a real tracker has named the socket that hosts share. */
  TrackerMessage replaceSharedSocket(TrackerMessage message, Endpoint mapping) {
    return switch (message) {
      case Reflection reflection ->
          new Reflection(
              reflection.probeId(),
              mapping,
              reflection.isUnsolicited(),
              reflection.alternatePort());
      case RendezvousNotice notice when notice.relayTicket() != null -> message;
      case RendezvousNotice notice ->
          new RendezvousNotice(
              notice.sourceIncarnation(),
              notice.leaseId(),
              notice.viewerId(),
              notice.issuedMs(),
              geography.getEndpoint(notice.viewerId()).withPort(notice.endpoint().port()));
      case Reply _, Hint _, Signal _, TitleStatePage _ -> message;
    };
  }

  private static boolean isAdmitted(ViewerHost host, Packet packet, long nowMs) {
    return switch (packet.kind()) {
      case PUNCH, QUIC_HELLO, QUIC_ACCEPT ->
          host.admitInbound(packet.origin(), packet.target(), nowMs);
      case TCP_HELLO, VIEWER_TO_RELAY, SOURCE_TO_RELAY -> host.admitConnection(packet.target());
      case TCP_ACCEPT -> true;
    };
  }

  private void acceptHandshake(ViewerHost source, Packet hello, Packet.Kind kind) {
    if (source.profile.behaviour() != Behaviour.UNREACHABLE) {
      sendPacket(source, hello.origin(), kind, hello.transferId(), source.getEndpointHash());
    }
  }

  /** Once both ends have dialled, TLS takes a round trip to the source before the acceptance. */
  private void pairEnds(ViewerHost relay, Packet hello, long nowMs) {
    if (relay.profile.behaviour() == Behaviour.UNREACHABLE) {
      return;
    }
    Packet other = waitingEnds.remove(hello.value());
    if (other == null || other.kind() == hello.kind()) {
      waitingEnds.put(hello.value(), hello);
      group.wheel.schedule(
          nowMs + PAIRING_TIMEOUT_MS, _ -> waitingEnds.remove(hello.value(), hello));
      return;
    }
    Packet viewer = hello.kind() == Packet.Kind.VIEWER_TO_RELAY ? hello : other;
    Packet source = hello.kind() == Packet.Kind.VIEWER_TO_RELAY ? other : hello;
    long hashes =
        (long) relay.getEndpointHash() << Integer.SIZE
            | Integer.toUnsignedLong(source.transferId());
    group.wheel.schedule(
        nowMs + group.getRoundTripMs(relay.peerId, geography.findViewerId(source.origin())),
        _ ->
            sendPacket(
                relay, viewer.origin(), Packet.Kind.TCP_ACCEPT, viewer.transferId(), hashes));
  }

  private void sendHandshake(Connection connection, int timeoutMs) {
    Path path = connection.path;
    Packet.Kind kind = path.isTcp() ? Packet.Kind.TCP_HELLO : Packet.Kind.QUIC_HELLO;
    Relay relay = path.getRelay();
    sendPacket(
        connection.viewer,
        path.getEndpoint(),
        relay == null ? kind : Packet.Kind.VIEWER_TO_RELAY,
        connection.id,
        relay == null ? 0 : relay.ticket().leaseId());
    group.wheel.schedule(
        group.getNowMs() + timeoutMs,
        _ -> {
          if (connection.viewer.listIndex < 0) {
            handshakesById.remove(connection.id);
          } else if (handshakesById.containsKey(connection.id)) {
            sendHandshake(connection, 2 * timeoutMs);
          }
        });
  }

  private void sendPacket(
      ViewerHost sender, Endpoint target, Packet.Kind kind, int connectionId, long value) {
    long nowMs = group.getNowMs();
    boolean isTcpHello =
        kind == Packet.Kind.TCP_HELLO
            || kind == Packet.Kind.VIEWER_TO_RELAY
            || kind == Packet.Kind.SOURCE_TO_RELAY;
    boolean isTcp = isTcpHello || kind == Packet.Kind.TCP_ACCEPT;
    Endpoint origin = isTcp ? sender.getAddress() : sender.translateOutbound(target);
    long recipientId = geography.findViewerId(target);
    if (origin == null
        || recipientId < 0
        || nowMs < sender.pauseEndMs
        || sender.isPartitionedFromPeers(nowMs)
        || routers.isFailedPair(sender.peerId, recipientId)
        || isLost(sender.peerId, recipientId)) {
      return;
    }
    int roundTripMs = group.getRoundTripMs(sender.peerId, recipientId);
    // TLS starts after the round trip of TCP's own handshake.
    int delayMs = Math.ceilDiv(roundTripMs, 2) + (isTcpHello ? roundTripMs : 0);
    group.sendTransferMessage(
        new Packet(recipientId, nowMs + delayMs, connectionId, kind, origin, target, value));
  }

  /** Traffic between open hosts is part of their transfers, which have no loss. */
  private boolean isLost(long senderId, long recipientId) {
    return (routers.getKind(senderId) != RouterKind.OPEN
            || routers.getKind(recipientId) != RouterKind.OPEN)
        && group.random.nextDouble() < group.world.scenario().network().datagrams().loss();
  }

  private void countEvent(Metric metric) {
    group.recorder.getMeasurements().add(metric, group.getNowMs(), 1);
  }

  private static Connection getConnection(Path path) {
    return (Connection) Objects.requireNonNull(path.getAttachment());
  }
}
