package com.sowatch.tracker.control;

import com.sowatch.admin.MetadataFile;
import com.sowatch.admin.ReachedVersions;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.storage.DurableFiles;
import com.sowatch.tracker.map.MapBackup;
import com.sowatch.tracker.metadata.MetadataStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy whose writes the control group has lost and then written past, as when its disks are
 * rolled back while this tracker is down. The two are never merged: the copy goes to a directory
 * that is a backup, and a new epoch makes this tracker take the group's table whole. Thread-safe.
 */
public final class DivergedCopies {
  private static final Logger LOG = LoggerFactory.getLogger(DivergedCopies.class);
  private static final String NAME_PREFIX = "diverged-";

  private final Path dataDirectory;
  private final ControlTable copy;
  private final NodeRpc rpc;
  private long savedPosition = -1;
  private long discardedPosition = -1;
  private ReplicaDiscarder discarder = _ -> {};

  /** Deletes this tracker's replicas, whose logs are of the lost history too. */
  @FunctionalInterface
  interface ReplicaDiscarder {
    void discardReplicas(int leaderId) throws IOException;
  }

  DivergedCopies(Path dataDirectory, ControlTable copy, NodeRpc rpc) {
    this.dataDirectory = dataDirectory;
    this.copy = copy;
    this.rpc = rpc;
  }

  synchronized void setDiscarder(ReplicaDiscarder newDiscarder) {
    discarder = newDiscarder;
  }

  /** Returns the saved copies that the operator has not removed. */
  public List<Path> listDirectories() {
    try (Stream<Path> paths = Files.list(dataDirectory)) {
      return paths.filter(path -> path.getFileName().toString().startsWith(NAME_PREFIX)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Saves the copy if the table of {@code leaderId} does not include it. Afterwards the copy may
   * take that table. Throws {@link ReplicationException} if that node no longer leads.
   */
  synchronized void resolveDivergence(int leaderId) throws InterruptedException {
    TermHistory own = TermHistory.fromTable(copy);
    if (own.getPosition() == savedPosition) {
      return;
    }
    // Only a commit proves leadership.
    ControlServer.sendCommit(rpc, leaderId, new Transaction(Map.of(), Map.of()));
    ControlTable table = ControlRecovery.fetchCopy(rpc, leaderId);
    if (table.getRevision() >= own.revision()
        && !own.divergesFrom(TermHistory.fromTable(table, own.revision()))) {
      return;
    }
    Path directory = dataDirectory.resolve(NAME_PREFIX + Long.toHexString(own.getPosition()));
    try {
      saveBackup(directory);
      // Before the copy changes, so that a restart repeats this.
      if (discardedPosition != own.getPosition()) {
        discarder.discardReplicas(leaderId);
        discardedPosition = own.getPosition();
      }
    } catch (IOException e) {
      throw new ReplicationException("cannot save the diverged copy in " + directory + ": " + e, e);
    }
    LOG.error("the control group has lost writes that this tracker had; they are in {}", directory);
    if (!ControlServer.sendCommit(rpc, leaderId, planEpoch(table))) {
      throw new ReplicationException("the layout has changed");
    }
    savedPosition = own.getPosition();
  }

  /** The table is written last, so that a directory that has it is complete. */
  private void saveBackup(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    linkFiles(MapBackup.DIRECTORY_NAME, directory, name -> !name.endsWith(".tmp"));
    linkFiles(
        MetadataStore.DIRECTORY_NAME,
        directory,
        name -> name.endsWith(MetadataFile.MANIFEST_SUFFIX));
    DurableFiles.writeAtomically(
        directory.resolve(ControlBackup.FILE_NAME), TableFormat.encodeTable(copy.readAll()));
  }

  private void linkFiles(String subdirectoryName, Path backup, Predicate<String> nameFilter)
      throws IOException {
    Path source = dataDirectory.resolve(subdirectoryName);
    if (Files.notExists(source)) {
      return;
    }
    Path target = backup.resolve(subdirectoryName);
    DurableFiles.createDirectories(target);
    try (Stream<Path> paths = Files.list(source)) {
      for (Path file : paths.toList()) {
        Path link = target.resolve(file.getFileName());
        if (nameFilter.test(file.getFileName().toString()) && Files.notExists(link)) {
          Files.createLink(link, file);
        }
      }
    }
    DurableFiles.syncDirectory(target);
  }

  /** Clients may hold the copy's routing and map versions, so both rise above them. */
  private Transaction planEpoch(ControlTable table) {
    ControlTable.Entry layout = table.getEntry(ControlPlane.LAYOUT_KEY);
    ReachedVersions own = LostVersions.readVersions(copy);
    ReachedVersions current = LostVersions.readVersions(table);
    // Each history may have its own map under one number, so the next version must follow both.
    var lost =
        new ReachedVersions(
            Math.max(own.mapVersion(), current.mapVersion()) + 1,
            Math.max(own.routingVersion(), current.routingVersion()) + 1,
            "");
    Map<String, @Nullable String> writes = LostVersions.planRaise(table, table::getEntry, lost);
    writes.put(Transaction.EPOCH_KEY, "");
    return new Transaction(
        Map.of(layout.key(), layout.revision()),
        writes,
        true,
        ControlTable.getEpoch(copy.getRevision()) + 1);
  }
}
