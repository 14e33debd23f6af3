package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.ErrorType;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.sowatch.replication.transport.Transport;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica out of its group at its first failure, until it is started again. */
final class Quarantine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);

  private final JraftNode node;
  private final Executor workers;
  private volatile @Nullable String reason;
  private boolean isDisabled;

  Quarantine(JraftNode node, Executor workers) {
    this.node = node;
    this.workers = workers;
  }

  /** Returns the first failure, or null if there was none. */
  @Nullable String getReason() {
    return reason;
  }

  /** May be called from any thread, under any of JRaft's locks. */
  synchronized void enter(String problem, @Nullable Throwable cause) {
    if (reason != null || isDisabled) {
      return;
    }
    String message = cause == null ? problem : problem + ": " + Transport.describeFailure(cause);
    reason = message;
    LOGGER.error("Group {}: quarantined: {}", node.getNode().getGroupId(), message, cause);
    var error = new RaftException(ErrorType.ERROR_TYPE_STATE_MACHINE, RaftError.EIO, "%s", message);
    workers.execute(() -> node.getNode().onError(error));
  }

  /** Ignores later failures: stopping a node interrupts its I/O. */
  synchronized void disable() {
    isDisabled = true;
  }
}
