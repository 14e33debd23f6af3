package com.sowatch.client.logic;

import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;

/** An origin of every title. No tracker hears of it. */
final class TestOrigin extends TestNode {
  /** Only the viewers that are added later get it at once. */
  TestOrigin(TestCluster cluster) {
    super(cluster, -1, 100);
    uploadBytesPerMs = 5_000;
    cluster.origins.add(this);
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
    throw new AssertionError("an origin sends no exchange");
  }

  @Override
  void restartAgent() {}

  @Override
  long pollAgent() {
    return Long.MAX_VALUE;
  }
}
