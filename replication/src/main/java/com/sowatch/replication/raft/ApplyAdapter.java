package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.sowatch.replication.ProposalCallback;
import com.sowatch.replication.Replica;
import com.sowatch.replication.StateMachine;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns JRaft's callbacks on the apply thread into those of the caller's {@link StateMachine}. */
final class ApplyAdapter extends StateMachineAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplyAdapter.class);

  private final HostContext host;
  private final JraftNode node;
  private final StateMachine stateMachine;
  private final Snapshots snapshots;
  private final Quarantine quarantine;
  private final LongConsumer leaderListener;
  private volatile @Nullable Leadership leadership;
  private volatile int leaderId = Replica.NO_LEADER;
  private volatile long leadershipEndNanos = System.nanoTime();
  private long lastLedTerm;

  // Replicated, and part of every snapshot: see Leadership.
  private long appliedTerm;
  private long expectedSequence;

  /** {@code leaderListener} receives each term that this replica leads, and must not block. */
  ApplyAdapter(
      HostContext host,
      JraftNode node,
      StateMachine stateMachine,
      Snapshots snapshots,
      Quarantine quarantine,
      LongConsumer leaderListener) {
    this.leaderListener = leaderListener;
    this.host = host;
    this.node = node;
    this.stateMachine = stateMachine;
    this.snapshots = snapshots;
    this.quarantine = quarantine;
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  int getLeaderId() {
    return leaderId;
  }

  /** Returns 0 while this replica leads, and the time since its start if it has never led. */
  long getNanosSinceLeadership() {
    return leadership == null ? System.nanoTime() - leadershipEndNanos : 0;
  }

  @Override
  public void onApply(Iterator entries) {
    // JRaft's success closures are not run: Leadership tracks the proposals itself.
    for (; entries.hasNext(); entries.next()) {
      if (!runGuarded(() -> applyEntry(entries.getTerm(), entries.getData().slice()))) {
        entries.setErrorAndRollback(1, new Status(RaftError.ESTATEMACHINE, "quarantined"));
        return;
      }
    }
  }

  @Override
  public void onLeaderStart(long term) {
    if (term == lastLedTerm) {
      // JRaft resumes the term after a failed transfer, with proposals dropped or still pending.
      requestStepDown(term, "the leadership transfer timed out");
      return;
    }
    lastLedTerm = term;
    runGuarded(() -> {
      leadership = new Leadership(term, node.getNode(), reason -> requestStepDown(term, reason));
      leaderId = host.settings().nodeId();
      LOGGER.info("Group {}: leading in term {}", node.getNode().getGroupId(), term);
      stateMachine.onLeaderStart(term);
      leaderListener.accept(term);
    });
  }

  @Override
  public void onLeaderStop(Status status) {
    Leadership ended = leadership;
    if (ended == null) {
      return; // Deposed before its first entry committed.
    }
    leadershipEndNanos = System.nanoTime();
    leadership = null;
    leaderId = Replica.NO_LEADER;
    List<ProposalCallback> callbacks = ended.end();
    LOGGER.info(
        "Group {}: no longer leading: {}", node.getNode().getGroupId(), status.getErrorMsg());
    runReportingFailure(stateMachine::onLeaderStop);
    callbacks.forEach(callback -> runReportingFailure(() -> callback.onCompletion(false)));
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    leaderId = context.getLeaderId().getPort();
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    leaderId = Replica.NO_LEADER;
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    long term = appliedTerm;
    long sequence = expectedSequence;
    Runnable capture =
        () -> {
          StateMachine.Snapshot snapshot = stateMachine.captureSnapshot();
          snapshots.saveInBackground(
              writer,
              output -> {
                var header = new DataOutputStream(output);
                header.writeLong(term);
                header.writeLong(sequence);
                snapshot.writeTo(output);
              },
              done);
        };
    if (!runGuarded(capture)) {
      done.run(new Status(RaftError.ESTATEMACHINE, "quarantined"));
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try (var input = new DataInputStream(snapshots.openContent(reader))) {
      appliedTerm = input.readLong();
      expectedSequence = input.readLong();
      stateMachine.restoreSnapshot(input);
      return true;
    } catch (IOException | RuntimeException | Error e) {
      quarantine.enter("cannot restore the snapshot", e);
      return false;
    }
  }

  @Override
  public void onError(RaftException error) {
    quarantine.enter("JRaft failed: " + error.getStatus().getErrorMsg(), null);
  }

  @Override
  public void onShutdown() {
    onLeaderStop(new Status(RaftError.ESHUTDOWN, "the replica is stopping"));
  }

  @Override
  public void onConfigurationCommitted(Configuration members) {
    LOGGER.debug("Group {}: the members are {}", node.getNode().getGroupId(), members);
  }

  private void applyEntry(long term, ByteBuffer data) {
    snapshots.countEntry(data.remaining());
    if (term != appliedTerm) {
      appliedTerm = term;
      expectedSequence = 0;
    }
    if (data.getLong() != expectedSequence) {
      return;
    }
    expectedSequence++;
    stateMachine.applyEntry(data);
    Leadership current = leadership;
    if (current != null && current.getTerm() == term) {
      current.removeOldestProposal().onCompletion(true);
    }
  }

  private void requestStepDown(long term, String reason) {
    host.workers().execute(() -> node.stepDown(term, reason));
  }

  /** Returns false if the replica was already quarantined, or is now because of {@code action}. */
  private boolean runGuarded(Runnable action) {
    return quarantine.getReason() == null && runReportingFailure(action);
  }

  private boolean runReportingFailure(Runnable action) {
    try {
      action.run();
      return true;
    } catch (RuntimeException | Error e) {
      quarantine.enter("the state machine failed", e);
      return false;
    }
  }
}
