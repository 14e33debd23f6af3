package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random writes, restores, rollbacks, polls, imports and discards. The oracle knows every record
 * that each history has had.
 */
class DivergenceModelTest {
  private static final int STEP_COUNT = 400;

  /** A table, with the records that its history has had or decided about. */
  private record Backup(ControlTable.Page table, Set<SignedTitleRecord> knownRecords) {}

  @TempDir Path directory;
  private final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  private final Map<SignedTitleRecord, Set<SignedTitleRecord>> historiesByRecord = new HashMap<>();
  private final List<Backup> backups = new ArrayList<>();
  private Set<SignedTitleRecord> knownRecords = new HashSet<>();
  private MockControlGroup group;
  private MockControlGroup.Node node;
  private int resolvedCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("sowatch.seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyWriteThatAFollowerHasIsPresentOrReported(long seed) throws Exception {
    var random = new Random(seed);
    List<ModelFollower> followers =
        IntStream.range(0, 6).mapToObj(id -> new ModelFollower("server-" + id, signer)).toList();
    group = new MockControlGroup(directory);
    node = group.addNode();
    try {
      backups.add(new Backup(group.table.readAll(), Set.of()));
      for (int step = 0; step < STEP_COUNT; step++) {
        int percentile = random.nextInt(100);
        if (percentile < 50) {
          List<SignedTitleRecord> before = new ArrayList<>(node.readSnapshot(signer));
          writeTitle(random);
          addWithdrawnLostTitle(before);
          recordHistory(before);
        } else if (percentile < 80) {
          pollNode(followers.get(random.nextInt(followers.size())));
        } else if (percentile < 90) {
          resolveTitles(random.nextInt(4) > 0);
        } else if (percentile < 95) {
          backups.add(new Backup(group.table.readAll(), Set.copyOf(knownRecords)));
        } else {
          loseWrites(backups.get(random.nextInt(backups.size())), random.nextInt(8) == 0);
        }
      }
      assertThat(resolvedCount).isPositive();
    } finally {
      group.close();
    }
  }

  private void writeTitle(Random random) throws InterruptedException {
    String name = "film-" + random.nextInt(4);
    int kind = random.nextInt(6);
    if (node.divergence.getSummary().recordCount() > 0 || kind == 0) {
      node.changeState(name, WITHDRAWN);
    } else if (kind <= 2) {
      node.publishTitle(name, random.nextInt(3));
    } else if (kind == 3) {
      node.catalogue.deleteRecords(node.catalogue.listAllReplacedRecords());
    } else {
      node.changeState(name, kind == 4 ? TitleRecord.State.AVAILABLE : DELETED);
    }
  }

  /** A withdrawal of a name that the trackers lack continues its latest reported record. */
  private void addWithdrawnLostTitle(List<SignedTitleRecord> predecessors) {
    listPendingRecords().stream()
        .filter(each -> each.record().isCurrent())
        .filter(each ->
            node.catalogue.listRecords().stream()
                .anyMatch(record -> record.entry().equals(each.record().entry())))
        .filter(each ->
            predecessors.stream().noneMatch(old -> old.record().getId() == each.record().getId()))
        .max(Comparator.comparingLong(each -> each.record().version()))
        .ifPresent(lost -> {
          predecessors.add(lost);
          knownRecords.addAll(getHistory(lost));
        });
  }

  private void pollNode(ModelFollower follower) throws InterruptedException {
    List<SignedTitleRecord> ownRecords = new ArrayList<>(follower.records.values());
    ownRecords.addAll(follower.divergedRecords);
    List<TitleRecord> records = node.catalogue.listRecords();
    List<SignedTitleRecord> pending = listPendingRecords();

    follower.pollNode(node);

    assertThat(node.catalogue.listRecords()).as("nothing merges unasked").isEqualTo(records);
    for (SignedTitleRecord own : ownRecords) {
      if (follower.divergedRecords.contains(own)) {
        SignedTitleRecord reported = own.withKeepsFile(false);
        assertThat(listPendingRecords()).contains(reported);
        assertThat(knownRecords.contains(toKey(own)) && !pending.contains(reported))
            .as("false divergence: %s", own)
            .isFalse();
      } else if (!knownRecords.contains(toKey(own))) {
        assertThat(isMoot(own))
            .as("silent loss of %s beside %s", own, follower.records.get(own.record().getId()))
            .isTrue();
      }
    }
  }

  /** A lost write is moot if it changed nothing, or if the trackers have deleted its title. */
  private boolean isMoot(SignedTitleRecord lost) {
    StoredRecord stored = node.store.getCatalogueIndex().findStoredRecord(lost.record().getId());
    if (stored == null || !stored.record().entry().equals(lost.record().entry())) {
      return false;
    }
    TitleRecord record = stored.record();
    return record.state() == DELETED || record.withVersion(0).equals(lost.record().withVersion(0));
  }

  private void resolveTitles(boolean isImport) throws InterruptedException {
    List<SignedTitleRecord> before = new ArrayList<>(node.readSnapshot(signer));
    List<SignedTitleRecord> pending = listPendingRecords();

    List<DivergedTitle> titles = node.resolveTitles(DivergenceSelection.ALL, isImport);

    resolvedCount += titles.size();
    assertThat(listPendingRecords()).isEmpty();
    assertThat(titles.stream().map(DivergedTitle::name).toList())
        .containsAll(pending.stream().map(each -> each.record().entry().name()).toList());
    for (SignedTitleRecord old : before) {
      TitleRecord record = node.catalogue.findRecord(old.record().getId());
      assertThat(record.entry()).isEqualTo(old.record().entry());
      if (record.state() != old.record().state() && record.state() != WITHDRAWN) {
        assertThat(isImport && hasSuccessor(old, pending)).as("overwritten: %s", old).isTrue();
      }
      if (!record.isCurrent() && old.record().isCurrent()) {
        assertThat(node.store.getValue(CatalogueEdit.KEPT_FILE_PREFIX + record.getId()))
            .as("file destroyed: %s", old)
            .isNotNull();
      }
    }
    List<SignedTitleRecord> all = new ArrayList<>(before);
    all.addAll(isImport ? pending : List.of());
    for (SignedTitleRecord each : all) {
      TitleRecord record = each.record();
      if (record.isCurrent()
          && !record.isAvailable()
          && !hasSuccessor(each, all)
          && !isDeleted(each)) {
        assertThat(node.catalogue.listRecords(record.entry().name()))
            .as("lost withdrawal: %s", each)
            .noneMatch(title -> title.isCurrent() && title.isAvailable());
      }
    }
    for (SignedTitleRecord each : pending) {
      knownRecords.addAll(getHistory(each));
      if (isImport && titles.stream().anyMatch(title -> isAdopted(title, each))) {
        before.add(each);
      }
    }
    recordHistory(before);
  }

  private static boolean isAdopted(DivergedTitle title, SignedTitleRecord signed) {
    return title.name().equals(signed.record().entry().name()) && title.conflicts().isEmpty();
  }

  /** An operator's deletion frees the name, whatever its state was. */
  private boolean isDeleted(SignedTitleRecord signed) throws InterruptedException {
    TitleRecord record = node.catalogue.findRecord(signed.record().getId());
    return record != null && record.state() == DELETED && record.deletionEpochSecond() == 0;
  }

  private boolean hasSuccessor(SignedTitleRecord signed, List<SignedTitleRecord> others) {
    return others.stream()
        .anyMatch(other ->
            !toKey(other).equals(toKey(signed)) && getHistory(other).contains(toKey(signed)));
  }

  /** Restores skip ids, so they are few. */
  private void loseWrites(Backup backup, boolean isRestore) throws Exception {
    group.close();
    group = new MockControlGroup(directory, backup.table, isRestore);
    node = group.addNode();
    node.store.confirmCopy();
    knownRecords = new HashSet<>(backup.knownRecords);
  }

  /** Makes each new record a successor of its title's record among {@code predecessors}. */
  private void recordHistory(List<SignedTitleRecord> predecessors) throws InterruptedException {
    List<SignedTitleRecord> records = node.readSnapshot(signer);
    for (SignedTitleRecord signed : records) {
      Set<SignedTitleRecord> history = new HashSet<>(Set.of(toKey(signed)));
      predecessors.stream()
          .filter(each -> each.record().entry().equals(signed.record().entry()))
          .forEach(each -> history.addAll(getHistory(each)));
      historiesByRecord.putIfAbsent(toKey(signed), history);
      knownRecords.add(toKey(signed));
    }
    assertThat(records.stream().map(SignedTitleRecord::record).filter(TitleRecord::isCurrent))
        .extracting(record -> record.entry().name())
        .doesNotHaveDuplicates();
  }

  private Set<SignedTitleRecord> getHistory(SignedTitleRecord signed) {
    return historiesByRecord.get(toKey(signed));
  }

  /** A decision may raise a version without writing to the title. */
  private static SignedTitleRecord toKey(SignedTitleRecord signed) {
    return new SignedTitleRecord(signed.record().withVersion(0), "", signed.writeIds());
  }

  private List<SignedTitleRecord> listPendingRecords() {
    return node.store.getCatalogueIndex().listPendingRecords().stream()
        .map(DivergedRecord::signed)
        .toList();
  }
}
