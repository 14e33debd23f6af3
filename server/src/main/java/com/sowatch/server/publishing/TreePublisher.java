package com.sowatch.server.publishing;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.content.TreeWriter;
import com.sowatch.server.content.TreeStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives block hashes to registered titles. It changes no title's record, so it may be repeated. */
public final class TreePublisher {
  /** An interruption loses at most about this much work, and the title that is being hashed. */
  private static final long MAX_BATCH_NS = Duration.ofSeconds(1).toNanos();

  /** {@code error} is null if the title has its block hashes. */
  public record Result(String name, int id, @Nullable String error) {}

  private TreePublisher() {}

  /**
   * {@code names} may be empty, for every title that is not deleted. Titles on origins need no
   * {@code contentDirectory}.
   */
  public static List<Result> addTrees(
      AdminClient admin, @Nullable Path contentDirectory, List<String> names) throws IOException {
    if (contentDirectory != null && !Files.isDirectory(contentDirectory)) {
      throw new NoSuchFileException(contentDirectory.toString());
    }
    List<CatalogueEntry> entries =
        selectEntries(admin, names).stream()
            .filter(entry -> TreeWriter.needsTree(entry.title().pieceBytes()))
            .toList();
    List<Result> results = new ArrayList<>();
    Map<String, TreeRoot> trees = new HashMap<>();
    long batchStartNs = System.nanoTime();
    try (StagingLock lock = contentDirectory == null ? null : new StagingLock(contentDirectory)) {
      for (CatalogueEntry entry : entries) {
        String error = null;
        try {
          trees.put(entry.manifestDigest(), buildTree(admin, entry, contentDirectory, lock));
        } catch (IOException e) {
          error = e.getMessage();
        }
        results.add(new Result(entry.name(), entry.title().id(), error));
        if (!trees.isEmpty()
            && (trees.size() == SignedTitleRecord.MAX_BATCH_SIZE
                || results.size() == entries.size()
                || System.nanoTime() - batchStartNs >= MAX_BATCH_NS)) {
          admin.registerTitles(new RegistrationBatch(List.of(), null, trees));
          trees.clear();
          batchStartNs = System.nanoTime();
        }
      }
    }
    return results;
  }

  /** Reads the title from {@code directory}, or else from its origin. */
  private static TreeRoot buildTree(
      AdminClient admin, CatalogueEntry entry, @Nullable Path directory, @Nullable StagingLock lock)
      throws IOException {
    String problem = "it has no origin; pass --content-directory";
    if (directory != null && lock != null) {
      try {
        TreeRoot tree = TreeStore.buildTree(directory, entry, lock.getRunId());
        OriginTreePublisher.publishFile(
            admin, entry, TreeStore.resolvePath(directory, entry.manifestDigest()));
        return tree;
      } catch (NoSuchFileException _) {
        problem = "it is not in " + directory;
      }
    }
    TreeRoot tree = OriginTreePublisher.publishTree(admin, entry);
    if (tree == null) {
      throw new IOException(problem);
    }
    return tree;
  }

  private static List<CatalogueEntry> selectEntries(AdminClient admin, List<String> names)
      throws IOException {
    List<CatalogueEntry> entries =
        admin.listTitleRecords().stream()
            .filter(record -> record.state() != TitleRecord.State.DELETED)
            .map(TitleRecord::entry)
            .toList();
    List<CatalogueEntry> selected = new ArrayList<>(names.isEmpty() ? entries : List.of());
    for (String name : names) {
      if (!selected.addAll(
          entries.stream().filter(entry -> TitleNames.isEquivalent(entry.name(), name)).toList())) {
        throw new IOException("no title is named \"" + name + "\"");
      }
    }
    return selected;
  }
}
