package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.entity.Task;
import com.sowatch.replication.ProposalCallback;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The proposals of one term as leader.
 *
 * <p>JRaft drops a proposal when a queue is full or a transfer is under way, and then accepts the
 * next one. So each entry starts with its sequence number in the term, every replica skips the
 * entries after a gap (see {@link ApplyAdapter}), and the leader steps down.
 */
final class Leadership {
  static final int MAX_PENDING_ENTRIES = 1024;
  static final int MAX_PENDING_BYTES = 64 << 20;

  private record Proposal(int sizeBytes, ProposalCallback callback) {}

  private final long term;
  private final Node node;
  private final Consumer<String> stepDown;
  private final Queue<Proposal> pendingProposals = new ArrayDeque<>();
  private final Closure failureClosure = status -> abort(status.getErrorMsg());
  private long nextSequence;
  private int pendingBytes;
  private boolean isAccepting = true;

  /** {@code stepDown} receives a reason, and must not block. */
  Leadership(long term, Node node, Consumer<String> stepDown) {
    this.term = term;
    this.node = node;
    this.stepDown = stepDown;
  }

  /** Returns an entry that is replicated and never applied, since its sequence number is -1. */
  static Task createIgnoredTask(long term) {
    return new Task(ByteBuffer.allocate(Long.BYTES).putLong(0, -1), _ -> {}, term);
  }

  long getTerm() {
    return term;
  }

  /** Returns false, without keeping {@code callback}, if the leadership is ending. */
  synchronized boolean submitProposal(byte[] entry, ProposalCallback callback) {
    if (pendingProposals.size() == MAX_PENDING_ENTRIES
        || pendingBytes + entry.length > MAX_PENDING_BYTES) {
      abort(pendingProposals.size() + " entries of " + pendingBytes + " bytes are pending");
    }
    if (!isAccepting) {
      return false;
    }
    pendingProposals.add(new Proposal(entry.length, callback));
    pendingBytes += entry.length;
    ByteBuffer data =
        ByteBuffer.allocate(Long.BYTES + entry.length).putLong(nextSequence++).put(entry).flip();
    try {
      node.apply(new Task(data, failureClosure, term));
    } catch (RuntimeException e) {
      abort(e.toString()); // The node is shutting down.
    }
    return true;
  }

  /** Removes the oldest proposal, which has just been applied, and returns its callback. */
  synchronized ProposalCallback removeOldestProposal() {
    Proposal proposal = pendingProposals.remove();
    pendingBytes -= proposal.sizeBytes();
    return proposal.callback();
  }

  /** Refuses further proposals, and returns the callbacks of the pending ones in order. */
  synchronized List<ProposalCallback> end() {
    isAccepting = false;
    List<ProposalCallback> callbacks = pendingProposals.stream().map(Proposal::callback).toList();
    pendingProposals.clear();
    return callbacks;
  }

  /** Refuses further proposals and steps down. */
  synchronized void abort(String reason) {
    if (isAccepting) {
      isAccepting = false;
      stepDown.accept(reason);
    }
  }
}
