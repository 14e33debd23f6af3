package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.sowatch.replication.internal.EventQueue;
import com.sowatch.replication.internal.JraftInternals;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;

/**
 * Appends a leader's proposals and sends them to its followers on the event loop, with one wake-up.
 * JRaft would pass each through a thread of the group, and one more for each follower.
 */
final class ProposalDispatcher {
  private final HostContext host;
  private final EventQueue events;
  private final Lock nodeLock;
  private final Consumer<Throwable> failureHandler;

  /** Not 0 while a dispatch is scheduled or running. */
  private final AtomicInteger signalCount = new AtomicInteger();

  private ProposalDispatcher(HostContext host, NodeImpl node, Consumer<Throwable> failureHandler) {
    this.host = host;
    this.events = JraftInternals.detachProposalQueue(node);
    this.nodeLock = JraftInternals.getWriteLock(node);
    this.failureHandler = failureHandler;
  }

  /** Takes over from the thread of {@code node}, which must have started. */
  static void start(HostContext host, NodeImpl node, Consumer<Throwable> failureHandler) {
    var dispatcher = new ProposalDispatcher(host, node, failureHandler);
    dispatcher.events.setListener(() -> {
      if (dispatcher.signalCount.getAndIncrement() == 0) {
        dispatcher.scheduleDispatch();
      }
    });
  }

  private void scheduleDispatch() {
    host.transport()
        .getRaftLoop()
        .execute(() -> {
          if (nodeLock.tryLock()) {
            dispatchAndUnlock();
          } else {
            // The holder may be syncing a vote, and the event loop serves every group.
            host.workers()
                .execute(() -> {
                  nodeLock.lock();
                  dispatchAndUnlock();
                });
          }
        });
  }

  private void dispatchAndUnlock() {
    int handledSignalCount = signalCount.get();
    List<Runnable> tasks;
    try {
      tasks =
          GroupExecutor.collectTasks(
              () -> events.handleEvents(events.getEventCount(), failureHandler));
    } finally {
      nodeLock.unlock();
    }
    tasks.forEach(Runnable::run);
    if (signalCount.addAndGet(-handledSignalCount) > 0) {
      scheduleDispatch();
    }
  }
}
