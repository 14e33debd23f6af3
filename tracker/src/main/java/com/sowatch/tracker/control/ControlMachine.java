package com.sowatch.tracker.control;

import com.sowatch.protocol.io.Json;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One replica of the control table, and on the leader the source of proposals. */
final class ControlMachine implements StateMachine {
  private static final String ENTRY_FORMAT = "sowatch-control-entry/1";

  private final ControlTable table = new ControlTable();
  private final Runnable changeListener;
  private volatile long leaderTerm;
  private boolean wasApplied;

  /** Holds a transaction, or a page that a forced recovery lost and a copy still had. */
  private record LogEntry(
      String format, @Nullable Transaction transaction, ControlTable.@Nullable Page page) {}

  /** {@code changeListener} runs on the apply thread after each entry and change of leadership. */
  ControlMachine(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  ControlTable getTable() {
    return table;
  }

  /** Returns the term that this replica leads, or 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  /** Completes with whether the transaction's expectations held. */
  CompletableFuture<Boolean> proposeTransaction(
      Replica replica, long term, Transaction transaction) {
    return proposeEntry(replica, term, new LogEntry(ENTRY_FORMAT, transaction, null));
  }

  CompletableFuture<Boolean> proposePage(Replica replica, long term, ControlTable.Page page) {
    return proposeEntry(replica, term, new LogEntry(ENTRY_FORMAT, null, page));
  }

  @Override
  public void applyEntry(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    JsonNode document = Json.MAPPER.readTree(bytes);
    TableFormat.checkFormat(document, ENTRY_FORMAT);
    LogEntry entry = Json.MAPPER.treeToValue(document, LogEntry.class);
    if (entry.page != null) {
      table.applyPage(entry.page, false);
    }
    wasApplied = entry.transaction == null || table.applyTransaction(entry.transaction);
    changeListener.run();
  }

  @Override
  public Snapshot captureSnapshot() {
    ControlTable.Page content = table.readAll();
    return output -> output.write(TableFormat.encodeTable(content));
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    table.applyPage(TableFormat.decodeTable(input), true);
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = term;
    changeListener.run();
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = 0;
    changeListener.run();
  }

  private CompletableFuture<Boolean> proposeEntry(Replica replica, long term, LogEntry entry) {
    var result = new CompletableFuture<Boolean>();
    replica.propose(
        Json.toBytes(entry),
        term,
        committed -> {
          if (committed) {
            result.complete(wasApplied);
          } else {
            result.completeExceptionally(new ReplicationException("the leadership has ended"));
          }
        });
    return result;
  }
}
