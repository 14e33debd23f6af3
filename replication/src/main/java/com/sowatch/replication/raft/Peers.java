package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** JRaft names a peer by host and port. The port holds the node id, so addresses may change. */
final class Peers {
  private Peers() {}

  static PeerId toPeer(int nodeId) {
    return new PeerId("node", nodeId);
  }

  static Configuration toConfiguration(Set<Integer> nodeIds) {
    return new Configuration(nodeIds.stream().sorted().map(Peers::toPeer).toList());
  }

  static Set<Integer> toNodeIds(Collection<PeerId> peers) {
    return peers.stream().map(PeerId::getPort).collect(Collectors.toCollection(TreeSet::new));
  }
}
