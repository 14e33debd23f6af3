package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.sowatch.replication.SchedulingDelay;

/** Replaces Bolt through JRaft's service loader, and hands each node its own client. */
@SPI(priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
  /** The options are all that JRaft passes from a node to this JVM-wide factory. */
  static final class ReplicaOptions extends NodeOptions {
    private static final int STEP_DOWN_TIMEOUT_FACTOR = 6;

    private final ReplicaRpcClient client;

    ReplicaOptions(ReplicaRpcClient client) {
      this.client = client;
    }

    /**
     * Without lease reads, JRaft uses this only to step down when a quorum is silent. Where the one
     * live follower is paused, nobody else could lead, and a new term would only add work.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
      return STEP_DOWN_TIMEOUT_FACTOR * getElectionTimeoutMs()
          + (int) SchedulingDelay.PROCESS.getTimeoutExtension().toMillis();
    }
  }

  private record ClientHolder(RpcClient client) implements ConfigHelper<RpcClient> {
    @Override
    public void config(RpcClient instance) {}
  }

  @Override
  public ConfigHelper<RpcClient> defaultJRaftClientConfigHelper(RpcOptions options) {
    return new ClientHolder(((ReplicaOptions) options).client);
  }

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return ((ClientHolder) helper).client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("RaftRequestRouter receives the requests");
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}
}
