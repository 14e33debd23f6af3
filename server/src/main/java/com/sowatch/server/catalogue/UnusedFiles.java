package com.sowatch.server.catalogue;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.server.content.ContentDirectory.FileVersion;
import com.sowatch.server.content.TitleRenamer;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what becomes of files that no title uses. A discarded title's file is taken out of use,
 * and a title without a file gets any unused one with its digest, as after it was published again
 * under another id. For one thread.
 */
final class UnusedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnusedFiles.class);

  private interface FileTask {
    void run() throws IOException;
  }

  private final CatalogueFollower catalogue;
  private final TitleRenamer renamer;
  private final TitleSynchronizer.Settings settings;
  private final Executor executor;
  private final LogThrottle throttle = new LogThrottle();

  /** The files that a task is using. It may hang. */
  private final Set<Path> busyPaths = ConcurrentHashMap.newKeySet();

  private final Set<CatalogueEntry> renamedEntries = ConcurrentHashMap.newKeySet();

  /** Empty for a file that is no title file. */
  private final Map<Path, String> digestsByPath = new ConcurrentHashMap<>();

  private Map<String, CatalogueEntry> searchedEntries = Map.of();

  /** {@code executor} waits for each task, but only briefly. */
  UnusedFiles(
      CatalogueFollower catalogue,
      TitleRenamer renamer,
      TitleSynchronizer.Settings settings,
      Executor executor) {
    this.catalogue = catalogue;
    this.renamer = renamer;
    this.settings = settings;
    this.executor = executor;
  }

  /**
   * Returns the ids whose files must not be replaced or deleted yet.
   *
   * @param isSearchForced whether to list the directory although the same titles lack a file
   */
  Set<Integer> renameFiles(boolean isSearchForced) {
    if (catalogue.isCurrent()) {
      adoptFiles(discardFiles() || isSearchForced);
    }
    return catalogue.getCopy().getContent().discardedEntries().stream()
        .map(entry -> entry.title().id())
        .collect(Collectors.toSet());
  }

  private boolean discardFiles() {
    CatalogueCopy copy = catalogue.getCopy();
    for (CatalogueEntry entry : copy.getContent().discardedEntries()) {
      int titleId = entry.title().id();
      if (copy.hasInactiveRecord(titleId, entry.manifestDigest())) {
        renamedEntries.add(entry); // That record still needs the file.
      } else if (!renamedEntries.contains(entry)) {
        TitleRecord other = copy.findFollowedRecord(titleId);
        boolean isShared =
            other != null && other.entry().manifestDigest().equals(entry.manifestDigest());
        startTask(
            renamer.resolvePath(titleId),
            () -> {
              renamer.discardFile(entry, isShared);
              renamedEntries.add(entry);
            });
      }
    }
    Set<CatalogueEntry> renamed = Set.copyOf(renamedEntries);
    if (!renamed.isEmpty()) {
      catalogue.removeDiscardedEntries(renamed);
      renamedEntries.removeAll(renamed);
    }
    return !renamed.isEmpty();
  }

  private void adoptFiles(boolean isForced) {
    CatalogueCopy copy = catalogue.getCopy();
    Map<String, CatalogueEntry> missingEntries = new HashMap<>();
    Map<Integer, String> mismatchedDigests = new HashMap<>();
    for (TitleRecord record : copy.getFollowedRecords()) {
      FileVersion file = settings.fileVersions().apply(record.getId());
      // While the catalogue has diverged, only a title with an unused path gets a file.
      if (!TitleSynchronizer.isComplete(record, file)
          && (file == null || !catalogue.isDiverged())) {
        if (record.isCurrent()) {
          missingEntries.put(record.entry().manifestDigest(), record.entry());
        } else if (record.state() != TitleRecord.State.DELETED) {
          missingEntries.putIfAbsent(record.entry().manifestDigest(), record.entry());
        }
        if (file != null && file.digest() != null) {
          mismatchedDigests.put(record.getId(), Objects.requireNonNull(file.digest()));
        }
      }
    }
    boolean isChanged = !missingEntries.equals(searchedEntries);
    searchedEntries = missingEntries;
    if (missingEntries.isEmpty() || !(isChanged || isForced)) {
      return;
    }
    // dc6fd203 renumbered titles whose ids were reused, and left the renaming to each server.
    mismatchedDigests.forEach((titleId, digest) -> {
      CatalogueEntry entry = missingEntries.get(digest);
      if (entry != null && !copy.hasInactiveRecord(titleId, digest)) {
        adoptFile(renamer.resolvePath(titleId), entry, false);
      }
    });
    try {
      List<Path> paths = renamer.listUnusedFiles();
      digestsByPath.keySet().retainAll(new HashSet<>(paths));
      for (Path path : paths) {
        if (!digestsByPath.containsKey(path)) {
          startTask(
              path,
              () ->
                  digestsByPath.put(
                      path, Objects.requireNonNullElse(TitleRenamer.readDigest(path), "")));
        }
        CatalogueEntry entry = missingEntries.get(digestsByPath.getOrDefault(path, ""));
        if (entry != null) {
          // A replaced title expires, and must not take the last copy of a discarded one with it.
          TitleRecord record = copy.findFollowedRecord(entry.title().id());
          adoptFile(path, entry, record == null || !record.isCurrent());
        }
      }
    } catch (IOException | RuntimeException e) {
      logFailure(e);
    }
  }

  private void adoptFile(Path path, CatalogueEntry entry, boolean keepsSource) {
    startTask(path, () -> renamer.adoptFile(path, entry, keepsSource));
  }

  private void startTask(Path path, FileTask task) {
    if (busyPaths.add(path)) {
      executor.execute(() -> {
        try {
          task.run();
        } catch (IOException | RuntimeException e) {
          logFailure(e);
        }
        busyPaths.remove(path);
      });
    }
  }

  private void logFailure(Exception failure) {
    if (!Thread.currentThread().isInterrupted() && throttle.tryAcquire()) {
      LOGGER.warn("Cannot rename an unused title file; retrying: {}", failure.toString());
    }
  }
}
