package com.sowatch.core;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.shard.Shard;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One shard with its table and a manual clock, in three ISPs of two groups each. */
final class ShardFixture {
  static final int TITLE = 7;
  static final int GROUP_COUNT = 6;
  static final TrackerDirectory DIRECTORY =
      new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1))));

  static final Authenticator AUTHENTICATOR =
      new Authenticator() {
        @Override
        public long computeCookie(Sender sender) {
          return Hashing.mixBits(sender.getPeerId() ^ sender.getAddress().addressLow())
              + sender.getAddress().port();
        }

        @Override
        public Ticket signTicket(Sender source, Ticket ticket) {
          return ticket;
        }
      };

  final List<ScriptedClient> sources = new ArrayList<>();
  final List<Batch.AddressedNotice> notices = new ArrayList<>();
  Topology topology = createTopology(1);
  ShardTable table = new ShardTable();
  Shard shard;
  long nowMs = 1_000;
  long loggedBytes;
  private long term;
  private long lastPeerId;

  ShardFixture() {
    electLeader();
    advanceTime(7_000);
  }

  /** Group g is 10.g.0.0/16, in ISP g / 2. */
  static Topology createTopology(long version) {
    var builder = MapTopology.createBuilder();
    for (int group = 0; group < GROUP_COUNT; group++) {
      builder.addPid("isp" + group / 2 + ":metro" + group + ":group", "10." + group + ".0.0/16");
    }
    return builder
        .setCosts((source, viewer) -> source == viewer ? 1 : source / 2 == viewer / 2 ? 10 : 50)
        .build(version);
  }

  /** Starts a new term from a snapshot of the committed state. */
  void electLeader() {
    ShardTable restored = new ShardTable();
    restored.restore(table.takeSnapshot());
    table = restored;
    shard =
        new Shard(
            0,
            ++term,
            table,
            topology,
            new RoutingTable(DIRECTORY, Map.of()),
            AUTHENTICATOR,
            ShardObserver.NONE,
            new SplittableRandom(term),
            nowMs);
  }

  /** Lets time pass, with a heartbeat every 2 s from each client in {@link #sources}. */
  void advanceTime(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs += 100;
      shard.tick(nowMs);
      commitBatch();
      if (nowMs % 2_000 == 0) {
        sources.forEach(ScriptedClient::sendHeartbeat);
      }
    }
  }

  ScriptedClient addViewer(int group) {
    return new ScriptedClient(this, ++lastPeerId, Role.VIEWER, group);
  }

  ScriptedClient addPeer(int group, int slotCount, int startPiece, int endPiece) {
    return registerSource(
        addViewer(group), slotCount, new Holding(TITLE, RangeSet.of(startPiece, endPiece)));
  }

  ScriptedClient addServer(int group, int slotCount) {
    return registerSource(
        new ScriptedClient(this, ++lastPeerId, Role.SERVER, group),
        slotCount,
        new Holding(0, RangeSet.of(TITLE, TITLE + 1)));
  }

  /**
   * Returns the id of the source that a new viewer in {@code group} gets, or 0 if it is refused.
   */
  long findSourceId(int group, int piece) {
    SourceList list = addViewer(group).requestList(Purpose.JOIN, piece).list();
    return list == null ? 0 : list.assignments().getFirst().sourceId();
  }

  /** Returns the reply after committing it, or null if the shard ignores the exchange. */
  @Nullable Reply deliverExchange(Sender sender, Exchange exchange) {
    Reply reply = shard.handleExchange(sender, exchange, nowMs);
    commitBatch();
    return reply;
  }

  void commitBatch() {
    Batch batch = shard.sealBatch();
    if (batch == null) {
      return;
    }
    table.apply(batch.records());
    loggedBytes += batch.records().length - 1; // Without the format version.
    notices.addAll(batch.notices());
  }

  private ScriptedClient registerSource(ScriptedClient source, int slotCount, Holding holding) {
    source.slotCount = slotCount;
    source.reportHoldings(holding);
    source.sendHeartbeat();
    sources.add(source);
    return source;
  }
}
