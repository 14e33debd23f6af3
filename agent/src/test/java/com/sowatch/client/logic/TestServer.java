package com.sowatch.client.logic;

import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.source.ServerAgent;
import java.util.BitSet;

/** A server that holds the first thousand titles. */
final class TestServer extends TestNode {
  ServerAgent agent;

  TestServer(TestCluster cluster, long peerId, int slotCount) {
    super(cluster, peerId, slotCount);
    agent = createAgent();
    poll();
  }

  @Override
  public Role getRole() {
    return Role.SERVER;
  }

  @Override
  boolean containsPiece(int titleId, int piece) {
    return true;
  }

  @Override
  void handleReply(Reply reply) {
    agent.onReply(reply, cluster.nowMs);
  }

  @Override
  void restartAgent() {
    agent = createAgent();
  }

  @Override
  long pollAgent() {
    return agent.poll(cluster.nowMs);
  }

  private ServerAgent createAgent() {
    ServerAgent newAgent =
        new ServerAgent(
            incarnation,
            UPLOAD_PORT,
            slotCount,
            cluster.directory,
            this,
            cluster.random,
            cluster.nowMs);
    BitSet titleIds = new BitSet();
    titleIds.set(0, 1_000);
    newAgent.setTitles(titleIds, cluster.nowMs);
    return newAgent;
  }
}
