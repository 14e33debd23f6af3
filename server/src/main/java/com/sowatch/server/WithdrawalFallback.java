package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.StoredCopy;
import com.sowatch.server.content.ContentDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Learns of withdrawals while a server cannot poll the catalogue. If its credential is rejected, it
 * presents an access pass to the admin API. If that API is silent or stale, it asks the datagram
 * port about one title in each step. One thread runs the steps; the other methods are thread-safe.
 */
final class WithdrawalFallback {
  /** 3,000 servers then add at most 15,000 datagrams a second to the trackers' load. */
  static final Duration STEP_INTERVAL = Duration.ofMillis(200);

  private static final int STEPS_PER_FETCH = 20;

  /** The other steps prefer the titles that viewers request. */
  private static final int STEPS_PER_IDLE_TITLE = 5;

  /** Bounds the URL that asks which of the stored withdrawals were undone. */
  private static final int MAX_KNOWN_RECORD_COUNT = 100;

  private final CatalogueFollower catalogue;
  private final AdminClient admin;
  private final ContentDirectory content;
  private final Supplier<AccessKeys> accessKeys;
  private final Set<Integer> unavailableIds = ConcurrentHashMap.newKeySet();
  private final SequencedSet<Integer> requestedIds = new LinkedHashSet<>();
  private final StoredCopy<Integer[]> file;
  private volatile Set<TitleRecord> undoneRecords = Set.of();
  private Set<Integer> storedIds;
  private long stepCount;
  private int idleTitleId = -1;

  WithdrawalFallback(
      CatalogueFollower catalogue,
      AdminClient admin,
      ContentDirectory content,
      Supplier<AccessKeys> accessKeys,
      Path path) {
    this.catalogue = catalogue;
    this.admin = admin;
    this.content = content;
    this.accessKeys = accessKeys;
    file = new StoredCopy<>(path, "sowatch-withdrawals/1", Integer[].class);
    storedIds = Set.of(Objects.requireNonNullElse(file.readContent(), new Integer[0]));
    unavailableIds.addAll(storedIds);
  }

  /** Returns whether a requested title is known to be withdrawn or deleted. */
  boolean checkTitle(int titleId) {
    if (!catalogue.isCurrent()) {
      synchronized (requestedIds) {
        requestedIds.add(titleId);
      }
    }
    TitleRecord record = catalogue.findRecord(titleId);
    return unavailableIds.contains(titleId)
        || (record != null && !record.isAvailable() && !undoneRecords.contains(record));
  }

  void recordAnswer(int titleId, boolean isUnavailable) {
    var _ = isUnavailable ? unavailableIds.add(titleId) : unavailableIds.remove(titleId);
  }

  /**
   * {@code probeSender} presents a pass to a tracker, whose reply goes to {@link #recordAnswer}.
   */
  void runStep(Consumer<AccessPass> probeSender) throws IOException {
    stepCount++;
    if (catalogue.isCredentialRejected()) {
      if (stepCount % STEPS_PER_FETCH == 1) {
        fetchUnavailableIds();
      }
    } else if (catalogue.isCurrent()) {
      unavailableIds.clear();
      undoneRecords = Set.of();
    } else {
      int titleId = selectTitleId();
      if (titleId >= 0) {
        probeSender.accept(issuePass(titleId));
      }
    }
    Set<Integer> titleIds = Set.copyOf(unavailableIds);
    if (!titleIds.equals(storedIds) && file.writeContent(titleIds.toArray(Integer[]::new))) {
      storedIds = titleIds;
    }
  }

  private void fetchUnavailableIds() throws IOException {
    List<TitleRecord> withdrawn =
        catalogue.listRecords().stream()
            .filter(record -> record.state() == TitleRecord.State.WITHDRAWN)
            .sorted(Comparator.comparingLong(TitleRecord::version).reversed())
            .limit(MAX_KNOWN_RECORD_COUNT)
            .toList();
    Set<Integer> titleIds = admin.fetchUnavailableIds(issuePass(0).toText(), withdrawn);
    unavailableIds.addAll(titleIds);
    unavailableIds.retainAll(titleIds);
    undoneRecords =
        withdrawn.stream()
            .filter(record -> !titleIds.contains(record.getId()))
            .collect(Collectors.toSet());
  }

  private int selectTitleId() {
    synchronized (requestedIds) {
      if (!requestedIds.isEmpty() && stepCount % STEPS_PER_IDLE_TITLE != 0) {
        return requestedIds.removeFirst();
      }
    }
    BitSet titleIds = content.getIntactTitleIds();
    int nextId = titleIds.nextSetBit(idleTitleId + 1);
    idleTitleId = nextId >= 0 ? nextId : titleIds.nextSetBit(0);
    return idleTitleId;
  }

  private AccessPass issuePass(int titleId) {
    return accessKeys
        .get()
        .createSigner()
        .signPass(0, titleId, Instant.now().getEpochSecond() + 600);
  }
}
