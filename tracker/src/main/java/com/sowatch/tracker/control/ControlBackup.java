package com.sowatch.tracker.control;

import com.google.common.hash.Hashing;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A control table from a backup, or from a tracker's data directory. */
public final class ControlBackup {
  public static final String FILE_NAME = "control-table.gz";

  private final ControlTable table = new ControlTable();
  private final String digest;
  private final long timeMs;

  /** Throws {@link IOException} if {@code file} is damaged. Its last append may be incomplete. */
  public ControlBackup(Path file) throws IOException {
    this(file, null);
  }

  /** {@code time} is when the backup began, if that is known. */
  public ControlBackup(Path file, @Nullable Instant time) throws IOException {
    timeMs = time == null ? 0 : time.toEpochMilli();
    if (!new TableFile(file, table).loadTable()) {
      throw new IOException(FILE_NAME + " is missing or damaged");
    }
    digest = Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString();
  }

  /** Returns the content of the file, with every write that was committed before the call. */
  public static byte[] encodeTable(ControlStore store) throws IOException, InterruptedException {
    store.confirmCopy();
    return TableFormat.encodeTable(store.getCopy().readAll());
  }

  /** Returns the layout in a tracker's stored table, or null if it has none yet. */
  public static @Nullable Layout readLayout(Path file) throws IOException {
    var stored = new ControlTable();
    new TableFile(file, stored).loadTable();
    return parseLayout(stored);
  }

  public Map<String, String> getValues(String prefix) {
    return table.getValues(prefix);
  }

  public List<URI> listTrackerUrls() {
    Layout layout = parseLayout(table);
    return layout == null
        ? List.of()
        : layout.getMembers().stream().map(TrackerNode::adminUrl).toList();
  }

  public String getFoundingId() {
    return Objects.toString(TermOpening.findFoundingId(table), "");
  }

  /** Returns the current titles with origins whose manifest digest {@code filter} accepts. */
  public List<String> listOriginTitleNames(Predicate<String> filter) {
    Set<Integer> originIds = Catalogue.parseOriginDigests(table::getValues).keySet();
    return new CatalogueIndex(table)
        .listRecords().stream()
            .filter(TitleRecord::isCurrent)
            .map(TitleRecord::entry)
            .filter(entry ->
                originIds.contains(entry.title().id()) && filter.test(entry.manifestDigest()))
            .map(CatalogueEntry::name)
            .sorted()
            .toList();
  }

  int countTitles() {
    return (int)
        new CatalogueIndex(table).listRecords().stream().filter(TitleRecord::isCurrent).count();
  }

  ControlTable getTable() {
    return table;
  }

  long getTimeMs() {
    return timeMs;
  }

  String getDigest() {
    return digest;
  }

  static @Nullable Layout parseLayout(ControlTable table) {
    String layout = table.getEntry(ControlPlane.LAYOUT_KEY).value();
    return layout == null ? null : Json.MAPPER.readValue(layout, Layout.class);
  }
}
