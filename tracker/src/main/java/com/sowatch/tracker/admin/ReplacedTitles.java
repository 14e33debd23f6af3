package com.sowatch.tracker.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Endpoint;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.NodeRpc;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves a name from a replaced title to its successor. A publisher may die after registering that,
 * so both the switch and the deletion wait until a server reports it. A successor with origins was
 * read just before its registration, so it takes the name at once. The deletion also waits until a
 * server has hashed the successor's file, or an account service its origins. Thread-safe.
 */
public final class ReplacedTitles {
  /** Asks the shards for the live servers that report a title. */
  interface Locator {
    TitleLocation locateRecord(TitleRecord record, Endpoint address) throws InterruptedException;
  }

  private static final NodeRpc.Method<TitleRecord, Boolean> IS_SERVED =
      new NodeRpc.Method<>(
          "node.isServed", TitleRecord.class, Boolean.class, Duration.ofMillis(200));

  private final ControlPlane control;
  private final ControlStore store;
  private final Catalogue catalogue;
  private final Locator locator;

  /** Located with servers, and saved in the background: locations need no control group. */
  private final Set<TitleRecord> locatedRecords = ConcurrentHashMap.newKeySet();

  /** Limits the queries for a name whose successor never arrives. */
  private final Cache<String, Boolean> checkedNames =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(3)).build();

  /** The titles that a follower has just confirmed to this tracker as intact. */
  private final Cache<CatalogueEntry, Boolean> intactTitles =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).build();

  ReplacedTitles(ControlPlane control, Catalogue catalogue, Locator locator) {
    this.control = control;
    store = control.getStore();
    this.catalogue = catalogue;
    this.locator = locator;
    control.getRpc().registerHandler(IS_SERVED, this::isServed);
  }

  void recordIntactTitle(CatalogueEntry entry) {
    if (catalogue.listRecords(entry.name()).stream().anyMatch(each -> each.entry().equals(entry))
        && intactTitles.asMap().put(entry, true) == null) {
      checkedNames.invalidate(entry.name());
    }
  }

  TitleLocation locateId(TitleRecord record, Endpoint address) throws InterruptedException {
    TitleLocation location = locator.locateRecord(record, address);
    if (location.hasSource() && !isServed(record)) {
      locatedRecords.add(record);
    }
    return location;
  }

  /** Locates a name's current title or, until a server has had that, one that it replaced. */
  TitleLocation locateName(TitleRecord current, Endpoint address) throws InterruptedException {
    TitleLocation location = locateId(current, address);
    if (!location.hasSource() && !isServed(current)) {
      for (TitleRecord replaced : catalogue.listSuccession(current.entry().name()).reversed()) {
        if (replaced.isCurrent() || replaced.state() == TitleRecord.State.DELETED) {
          continue;
        }
        TitleLocation earlier = replaced.isAvailable() ? locateId(replaced, address) : location;
        if (earlier.hasSource()) {
          return confirmServed(current) ? location : earlier;
        }
        if (isServed(replaced)) {
          break;
        }
      }
    }
    return location;
  }

  /** Returns {@link TitleLocation#servedId}. */
  @Nullable Integer findServedId(String name) {
    List<TitleRecord> records = catalogue.listSuccession(name);
    return records.size() < 2
        ? null
        : records.reversed().stream()
            .dropWhile(record -> !record.isCurrent())
            .filter(record -> record.state() != TitleRecord.State.DELETED && isServed(record))
            .map(TitleRecord::getId)
            .findFirst()
            .orElse(null);
  }

  /** Stores which successors were served, and deletes the expired titles. */
  public void updateCatalogue() throws InterruptedException {
    saveServedSuccessors();
    intactTitles.cleanUp();
    if (intactTitles.size() > 0 || store.isLeader()) {
      deleteExpiredTitles();
    }
  }

  private boolean isServed(TitleRecord record) {
    return locatedRecords.contains(record) || catalogue.isServed(record.getId());
  }

  /** Asks the other trackers, whose marks cannot arrive while the control group has no quorum. */
  private boolean confirmServed(TitleRecord record) throws InterruptedException {
    List<Integer> nodeIds = control.getLayout().getValue().getMemberIds();
    boolean isServed = control.getRpc().callNodes(nodeIds, IS_SERVED, record).containsValue(true);
    if (isServed) {
      locatedRecords.add(record);
    }
    return isServed;
  }

  private void saveServedSuccessors() throws InterruptedException {
    // Locations add any title meanwhile, and every follower downloads a mark.
    List<TitleRecord> records = List.copyOf(locatedRecords);
    Set<String> names = groupReplacedRecords().keySet();
    List<TitleRecord> successors = new ArrayList<>();
    for (TitleRecord record : records) {
      if (names.contains(record.entry().name())) {
        successors.add(record);
      } else {
        locatedRecords.remove(record);
      }
    }
    for (List<TitleRecord> batch : Lists.partition(successors, SignedTitleRecord.MAX_BATCH_SIZE)) {
      catalogue.markServed(batch);
      batch.forEach(locatedRecords::remove);
    }
  }

  private Map<String, List<TitleRecord>> groupReplacedRecords() {
    return catalogue.listAllReplacedRecords().stream()
        .collect(Collectors.groupingBy(record -> record.entry().name()));
  }

  private void deleteExpiredTitles() throws InterruptedException {
    long nowSecond = Instant.now().getEpochSecond();
    List<TitleRecord> deletable = new ArrayList<>();
    for (List<TitleRecord> replaced : groupReplacedRecords().values()) {
      List<TitleRecord> expired =
          replaced.stream().filter(record -> record.deletionEpochSecond() <= nowSecond).toList();
      String name = replaced.getFirst().entry().name();
      if (!expired.isEmpty()
          && deletable.size() < SignedTitleRecord.MAX_BATCH_SIZE
          && checkedNames.asMap().putIfAbsent(name, true) == null) {
        List<TitleRecord> records = catalogue.listSuccession(name);
        int reportedIndex = findLatestReportedIndex(records);
        for (int index = 0; index < reportedIndex; index++) {
          TitleRecord record = records.get(index);
          if (expired.contains(record)
              && hasOutlastedRetention(record, records.subList(index + 1, records.size()))) {
            deletable.add(record);
          }
        }
      }
    }
    if (!deletable.isEmpty()) {
      catalogue.deleteRecords(deletable);
    }
  }

  /**
   * New viewers got {@code replaced} until a successor was served, so its retention counts from
   * then.
   */
  private boolean hasOutlastedRetention(TitleRecord replaced, List<TitleRecord> successors) {
    long retentionSeconds = catalogue.findRetentionSeconds(replaced.getId());
    return successors.stream()
        .map(record -> store.getValue(Catalogue.SERVED_PREFIX + record.getId()))
        .filter(Objects::nonNull)
        .anyMatch(
            text -> Long.parseLong(text) + retentionSeconds <= Instant.now().getEpochSecond());
  }

  /** Returns the index of the last of a name's titles that is intact and reported now, or -1. */
  private int findLatestReportedIndex(List<TitleRecord> records) throws InterruptedException {
    Endpoint address = Endpoint.fromAddress(InetAddress.getLoopbackAddress(), 0);
    for (TitleRecord candidate : records.reversed()) {
      if (candidate.state() != TitleRecord.State.DELETED
          && intactTitles.getIfPresent(candidate.entry()) != null
          && locateId(candidate, address).hasSource()) {
        return records.indexOf(candidate);
      }
    }
    return -1;
  }
}
