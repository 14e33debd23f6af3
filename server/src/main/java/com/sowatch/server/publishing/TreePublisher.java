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

  /** {@code names} may be empty, for every title that is not deleted. */
  public static List<Result> addTrees(AdminClient admin, Path contentDirectory, List<String> names)
      throws IOException {
    List<CatalogueEntry> entries =
        selectEntries(admin, names).stream()
            .filter(entry -> TreeWriter.needsTree(entry.title().pieceBytes()))
            .toList();
    List<Result> results = new ArrayList<>();
    Map<String, TreeRoot> trees = new HashMap<>();
    long batchStartNs = System.nanoTime();
    try (var lock = new StagingLock(contentDirectory)) {
      for (CatalogueEntry entry : entries) {
        String error = null;
        try {
          trees.put(
              entry.manifestDigest(),
              TreeStore.buildTree(contentDirectory, entry, lock.getRunId()));
        } catch (NoSuchFileException _) {
          error = "it is not in " + contentDirectory;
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
