package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueChanges;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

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
    RESTORE_AND_RECOVERY,
    /** The second restore loses the writes since the first, which other followers have seen. */
    TWO_LOSSES
  }

  /** The release of the followers. Earlier ones drop a record's history. */
  private enum Release {
    EARLIER,
    MIXED,
    CURRENT
  }

  @TempDir private Path directory;
  private Instant now = Instant.parse("2027-01-01T00:00:00Z");
  private final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  private final Map<Integer, SignedTitleRecord> signedRecords = new HashMap<>();
  private long signedRevision;
  private MockControlGroup.Node node;
  private Catalogue catalogue;
  private UntimedWrites untimedWrites;

  static Stream<Arguments> listCases() {
    return Stream.of(Loss.values())
        .flatMap(loss ->
            Stream.of(Release.values())
                .filter(release -> loss != Loss.TWO_LOSSES || release == Release.CURRENT)
                .map(release -> Arguments.of(loss, release)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void namesEndAsIfNoWriteHadBeenLost(Loss loss, Release release) throws Exception {
    List<String> violations = new ArrayList<>();
    int roundCount =
        release == Release.EARLIER || loss == Loss.TWO_LOSSES
            ? ROUND_COUNT
            : Math.ceilDiv(ROUND_COUNT, 3);
    for (int round = 0; round < roundCount; round++) {
      List<History> histories =
          IntStream.range(round * NAMES_PER_ROUND, (round + 1) * NAMES_PER_ROUND)
              .mapToObj(seed -> new History(seed, release))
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
          case RESTORE, TWO_RESTORES, RESTORE_AND_RECOVERY, TWO_LOSSES ->
              backup.restoreInto(node.store, node.createGuard(), true);
          case FORCED_RECOVERY -> restored.forceRecovery();
          // These reuse ids, which is K7.
          case ROLLBACK, RESTORE_AFTER_A_FOLLOWER -> restored.writeValue("titles/count", "10000");
        }
        node.store.confirmCopy();
        if (loss == Loss.TWO_LOSSES) {
          for (History history : histories) {
            history.runLostWrites();
          }
          connectGroup(restoredAgain);
          // The two random blocks of ids could overlap.
          restoredAgain.writeValue("titles/count", "200000");
          backup.restoreInto(node.store, node.createGuard(), true);
        }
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
          history.returnRecords(history.followers.size());
          history.checkResult(violations);
        }
      }
    }
    assertThat(violations.stream().sorted(Comparator.comparingInt(String::length)).limit(5))
        .as("of %d violations", violations.size())
        .isEmpty();
  }

  private void connectGroup(MockControlGroup group) throws Exception {
    signedRecords.clear();
    signedRevision = 0;
    node = group.addNode();
    untimedWrites = new UntimedWrites(node.store);
    node.store.confirmCopy();
    catalogue = new Catalogue(node.store, () -> now = now.plusSeconds(1));
  }

  /** One name's writes, and what they would have led to without a loss. */
  private final class History {
    private final String name;
    private final Random random;
    private final Release release;
    private final SplittableRandom releaseRandom;
    private final List<String> steps = new ArrayList<>();
    private final List<Map<Integer, SignedTitleRecord>> followers = new ArrayList<>();
    private final Set<Integer> undeletedIds = new HashSet<>();
    private final Set<TitleRegistration> expectedContents = new HashSet<>();
    private Set<TitleRecord.State> expectedStates = EnumSet.of(AVAILABLE);

    History(int seed, Release release) {
      this.release = release;
      releaseRandom = new SplittableRandom(~seed);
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
        List<SignedTitleRecord> lostRecords = pollCatalogue(followers.removeFirst());
        Collections.shuffle(lostRecords, random);
        for (SignedTitleRecord signed : lostRecords) {
          steps.add(
              (signed.history() == null ? "return without history " : "return ")
                  + describeRecord(signed.record()));
          catalogue.mergeRecords(List.of(signed), signer);
          untimedWrites.assignTimes();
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
    private List<SignedTitleRecord> pollCatalogue(Map<Integer, SignedTitleRecord> follower) {
      boolean keepsHistory =
          release == Release.CURRENT || (release == Release.MIXED && releaseRandom.nextBoolean());
      CatalogueChanges changes = catalogue.readChanges(signedRevision, signer, "", "");
      assertThat(changes.isLast()).isTrue();
      changes.records().forEach(signed -> signedRecords.put(signed.record().getId(), signed));
      signedRevision = changes.revision();
      List<TitleRecord> remote = listRecords();
      List<SignedTitleRecord> differing = new ArrayList<>();
      for (TitleRecord record : remote) {
        SignedTitleRecord signed = signedRecords.get(record.getId());
        SignedTitleRecord stored = follower.getOrDefault(record.getId(), signed);
        if (stored.getPublicationMs() > signed.getPublicationMs()
            || (record.state() == DELETED
                && (record.deletionEpochSecond() != stored.record().deletionEpochSecond()
                    || (keepsHistory && record.version() < stored.record().version())))) {
          differing.add(stored);
        }
        if (!stored.record().isNewerThan(record)) {
          follower.put(record.getId(), keepsHistory ? signed : signed.withoutHistory());
        }
      }
      follower.values().stream()
          .filter(own -> !remote.contains(own.record()))
          .forEach(differing::add);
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
