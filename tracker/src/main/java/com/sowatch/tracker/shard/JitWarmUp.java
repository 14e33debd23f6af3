package com.sowatch.tracker.shard;

import com.sowatch.alto.Address;
import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.core.Batch;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.shard.Shard;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs synthetic viewers against a private shard, with its own keys and on virtual time. A process
 * that has never led would otherwise meet a whole shard's load in the interpreter.
 */
final class JitWarmUp {
  private static final ViewingReport VIEWING_REPORT =
      new ViewingReport(0, 0, 1, 0, 0, 1, 0, 0, 0, 0, false, 1, 0);

  private static final int CLIENT_COUNT = 2_000;
  private static final int SERVER_COUNT = 40;
  private static final int TITLE_COUNT = 8;
  private static final int ROUND_COUNT = 20;
  private static final int ROUNDS_PER_TERM = 10;
  private static final int LAST_TERM = 50;
  private static final int ROUNDS_PER_REFRESH = 5;
  private static final int BATCH_EXCHANGE_COUNT = 50;

  private final SyntheticNetwork network =
      new SyntheticNetwork(
          new int[] {8, 4, 4}, 2, new SyntheticNetwork.TierCosts(1, 3, 10, 50), 0.2, 1);
  private final KeyRing keyRing = KeyRing.generate();
  private final ClientCodec clientCodec = new ClientCodec();
  private final TrackerCodec codec = new TrackerCodec(keyRing);
  private final ShardTable table = new ShardTable();
  private final List<Client> clients =
      IntStream.range(0, CLIENT_COUNT).mapToObj(Client::new).toList();
  private final LocalEndpoint destination;
  private long nowMs;
  private int listCount;

  private final class Client {
    final int id;
    final Credential credential;
    Stamp stamp = Stamp.NONE;
    List<HeldLease> leases = List.of();

    Client(int id) {
      this.id = id;
      Role role = id < SERVER_COUNT ? Role.SERVER : Role.VIEWER;
      credential = keyRing.issueCredential(role, id, Instant.now().plusSeconds(3_600), null);
    }

    Exchange createExchange(int round) {
      boolean isServer = id < SERVER_COUNT;
      int titleId = id % TITLE_COUNT;
      int piece = id % 300 + round;
      int slotCount = isServer ? 100 : id % 3;
      var holding =
          isServer
              ? new Holding(0, RangeSet.of(0, TITLE_COUNT))
              : new Holding(titleId, RangeSet.of(0, piece + 1));
      var update = new HoldingsUpdate(round, round + 1, true, List.of(holding));
      Purpose purpose = Purpose.HEARTBEAT;
      if (!isServer && (leases.isEmpty() || (round + id) % ROUNDS_PER_REFRESH == 0)) {
        purpose = leases.isEmpty() ? Purpose.JOIN : Purpose.REFRESH;
      }
      return new Exchange(
          0,
          1,
          round + 1,
          purpose,
          stamp,
          1,
          slotCount == 0 ? null : new Offer(8_000, slotCount, slotCount, 10, nowMs, update),
          isServer ? null : new Demand(titleId, piece + 1, 6, 1, 0, false, false),
          new Usage(leases, List.of(), 1, 0, 0, List.of(), List.of(VIEWING_REPORT)),
          0);
    }

    void receiveReply(Reply reply) {
      if (reply.acknowledgement() != null) {
        stamp = reply.acknowledgement().stamp();
      } else if (reply.refusal() != null && reply.refusal().stamp() != null) {
        stamp = reply.refusal().stamp();
      }
      if (reply.list() != null) {
        listCount++;
        leases =
            reply.list().assignments().stream()
                .map(assignment -> new HeldLease(assignment.ticket().leaseId(), 2_000))
                .toList();
      }
    }
  }

  /** Nothing is sent from {@code destination}. It only completes the senders. */
  JitWarmUp(LocalEndpoint destination) {
    this.destination = destination;
  }

  /** Asks {@code canContinue} before each round. Returns the number of lists. */
  int runExchanges(BooleanSupplier canContinue) {
    Shard shard = startTerm(1);
    for (int round = 0; round < ROUND_COUNT && canContinue.getAsBoolean(); round++) {
      for (Client client : clients) {
        sendExchange(shard, client, client.createExchange(round));
        if ((client.id + 1) % BATCH_EXCHANGE_COUNT == 0) {
          commitBatch(shard);
        }
      }
      shard = round + 1 == ROUNDS_PER_TERM ? startTerm(2) : shard;
    }
    // Filling the tables takes twice as long before it is compiled.
    for (int term = 3; term < LAST_TERM && canContinue.getAsBoolean(); term++) {
      startTerm(term);
    }
    return listCount;
  }

  private Shard startTerm(long term) {
    var directory = new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1))));
    return new Shard(
        0,
        term,
        table,
        network.createTopology(1),
        new RoutingTable(directory, Map.of()),
        new ShardAuthenticator(keyRing),
        ShardObserver.NONE,
        new SplittableRandom(term),
        nowMs);
  }

  private void sendExchange(Shard shard, Client client, Exchange exchange) {
    ByteBuffer sealed = clientCodec.sealExchange(client.credential, null, exchange);
    ByteBuffer datagram = ByteBuffer.allocate(sealed.remaining()).put(sealed).flip();
    AuthorizedExchange request;
    try {
      request = codec.openExchange(datagram, Instant.now().getEpochSecond());
    } catch (RejectedException e) {
      throw new IllegalStateException("the warm-up's own exchange was rejected", e);
    }
    Address address = network.getAddress(client.id % network.getGroupCount(), client.id);
    var origin = new Endpoint(address.high(), address.low(), 1);
    var sender = new DatagramSender(request.getCredential(), keyRing, origin, destination);
    shard.prefetchMembers(new long[] {client.id}, 1);
    Reply reply = shard.handleExchange(sender, request.getExchange(), nowMs);
    if (reply != null) {
      codec.sealReply(sender.getPeerId(), sender.getSessionKey(), reply);
      client.receiveReply(reply);
    }
  }

  private void commitBatch(Shard shard) {
    nowMs += 100;
    shard.tick(nowMs);
    Batch batch = shard.sealBatch();
    if (batch != null) {
      table.apply(batch.records());
    }
  }
}
