package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Random writes before a backup, after it and after the loss, mixed with the records that followers
 * of different ages return in any order. Each name must end as if no write had been lost.
 */
class RestoreModelTest {
  private static final int ROUND_COUNT = Integer.getInteger("sowatch.restore.rounds", 3);
  private static final int NAMES_PER_ROUND = 100;

  private enum Loss {
    RESTORE,
    RESTORE_AFTER_A_FOLLOWER,
    FORCED_RECOVERY,
    ROLLBACK,
    /** The second restore or recovery of these loses nothing, but the followers are still down. */
    TWO_RESTORES,
    RESTORE_AND_RECOVERY
  }

  @TempDir private Path directory;
  private Instant now = Instant.parse("2027-01-01T00:00:00Z");
  private MockControlGroup.Node node;
  private Catalogue catalogue;

  @ParameterizedTest
  @EnumSource
  void namesEndAsIfNoWriteHadBeenLost(Loss loss) throws Exception {
    List<String> violations = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<History> histories =
          IntStream.range(round * NAMES_PER_ROUND, (round + 1) * NAMES_PER_ROUND)
              .mapToObj(History::new)
              .toList();
      try (var lost = new MockControlGroup(directory);
          var restored = new MockControlGroup(directory);
          var restoredAgain = new MockControlGroup(directory)) {
        connectGroup(lost);
        for (History history : histories) {
          history.runWrites(3);
        }
        ControlBackup backup = node.createBackup();
        ControlTable.Page diskCopy = lost.table.readAll();
        for (History history : histories) {
          history.runLostWrites();
        }
        if (loss == Loss.FORCED_RECOVERY || loss == Loss.ROLLBACK) {
          restored.table.applyPage(diskCopy, true);
        }
        connectGroup(restored);
        switch (loss) {
          case RESTORE, TWO_RESTORES, RESTORE_AND_RECOVERY ->
              backup.restoreInto(node.store, node.createGuard(), true);
          case FORCED_RECOVERY -> restored.forceRecovery();
          // These reuse ids, which is K7.
          case ROLLBACK, RESTORE_AFTER_A_FOLLOWER -> restored.writeValue("titles/count", "10000");
        }
        node.store.confirmCopy();
        for (History history : histories) {
          history.runWritesAfterLoss();
        }
        if (loss == Loss.TWO_RESTORES) {
          ControlBackup laterBackup = node.createBackup();
          connectGroup(restoredAgain);
          laterBackup.restoreInto(node.store, node.createGuard(), true);
        } else if (loss == Loss.RESTORE_AND_RECOVERY) {
          restored.forceRecovery();
          node.store.confirmCopy();
        }
        for (History history : histories) {
          history.returnRecords(1);
        }
        if (loss == Loss.RESTORE_AFTER_A_FOLLOWER) {
          backup.restoreInto(node.store, node.createGuard(), true);
        }
        for (History history : histories) {
          history.returnRecords(2);
          history.checkResult(violations);
        }
      }
    }
    assertThat(violations.stream().sorted(Comparator.comparingInt(String::length)).limit(5))
        .as("of %d violations", violations.size())
        .isEmpty();
  }

  private void connectGroup(MockControlGroup group) throws Exception {
    node = group.addNode();
    node.store.confirmCopy();
    catalogue = new Catalogue(node.store, () -> now = now.plusSeconds(1));
  }

  /** One name's writes, and what they would have led to without a loss. */
  private final class History {
    private final String name;
    private final Random random;
    private final List<String> steps = new ArrayList<>();
    private final List<Map<Integer, TitleRecord>> followers = new ArrayList<>();
    private final Set<Integer> undeletedIds = new HashSet<>();
    private final Set<TitleRegistration> expectedContents = new HashSet<>();
    private Set<TitleRecord.State> expectedStates = EnumSet.of(AVAILABLE);

    History(int seed) {
      name = "seed " + seed;
      random = Random.from(new SplittableRandom(seed));
    }

    void runWrites(int maxCount) throws InterruptedException {
      for (int count = random.nextInt(maxCount + 1); count > 0; count--) {
        WriteGuard guard =
            WriteGuard.fromBase(AdminClient.createRequestId(), node.store.getCopy().getRevision());
        switch (listRecords().isEmpty() ? 0 : random.nextInt(9)) {
          case 0 -> publishTitle(guard, false);
          case 1, 2, 3 -> publishTitle(guard, true);
          case 4, 5 -> changeState(guard, WITHDRAWN);
          case 6 -> changeState(guard, AVAILABLE);
          case 7 -> expireTitle();
          default -> changeState(guard, DELETED);
        }
      }
    }

    void runLostWrites() throws InterruptedException {
      steps.add("backup");
      for (int index = 0; index < 3; index++) {
        runWrites(2);
        steps.add("follower " + index + " stops");
        followers.add(new TreeMap<>());
        pollCatalogue(followers.getLast());
      }
    }

    void runWritesAfterLoss() throws InterruptedException {
      steps.add("loss");
      runWrites(3);
      Collections.shuffle(followers, random);
    }

    void returnRecords(int followerCount) throws InterruptedException {
      for (int index = 0; index < followerCount; index++) {
        steps.add("follower starts");
        List<TitleRecord> lostRecords = pollCatalogue(followers.removeFirst());
        Collections.shuffle(lostRecords, random);
        for (TitleRecord record : lostRecords) {
          steps.add("return " + describeRecord(record));
          catalogue.runEdit(edit -> edit.mergeRecord(record));
          runWrites(random.nextInt(4) / 3);
        }
      }
    }

    void checkResult(List<String> violations) {
      List<TitleRecord> records = listRecords();
      List<TitleRecord> current = records.stream().filter(TitleRecord::isCurrent).toList();
      boolean mayPlay = !expectedContents.isEmpty() && expectedStates.contains(AVAILABLE);
      if (current.size() != Math.min(1, expectedContents.size())
          || !current.stream().allMatch(this::isExpected)
          || records.stream()
              .filter(TitleRecord::isAvailable)
              .anyMatch(each -> !mayPlay || !undeletedIds.contains(each.getId()))
          || records.stream()
              .anyMatch(each -> each.state() == DELETED && undeletedIds.contains(each.getId()))) {
        violations.add(
            "%n%s: %s gave %s; expected %s"
                .formatted(
                    name,
                    steps,
                    records.stream().map(History::describeRecord).toList(),
                    expectedContents.isEmpty() ? DELETED : expectedStates));
      }
    }

    private boolean isExpected(TitleRecord record) {
      return expectedContents.contains(TitleRegistration.fromEntry(record.entry()))
          && expectedStates.contains(record.state());
    }

    private void publishTitle(WriteGuard guard, boolean replaces) throws InterruptedException {
      TitleRegistration content = MockControlGroup.createRegistration(name, random.nextInt(3));
      CatalogueEntry entry =
          catalogue
              .registerTitles(guard, List.of(content), replaces ? Duration.ofDays(7) : null)
              .getFirst();
      if (!TitleRegistration.fromEntry(entry).equals(content)) {
        return;
      }
      steps.add((replaces ? "replace with " : "publish ") + entry.title().id());
      // Without the loss, other content would have refused a plain publication, so either may win.
      if (replaces) {
        expectedContents.clear();
      }
      expectedContents.add(content);
      undeletedIds.add(entry.title().id());
    }

    private void expireTitle() throws InterruptedException {
      List<TitleRecord> replaced = catalogue.listReplacedRecords(name);
      if (!replaced.isEmpty() && !steps.contains("follower starts")) {
        steps.add("expire " + replaced.getFirst().getId());
        catalogue.deleteRecords(replaced.subList(0, 1));
        undeletedIds.remove(replaced.getFirst().getId());
      }
    }

    private void changeState(WriteGuard guard, TitleRecord.State state)
        throws InterruptedException {
      if (catalogue.changeState(guard, name, state).isEmpty()) {
        steps.add(state + " refused");
        return;
      }
      steps.add(state.toString());
      if (state == DELETED) {
        expectedContents.clear();
        undeletedIds.clear();
        expectedStates = EnumSet.of(AVAILABLE);
      } else if (expectedContents.isEmpty()) {
        // Without the loss it would have been refused, so the next title may inherit it or not.
        expectedStates = EnumSet.of(state, AVAILABLE);
      } else {
        expectedStates = EnumSet.of(state);
      }
    }

    /** Adopts the catalogue as a follower does, and returns the records that still differ. */
    private List<TitleRecord> pollCatalogue(Map<Integer, TitleRecord> follower) {
      List<TitleRecord> remote = listRecords();
      List<TitleRecord> differing = new ArrayList<>();
      for (TitleRecord record : remote) {
        TitleRecord stored = follower.getOrDefault(record.getId(), record);
        if (record.state() == DELETED
            && record.deletionEpochSecond() != stored.deletionEpochSecond()) {
          differing.add(stored);
        }
        follower.merge(record.getId(), record, (own, _) -> own.isNewerThan(record) ? own : record);
      }
      differing.addAll(follower.values());
      differing.removeAll(remote);
      return differing;
    }

    private List<TitleRecord> listRecords() {
      return catalogue.listRecords(name);
    }

    private static String describeRecord(TitleRecord record) {
      return "%d %s%s v%d"
          .formatted(
              record.getId(),
              record.state(),
              record.deletionEpochSecond() == 0 ? "" : " replaced",
              record.version() % 100_000_000);
    }
  }
}
