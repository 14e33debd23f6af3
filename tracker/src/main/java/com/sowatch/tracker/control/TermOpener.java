package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * Lets an elected control leader accept writes. It needs a thread of its own: the {@link
 * Controller} may be retrying a write of the previous term, which waits for this.
 */
final class TermOpener {
  private final ControlSettings settings;
  private final ControlServer server;
  private final ControlRecovery recovery;
  private final Setting<Layout> layout;
  private final NodeReporter reporter;

  TermOpener(
      ControlSettings settings,
      ControlServer server,
      Setting<Layout> layout,
      NodeReporter reporter,
      NodeRpc rpc) {
    this.settings = settings;
    this.server = server;
    recovery = new ControlRecovery(settings, server, rpc);
    this.layout = layout;
    this.reporter = reporter;
  }

  void runStep() throws IOException, InterruptedException {
    if (!server.isElected() || server.isLeader()) {
      return;
    }
    Collection<Integer> nodeIds =
        layout.hasValue() ? layout.getValue().getMemberIds() : settings.seedIds();
    try {
      recovery.openLeadership(reporter.collectReports(nodeIds, List.of()));
      reporter.termProblem = "";
    } catch (ReplicationException e) {
      reporter.termProblem = String.valueOf(e.getMessage());
      throw e;
    }
  }
}
