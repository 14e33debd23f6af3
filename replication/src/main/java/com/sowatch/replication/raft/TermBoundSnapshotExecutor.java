package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.option.SnapshotExecutorOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.storage.SnapshotStorage;

/**
 * Lets a snapshot download continue until the term changes.
 *
 * <p>JRaft 1.4.1 also cancels it at the leader's first message after an election timeout, so a
 * follower on a congested link would never finish one. See journal/bugs/restarted-snapshot.md.
 */
final class TermBoundSnapshotExecutor implements SnapshotExecutor {
  private final SnapshotExecutor delegate;

  /** Guarded by the node's lock. */
  private long term = -1;

  TermBoundSnapshotExecutor(SnapshotExecutor delegate) {
    this.delegate = delegate;
  }

  @Override
  public void interruptDownloadingSnapshots(long newTerm) {
    if (newTerm != term) {
      term = newTerm;
      delegate.interruptDownloadingSnapshots(newTerm);
    }
  }

  @Override
  public void installSnapshot(
      InstallSnapshotRequest request,
      InstallSnapshotResponse.Builder response,
      RpcRequestClosure done) {
    delegate.installSnapshot(request, response, done);
  }

  @Override
  public boolean isInstallingSnapshot() {
    return delegate.isInstallingSnapshot();
  }

  @Override
  public void doSnapshot(Closure done) {
    delegate.doSnapshot(done);
  }

  @Override
  public void doSnapshotSync(Closure done) {
    delegate.doSnapshotSync(done);
  }

  @Override
  public long getLastSnapshotIndex() {
    return delegate.getLastSnapshotIndex();
  }

  @Override
  public SnapshotStorage getSnapshotStorage() {
    return delegate.getSnapshotStorage();
  }

  @Override
  public NodeImpl getNode() {
    return delegate.getNode();
  }

  @Override
  public boolean init(SnapshotExecutorOptions options) {
    return delegate.init(options);
  }

  /** Cancels a download in any term. */
  @Override
  public void shutdown() {
    delegate.shutdown();
  }

  @Override
  public void join() throws InterruptedException {
    delegate.join();
  }

  @Override
  public void describe(Printer printer) {
    delegate.describe(printer);
  }
}
