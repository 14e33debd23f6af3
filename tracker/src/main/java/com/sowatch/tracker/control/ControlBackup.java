package com.sowatch.tracker.control;

import com.google.common.collect.Lists;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A control table from a backup. A restore adopts its titles, policy and subscriptions, but not its
 * layout, so the cluster may have other trackers and another number of shards.
 */
public final class ControlBackup {
  public static final String FILE_NAME = "control-table.gz";
  private static final int RECORDS_PER_TRANSACTION = 500;

  private final ControlTable table = new ControlTable();
  private final List<TitleRecord> records;

  /** Throws {@link IOException} unless {@code file} is intact. */
  public ControlBackup(Path file) throws IOException {
    if (!new TableFile(file, table).loadTable()) {
      throw new IOException(FILE_NAME + " is missing or damaged");
    }
    records = new CatalogueIndex(table).listRecords();
  }

  /** Returns the content of the file, with every write that was committed before the call. */
  public static byte[] encodeTable(ControlStore store) throws IOException, InterruptedException {
    store.runTransaction(_ -> true);
    return TableFormat.encodeTable(store.getCopy().readAll());
  }

  /** Returns the layout in a tracker's stored table, or null if it has none yet. */
  public static @Nullable Layout readLayout(Path file) throws IOException {
    var stored = new ControlTable();
    new TableFile(file, stored).loadTable();
    String layout = stored.getEntry(ControlPlane.LAYOUT_KEY).value();
    return layout == null ? null : Json.MAPPER.readValue(layout, Layout.class);
  }

  public int getTitleCount() {
    return (int) records.stream().filter(TitleRecord::isCurrent).count();
  }

  public Map<String, String> getValues(String prefix) {
    return table.getValues(prefix);
  }

  /** Returns a title of the cluster whose id has other content in the backup, or null. */
  public @Nullable CatalogueEntry findConflict(ControlStore store) throws InterruptedException {
    store.runTransaction(_ -> true);
    for (TitleRecord record : records) {
      TitleRecord known = store.getCatalogueIndex().findRecord(record.getId());
      if (known != null && !known.entry().equals(record.entry())) {
        return known.entry();
      }
    }
    return null;
  }

  /** Restores the titles and the policy. It may be repeated after a failure. */
  public void restoreInto(ControlPlane control) throws InterruptedException {
    // The new epoch makes the catalogue skip the ids that were given out after the backup, and
    // raises the routing version above any that a running client holds. It counts hours, because
    // the same backup may have been restored before.
    long minEpoch =
        Math.max(
            ControlTable.getEpoch(table.getRevision()) + 1,
            TimeUnit.MILLISECONDS.toHours(System.currentTimeMillis()));
    control.getLayout().updateInNewEpoch(layout -> layout, minEpoch);
    var catalogue = new Catalogue(control.getStore());
    for (List<TitleRecord> batch : Lists.partition(records, RECORDS_PER_TRANSACTION)) {
      catalogue.restoreRecords(batch);
    }
    String text = table.getEntry(ControlPlane.POLICY_KEY).value();
    ShardPolicy policy =
        text == null ? ShardPolicy.DEFAULT : Json.MAPPER.readValue(text, ShardPolicy.class);
    control
        .getPolicy()
        .updateValue(current -> policy.withWithdrawnTitleIds(current.withdrawnTitleIds()));
  }
}
