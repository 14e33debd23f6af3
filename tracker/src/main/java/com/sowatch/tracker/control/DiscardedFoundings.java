package com.sowatch.tracker.control;

import com.sowatch.admin.AdminClient;
import com.sowatch.tracker.map.MapBackup;
import com.sowatch.tracker.map.MapService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a {@link FoundingMerger}'s merge from the data that this tracker set aside when it
 * rejoined: the maps, which never cross between foundings.
 */
public final class DiscardedFoundings {
  private static final Logger LOG = LoggerFactory.getLogger(DiscardedFoundings.class);

  private final ControlPlane control;
  private final MapService maps;
  private final Queue<Path> pendingDirectories;

  public DiscardedFoundings(ControlPlane control, MapService maps, List<Path> directories) {
    this.control = control;
    this.maps = maps;
    pendingDirectories = new ArrayDeque<>(directories);
  }

  /** Returns the id of the founding that sealed the table in {@code directory}, or null. */
  public static @Nullable String readTargetId(Path directory) throws IOException {
    return loadTable(directory).getEntry(ControlServer.SEAL_KEY).value();
  }

  private static ControlTable loadTable(Path directory) throws IOException {
    var table = new ControlTable();
    new TableFile(directory.resolve(ControlBackup.FILE_NAME), table).loadTable();
    return table;
  }

  /** Call from one thread. */
  public void mergeNextDirectory() throws IOException, InterruptedException {
    if (!pendingDirectories.isEmpty() && control.getStore().isFollowingLeader()) {
      mergeDirectory(pendingDirectories.element());
      pendingDirectories.remove();
    }
  }

  private void mergeDirectory(Path directory) throws IOException, InterruptedException {
    ControlStore store = control.getStore();
    ControlTable table = loadTable(directory);
    var founding = new SecondFounding(table);
    if (!founding.isSealedFor(store)) {
      return;
    }
    MapBackup backup;
    try {
      backup =
          new MapBackup(
              directory.resolve(MapBackup.DIRECTORY_NAME),
              new ControlBackup(table),
              /* mayPrecedeTable= */ false);
    } catch (IOException e) {
      LOG.warn("another tracker must merge the maps of {}: {}", directory, e.getMessage());
      return;
    }
    var guard = WriteGuard.fromBase(AdminClient.createRequestId(), store.readLatestRevision());
    maps.mergeMaps(backup, founding.listLaterMapSources(store.getCopy()), founding.getId(), guard);
    LOG.info("{} is merged, and may be deleted", directory);
  }
}
