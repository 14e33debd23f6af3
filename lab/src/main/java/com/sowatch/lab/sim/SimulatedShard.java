package com.sowatch.lab.sim;

import com.sowatch.core.Batch;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.lab.network.DatagramModel;
import com.sowatch.lab.network.TimerWheel;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The task that handles one shard's exchanges, at whichever tracker they arrive. */
final class SimulatedShard {
  private static final int NOT_LEADER_RETRY_MS = 150;

  /** Stands for the socket buffer of a paused process. */
  private static final int MAX_BUFFERED_COUNT = 2_000;

  final ReplicaGroup replicas;

  /** By tracker, the exchanges that have arrived, refused ones included. */
  final long[] exchangeCounts;

  /** The committing leader's latest load report, until the control plane takes it. */
  @Nullable ShardLoad load;

  private final int shardId;
  private final List<TrackerNode> nodes;
  private final List<TrackerNode> members;
  private final Mailbox<Datagram.Outbound> replies;
  private final int groupCount;
  private final DatagramModel datagrams;
  private final TimerWheel wheel = new TimerWheel();
  private final List<List<Datagram.Inbound>> buffers = new ArrayList<>();

  SimulatedShard(
      World world,
      int shardId,
      List<TrackerNode> nodes,
      List<TrackerNode> members,
      Mailbox<Datagram.Outbound> replies,
      int groupCount) {
    this.shardId = shardId;
    this.nodes = nodes;
    this.members = members;
    this.replies = replies;
    this.groupCount = groupCount;
    var random = world.seeds().createRandom("shard", shardId);
    datagrams = new DatagramModel(world.scenario(), random);
    replicas = new ReplicaGroup(shardId, members, world.scenario().trackers(), random);
    exchangeCounts = new long[nodes.size()];
    nodes.forEach(_ -> buffers.add(new ArrayList<>()));
  }

  /** Schedules an exchange. {@code refusal} is the admission controller's, if it has shed it. */
  void receiveExchange(Datagram.Inbound datagram, @Nullable Refusal refusal) {
    wheel.schedule(datagram.arrivalMs(), nowMs -> onArrival(datagram, refusal, nowMs));
  }

  /** A window is also a batch interval. */
  void runWindow(long startMs, long endMs) {
    replicas.updateRoles(startMs);
    for (TrackerNode node : nodes) {
      List<Datagram.Inbound> buffer = buffers.get(node.index);
      if (!buffer.isEmpty() && (node.isActive(startMs) || !node.isRunning)) {
        buffer.forEach(datagram -> receiveExchange(datagram, null));
        buffer.clear();
      }
    }
    wheel.runUntil(endMs);

    Leadership committing = replicas.findCommittingLeader(startMs);
    for (TrackerNode node : members) {
      Leadership leadership = replicas.findLeadership(node);
      if (leadership != null && node.isActive(startMs)) {
        leadership.proposeBatch(leadership == committing, endMs);
      }
    }
    if (committing != null) {
      // A reply is in flight for at least a window, so it can be dated ahead of its commit.
      long commitMs = endMs + Math.min(committing.node.getCommitDelayMs(startMs), endMs - startMs);
      committing.commitBatches(commitMs, batch -> commitBatch(committing.node, batch, commitMs));
      if (endMs % 1_000 == 0) {
        load = committing.shard.takeLoad(committing.node.clock.toLocalTime(endMs));
      }
    }
  }

  /** Returns the replicas' endpoints, the committing leader's or else {@code fallback} first. */
  List<Endpoint> listEndpoints(TrackerNode fallback, long nowMs) {
    Leadership leader = replicas.findCommittingLeader(nowMs);
    TrackerNode first = leader != null && fallback.isConnected(nowMs) ? leader.node : fallback;
    List<Endpoint> endpoints = new ArrayList<>();
    for (TrackerNode member : members) {
      endpoints.add(member == first ? 0 : endpoints.size(), TrackerNode.getEndpoint(member.index));
    }
    return endpoints;
  }

  private void onArrival(Datagram.Inbound datagram, @Nullable Refusal refusal, long nowMs) {
    TrackerNode node = nodes.get(datagram.nodeIndex());
    if (!node.canReceiveExchanges(nowMs)) {
      return;
    }
    if (!node.isActive(nowMs)) {
      if (buffers.get(node.index).size() < MAX_BUFFERED_COUNT) {
        buffers.get(node.index).add(datagram);
      }
      return;
    }
    exchangeCounts[node.index]++;
    Leadership leadership = replicas.findLeadership(node);
    Reply reply;
    if (leadership == null) {
      var directory = node.routing.directory();
      var route =
          new Route(
              shardId,
              directory.routingVersion(),
              directory.getShardCount(),
              listEndpoints(node, nowMs));
      var notLeader = new Refusal(RefusalReason.NOT_LEADER, NOT_LEADER_RETRY_MS);
      reply = Reply.refuse(datagram.exchange(), notLeader, route);
    } else if (refusal != null) {
      reply = Reply.refuse(datagram.exchange(), refusal, null);
    } else {
      reply =
          leadership.shard.handleExchange(
              datagram.sender(), datagram.exchange(), node.clock.toLocalTime(nowMs));
    }
    if (reply != null) {
      sendReply(node, datagram.sender().peerId(), reply, nowMs);
    }
  }

  private void commitBatch(TrackerNode node, Batch batch, long commitMs) {
    replicas.getTable().apply(batch.records());
    if (batch.isDeliverable(node.clock.toLocalTime(commitMs))) {
      for (Batch.AddressedReply entry : batch.replies()) {
        sendReply(node, entry.recipient().getPeerId(), entry.reply(), commitMs);
      }
    }
  }

  private void sendReply(TrackerNode node, long peerId, Reply reply, long nowMs) {
    if (node.canSendReplies(nowMs)) {
      sendCopy(peerId, reply, datagrams.sampleDelayMs(nowMs), nowMs);
      sendCopy(peerId, reply, datagrams.sampleDuplicateDelayMs(nowMs), nowMs);
    }
  }

  private void sendCopy(long peerId, Reply reply, int delayMs, long nowMs) {
    if (delayMs != DatagramModel.LOST) {
      replies.send(
          shardId,
          PeerIds.findHostGroup(peerId, groupCount),
          new Datagram.Outbound(peerId, reply, nowMs, nowMs + delayMs));
    }
  }
}
