package com.sowatch.tracker.control;

import com.sowatch.protocol.io.Json;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the copy of the control table that a new leader must consider. Before a forced recovery,
 * each survivor stores the most recent one, so the recovery completes whichever tracker stops
 * meanwhile.
 */
final class ControlRecovery {
  static final NodeRpc.Method<Preparation, Boolean> PREPARE =
      new NodeRpc.Method<>(
          "control.prepare-recovery", Preparation.class, Boolean.class, Duration.ofSeconds(20));

  private static final String FILE_NAME = "control-recovery.gz";
  private static final String ID_KEY = "control/prepared-recovery";

  private final int nodeId;
  private final Path file;
  private final ControlServer server;
  private final NodeRpc rpc;

  /** {@code sourceId} is the node with the most recent copy. */
  record Preparation(String recoveryId, int sourceId) {}

  ControlRecovery(ControlSettings settings, ControlServer server, NodeRpc rpc) {
    nodeId = settings.self().id();
    file = settings.copyFile().resolveSibling(FILE_NAME);
    this.server = server;
    this.rpc = rpc;
    rpc.registerHandler(PREPARE, this::prepareRecovery);
  }

  /** Copies hold only committed writes, so their revisions are comparable. */
  static NodeReport findMostRecent(Map<Integer, NodeReport> reports) {
    return Collections.max(reports.values(), Comparator.comparingLong(NodeReport::controlRevision));
  }

  /**
   * Returns the node with the copy from which a forced recovery starts. If a voter's copy diverges
   * from that of a host which the voter does not name, the voters were rolled back and have gone
   * on. Every copy that diverges from theirs is then of the lost history, however recent.
   */
  static int chooseSource(ClusterView view, NodeRpc rpc) throws InterruptedException {
    Placement group = view.layout().getGroup(Layout.CONTROL_GROUP_ID);
    Map<Integer, NodeReport> reports = new TreeMap<>(view.reports());
    for (NodeReport voter : view.reports().values()) {
      ReplicaStatus replica = voter.findReplica(group);
      if (replica == null || !replica.memberIds().contains(voter.node().id())) {
        continue;
      }
      Set<Integer> divergedIds = new HashSet<>();
      for (NodeReport other : view.reports().values()) {
        if (!replica.memberIds().contains(other.node().id()) && haveDiverged(voter, other, rpc)) {
          divergedIds.add(other.node().id());
        }
      }
      if (divergedIds.stream()
          .map(nodeId -> view.findReplica(nodeId, group))
          .anyMatch(other -> other != null && other.memberIds().containsAll(replica.memberIds()))) {
        reports.keySet().removeAll(divergedIds);
        break;
      }
    }
    return findMostRecent(reports).node().id();
  }

  private static boolean haveDiverged(NodeReport first, NodeReport second, NodeRpc rpc)
      throws InterruptedException {
    TermHistory firstHistory = fetchHistory(first, second.controlRevision(), rpc);
    TermHistory secondHistory = fetchHistory(second, first.controlRevision(), rpc);
    return firstHistory != null
        && secondHistory != null
        && firstHistory.divergesFrom(secondHistory);
  }

  private static @Nullable TermHistory fetchHistory(
      NodeReport report, long oldestRevision, NodeRpc rpc) throws InterruptedException {
    var request = new ControlServer.FetchRequest(oldestRevision, false);
    return rpc.callNode(report.node().id(), ControlServer.BULK_FETCH, request).history();
  }

  /**
   * Lets a new leader accept writes. A copy that is ahead of it proves that the group lost some.
   */
  synchronized void openLeadership(Map<Integer, NodeReport> reports)
      throws IOException, InterruptedException {
    ControlTable table = server.getReplicatedTable();
    var copy = new ControlTable();
    new TableFile(file, copy).loadTable();
    String recoveryId = copy.getEntry(ID_KEY).value();
    if (recoveryId == null || TermOpening.hasRecovery(table, recoveryId)) {
      recoveryId = null;
      copy = table;
    }
    NodeReport source = findMostRecent(reports);
    boolean continuesCopy = false;
    if (source.controlRevision() > copy.getRevision()) {
      ControlTable prepared = copy;
      copy = fetchCopy(rpc, source.node().id());
      if (recoveryId != null && TermOpening.hasDiverged(prepared, copy)) {
        copy = prepared; // The recovery has chosen between the two histories.
      }
      String layoutText = copy.getEntry(ControlPlane.LAYOUT_KEY).value();
      if (recoveryId == null && table.getRevision() == 0 && layoutText != null) {
        Layout layout = Json.MAPPER.readValue(layoutText, Layout.class);
        checkFounders(layout, reports.get(nodeId));
        // A silent member may have a later copy, so only the operator may go on without it.
        if (!reports.keySet().containsAll(layout.getMemberIds())) {
          throw new ReplicationException(
              "the control group is empty, and needs the copies of nodes %s; start them, or name the lost ones in `sowatch node recover`"
                  .formatted(layout.getMemberIds()));
        }
        continuesCopy = true;
      }
    }
    // Such a copy is not the table's future. Its tracker sets it aside once a leader is open.
    if (recoveryId == null && TermOpening.hasDiverged(table, copy)) {
      copy = table;
    }
    server.openLeadership(copy, continuesCopy, recoveryId);
    Files.deleteIfExists(file);
  }

  /** Emptied founders create the group again, although it may still exist on other nodes. */
  private static void checkFounders(Layout layout, @Nullable NodeReport ownReport) {
    Placement group = layout.getGroup(Layout.CONTROL_GROUP_ID);
    ReplicaStatus replica = ownReport == null ? null : ownReport.findReplica(group);
    if (replica == null || !group.getHostIds().containsAll(replica.memberIds())) {
      throw new ReplicationException(
          "the control group already exists on nodes " + group.getHostIds());
    }
  }

  private synchronized boolean prepareRecovery(Preparation preparation)
      throws IOException, InterruptedException {
    ControlTable copy = fetchCopy(rpc, preparation.sourceId);
    var id = new ControlTable.Entry(ID_KEY, preparation.recoveryId, copy.getRevision());
    copy.applyPage(new ControlTable.Page(List.of(id), id.revision(), id.revision()), false);
    DurableFiles.writeAtomically(file, TableFormat.encodeTable(copy.readAll()));
    return true;
  }

  static ControlTable fetchCopy(NodeRpc rpc, int sourceId) throws InterruptedException {
    var copy = new ControlTable();
    long epoch = -1;
    ControlTable.Page page;
    do {
      var request = new ControlServer.FetchRequest(copy.getRevision(), false);
      page = rpc.callNode(sourceId, ControlServer.BULK_FETCH, request).page();
      if (page.tableRevision() < copy.getRevision()
          || (epoch >= 0 && epoch != ControlTable.getEpoch(page.tableRevision()))) {
        throw new ReplicationException("node " + sourceId + " changed its table during a transfer");
      }
      epoch = ControlTable.getEpoch(page.tableRevision());
      copy.applyPage(page, false);
    } while (!page.isLast());
    return copy;
  }
}
