package com.sowatch.core;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client whose every exchange the test chooses. It holds the leases of its latest list. */
final class ScriptedClient {
  record FixedSender(long getPeerId, Role getRole, Endpoint getAddress) implements Sender {}

  record RoutedSender(
      long getPeerId, Role getRole, Endpoint getAddress, @Nullable Endpoint getOrigin)
      implements Sender {}

  final long peerId;
  long incarnation = 1;
  int slotCount = -1;
  int loadPercent;
  int recalledSlotCount;
  long extraCells;
  int slotKilobitsPerSecond;
  @Nullable Cadence cadence;
  int port = 8_000;
  @Nullable Endpoint alternateEndpoint;

  long minMapVersion;
  boolean isUrgent;
  @Nullable Integer wakeShardId;
  Stamp stamp = Stamp.NONE;
  List<HeldLease> leases = List.of();
  Sender sender;
  @Nullable Endpoint localEndpoint;
  @Nullable KeyFingerprint keyFingerprint;
  long mappingCookie;
  boolean isRendezvousRequested;
  int relaySlotCount;
  int capabilities = Capabilities.NONE;
  long clockOffsetMs = 500_000;

  /** Null for a client that reports no connectivity. */
  private @Nullable Reachability reachability;

  private final ShardFixture fixture;
  private long sequence;
  private int acceptedPieceCount;
  private int latePieceCount;
  HoldingsUpdate update = new HoldingsUpdate(0, 0, true, List.of());
  List<SourceFailure> failures = List.of();

  ScriptedClient(ShardFixture fixture, long peerId, Role role, int group) {
    this.fixture = fixture;
    this.peerId = peerId;
    moveTo(role, group);
  }

  void moveTo(Role role, int group) {
    sender =
        new FixedSender(
            peerId,
            role,
            Endpoint.fromIpv4((10 << 24) | (group << 16) | (int) (peerId & 0xffff), 0));
  }

  void setReachability(Reachability newReachability) {
    reachability = newReachability;
    setOriginPort(40_000);
  }

  /** Declares the capability, and echoes a stamp so that the shard may send hints. */
  void acceptHints() {
    capabilities = Capabilities.HINTS;
    setReachability(Reachability.OPEN);
    sendHeartbeat();
  }

  void setOriginPort(int originPort) {
    sender =
        new RoutedSender(
            peerId,
            sender.getRole(),
            sender.getAddress(),
            sender.getAddress().withPort(originPort));
  }

  void shareAddress(ScriptedClient neighbour) {
    sender = new FixedSender(peerId, sender.getRole(), neighbour.sender.getAddress());
    port++;
    setOriginPort(40_001);
  }

  void turnToHttps() {
    sender = new RoutedSender(peerId, sender.getRole(), sender.getAddress(), null);
  }

  void moveToIpv6() {
    sender = new FixedSender(peerId, sender.getRole(), new Endpoint(0x20010db8L << 32, peerId, 0));
  }

  /** Starts a new process that offers {@code firstUpdate}, and proves that it is the later one. */
  void restart(HoldingsUpdate firstUpdate) {
    incarnation++;
    update = firstUpdate;
    fixture.nowMs += 100;
    sendHeartbeat();
    sendHeartbeat();
    sendHeartbeat();
  }

  /** Reports once; later exchanges carry only the sequence number. */
  Exchange reportHoldings(Holding... holdings) {
    update = new HoldingsUpdate(update.sequence(), update.sequence() + 1, true, List.of(holdings));
    Exchange exchange = buildExchange(Purpose.HEARTBEAT, null);
    send(exchange);
    update = new HoldingsUpdate(update.sequence(), update.sequence(), true, List.of());
    return exchange;
  }

  Reply sendHeartbeat() {
    return send(buildExchange(Purpose.HEARTBEAT, null));
  }

  Reply requestList(Purpose purpose, int piece) {
    return send(buildExchange(purpose, buildDemand(piece, 1, 1)));
  }

  Reply reportFailure(long sourceId, FailureKind kind, int piece) {
    failures = List.of(new SourceFailure(sourceId, kind));
    leases = List.of();
    Reply reply = requestList(Purpose.REPAIR, piece);
    failures = List.of();
    return reply;
  }

  /** Reports one piece from the current leases, of which {@code lateCount} were late. */
  void reportDelivery(int lateCount, int nextPiece) {
    leases = leases.stream().map(lease -> new HeldLease(lease.leaseId(), 2_000)).toList();
    acceptedPieceCount = 1;
    latePieceCount = lateCount;
    requestList(Purpose.HEARTBEAT, nextPiece);
    leases = leases.stream().map(lease -> new HeldLease(lease.leaseId(), 0)).toList();
    acceptedPieceCount = 0;
    latePieceCount = 0;
  }

  Demand buildDemand(int piece, int pieceCount, int neededSlotCount) {
    return new Demand(
        ShardFixture.TITLE,
        piece,
        pieceCount,
        neededSlotCount,
        minMapVersion,
        isUrgent,
        false,
        cadence);
  }

  Exchange buildExchange(Purpose purpose, @Nullable Demand demand) {
    Offer offer =
        slotCount < 0
            ? null
            : new Offer(
                port,
                slotCount - recalledSlotCount,
                slotCount,
                loadPercent,
                fixture.nowMs + clockOffsetMs,
                update,
                alternateEndpoint,
                extraCells,
                extraCells,
                slotKilobitsPerSecond);
    return new Exchange(
        0,
        incarnation,
        ++sequence,
        purpose,
        stamp,
        1,
        offer,
        demand,
        new Usage(leases, failures, acceptedPieceCount, latePieceCount, 0),
        0,
        false,
        reachability == null
            ? null
            : new Connectivity(
                reachability,
                mappingCookie,
                isRendezvousRequested,
                localEndpoint,
                keyFingerprint,
                relaySlotCount),
        wakeShardId,
        false,
        capabilities);
  }

  Reply send(Exchange exchange) {
    Reply reply = Objects.requireNonNull(fixture.deliverExchange(sender, exchange));
    if (reply.acknowledgement() != null) {
      stamp = reply.acknowledgement().stamp();
      if (reply.acknowledgement().mapping() != null) {
        mappingCookie = reply.acknowledgement().mapping().cookie();
      }
    } else if (reply.refusal().reason() == RefusalReason.ECHO_REQUIRED) {
      stamp = reply.refusal().stamp();
    }
    if (reply.list() != null) {
      leases =
          reply.list().assignments().stream()
              .flatMap(assignment ->
                  assignment.relay() == null
                      ? Stream.of(assignment.ticket())
                      : Stream.of(assignment.ticket(), assignment.relay().ticket()))
              .map(ticket -> new HeldLease(ticket.leaseId(), 0))
              .toList();
    }
    return reply;
  }

  static List<Long> getSourceIds(Reply reply) {
    return reply.list().assignments().stream().map(Assignment::sourceId).toList();
  }
}
