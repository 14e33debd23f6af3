package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random writes through trackers of this release and of ec8b68cd, which a restore must keep. */
class MixedReleaseRestoreTest {
  private static final int NAME_COUNT = Integer.getInteger("sowatch.restore.names", 200);
  private static final int NAMES_PER_ROUND = 50;

  /** Publish, withdraw, undo and delete; in upper case through the earlier release. */
  private static final String OPERATIONS = "ppwudPPWUD";

  private static final Map<Character, TitleRecord.State> STATES =
      Map.of('w', WITHDRAWN, 'u', AVAILABLE, 'd', DELETED);

  private final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  private final Map<Integer, SignedTitleRecord> followerRecords = new TreeMap<>();
  private Instant now = Instant.parse("2027-01-01T00:00:00Z");
  private long followerRevision;
  private boolean keepsHistories = true;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesKeepTheirTitlesAndStates(boolean isFollowerFirst, @TempDir Path directory)
      throws Exception {
    var random = new Random(1);
    try (var lost = new MockControlGroup(directory);
        var restored = new MockControlGroup(directory)) {
      MockControlGroup.Node node = lost.addNode();
      var untimedWrites = new UntimedWrites(node.store);
      for (int index = 0; index < NAME_COUNT; index++) {
        String operations =
            random
                .ints(2 + index % 7, 0, OPERATIONS.length())
                .mapToObj(each -> OPERATIONS.substring(each, each + 1))
                .collect(Collectors.joining());
        runOperations(node, untimedWrites, operations + " " + index, operations, 0);
      }
      ControlBackup backup = node.createBackup();
      MockControlGroup.Node target = restored.addNode();
      List<SignedTitleRecord> returned = new ArrayList<>(followerRecords.values());
      Collections.shuffle(returned, random);

      if (isFollowerFirst) {
        target.catalogue.mergeRecords(returned, signer);
      }
      backup.restoreInto(target.store, target.createGuard(), true);
      target.catalogue.mergeRecords(returned, signer);

      assertThat(describeNames(target)).containsExactlyInAnyOrderElementsOf(describeNames(node));
    }
  }

  @ParameterizedTest
  @CsvSource({"true,''", "true,EE", "false,''", "false,EE"})
  void writesAfterTheBackupAreReturned(
      boolean hasHistories, String extraChoices, @TempDir Path directory) throws Exception {
    keepsHistories = hasHistories;
    var random = new Random(Long.getLong("sowatch.restore.seed", 2));
    List<String> differences = new ArrayList<>();
    for (int round = 0; round < NAME_COUNT / NAMES_PER_ROUND; round++) {
      Map<String, List<String>> phasesByName = new TreeMap<>();
      for (int index = 0; index < NAMES_PER_ROUND; index++) {
        String operations = drawEffectiveOperations(random, 3 + index % 5, extraChoices);
        int[] ends = random.ints(2, 0, operations.length()).sorted().toArray();
        List<String> phases =
            List.of(
                operations.substring(0, ends[0]),
                operations.substring(ends[0], ends[1]),
                operations.substring(ends[1]));
        phasesByName.put(String.join("-", phases), phases);
      }
      differences.addAll(findRestoreDifferences(directory, phasesByName, round % 2 == 0, random));
    }
    assertThat(differences).as("%d differences", differences.size()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pW--Upe",
        "pW--DpP",
        "pwDp--P",
        "-pWp-UPe",
        "P-PW-UPpe",
        "-pw-PrPUP",
        "-PwP-UPep",
        "PW--UPep",
        "P-W-r"
      })
  void untimedDecisionOutlastsLaterPublications(String phases, @TempDir Path directory)
      throws Exception {
    var random = new Random(3);
    Map<String, List<String>> phasesByName = new TreeMap<>();
    for (int index = 0; index < 10; index++) {
      phasesByName.put("order " + index, Splitter.on('-').splitToList(phases));
    }

    assertThat(findRestoreDifferences(directory, phasesByName, false, random)).isEmpty();
  }

  @Test
  void earlierFollowerReturnsAnUntimedPublicationAfterATimedDeletion(@TempDir Path directory)
      throws Exception {
    keepsHistories = false;

    assertThat(
            findRestoreDifferences(
                directory, Map.of("film", List.of("pd", "", "P")), false, new Random(4)))
        .isEmpty();
  }

  @Test
  void undoOutlastsAnUntimedReplacementAndExpiry(@TempDir Path directory) throws Exception {
    assertThat(
            findRestoreDifferences(
                directory, Map.of("film", List.of("PW", "", "UPEp")), false, new Random(4)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"w", "d"})
  void untimedTitleOfAnEarlierLossPrecedesTheNextBackup(String decision, @TempDir Path directory)
      throws Exception {
    try (var lost = new MockControlGroup(directory);
        var restored = new MockControlGroup(directory);
        var restoredAgain = new MockControlGroup(directory)) {
      MockControlGroup.Node node = lost.addNode();
      runOperations(node, new UntimedWrites(node.store), "film", "P", 0);
      ControlBackup backup = node.createBackup();
      runOperations(node, new UntimedWrites(node.store), "film", "P", 1);
      node = restored.addNode();
      backup.restoreInto(node.store, node.createGuard(), true);
      runOperation(node, "film", decision.charAt(0), 0);
      MockControlGroup.Node target = restoredAgain.addNode();

      node.createBackup().restoreInto(target.store, target.createGuard(), true);
      returnRecords(
          target,
          followerRecords.values().stream().map(SignedTitleRecord::withoutHistory).toList());

      assertThat(target.readStates("film")).hasSize(2).doesNotContain(AVAILABLE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void untimedPublicationOutlastsASecondRestore(boolean isOlderBackupFirst, @TempDir Path directory)
      throws Exception {
    try (var lost = new MockControlGroup(directory);
        var restored = new MockControlGroup(directory);
        var restoredAgain = new MockControlGroup(directory)) {
      MockControlGroup.Node node = lost.addNode();
      var untimedWrites = new UntimedWrites(node.store);
      runOperations(node, untimedWrites, "film", "p", 0);
      ControlBackup olderBackup = node.createBackup();
      runOperations(node, untimedWrites, "film", "d", 1);
      ControlBackup backup = node.createBackup();
      runOperations(node, untimedWrites, "film", "P", 2);
      List<SignedTitleRecord> returned =
          followerRecords.values().stream().map(SignedTitleRecord::withoutHistory).toList();
      MockControlGroup.Node target = restored.addNode();

      if (isOlderBackupFirst) {
        olderBackup.restoreInto(target.store, target.createGuard(), true);
        returnRecords(target, returned);
        // The follower adopts the catalogue's versions.
        returned = target.catalogue.readChanges(0, signer, "", "").records();
      } else {
        backup.restoreInto(target.store, target.createGuard(), true);
        backup = target.createBackup();
        target = restoredAgain.addNode();
      }
      backup.restoreInto(target.store, target.createGuard(), true);
      returnRecords(target, returned);

      assertThat(describeNames(target)).isEqualTo(describeNames(node));
    }
  }

  @Test
  @ExpectedFailure("retained-5")
  void untimedPublicationOutlastsAnAbandonedRestoreOfAnOlderBackup(@TempDir Path directory)
      throws Exception {
    try (var lost = new MockControlGroup(directory);
        var abandoned = new MockControlGroup(directory);
        var restored = new MockControlGroup(directory)) {
      MockControlGroup.Node node = lost.addNode();
      var untimedWrites = new UntimedWrites(node.store);
      runOperations(node, untimedWrites, "film", "p", 0);
      MockControlGroup.Node first = abandoned.addNode();
      node.createBackup().restoreInto(first.store, first.createGuard(), true);
      runOperations(node, untimedWrites, "film", "d", 1);
      MockControlGroup.Node target = restored.addNode();
      node.createBackup().restoreInto(target.store, target.createGuard(), true);
      runOperations(node, untimedWrites, "film", "P", 2);

      returnRecords(
          first, followerRecords.values().stream().map(SignedTitleRecord::withoutHistory).toList());
      returnRecords(target, first.catalogue.readChanges(0, signer, "", "").records());

      assertThat(describeNames(target)).isEqualTo(describeNames(node));
    }
  }

  /** A name's phases are its writes before the backup, until one follower stops, and after that. */
  private Set<String> findRestoreDifferences(
      Path directory,
      Map<String, List<String>> phasesByName,
      boolean isFollowerFirst,
      Random random)
      throws Exception {
    followerRecords.clear();
    followerRevision = 0;
    try (var lost = new MockControlGroup(directory);
        var restored = new MockControlGroup(directory)) {
      MockControlGroup.Node node = lost.addNode();
      var untimedWrites = new UntimedWrites(node.store);
      runPhase(node, untimedWrites, phasesByName, 0);
      ControlBackup backup = node.createBackup();
      runPhase(node, untimedWrites, phasesByName, 1);
      List<SignedTitleRecord> returned = new ArrayList<>(followerRecords.values());
      runPhase(node, untimedWrites, phasesByName, 2);
      returned.addAll(followerRecords.values());
      returned.replaceAll(signed -> keepsHistories ? signed : signed.withoutHistory());
      Collections.shuffle(returned, random);
      MockControlGroup.Node target = restored.addNode();

      if (isFollowerFirst) {
        returnRecords(target, returned);
      }
      backup.restoreInto(target.store, target.createGuard(), true);
      returnRecords(target, returned);

      return Sets.symmetricDifference(
          Set.copyOf(describeNames(target)), Set.copyOf(describeNames(node)));
    }
  }

  /**
   * Leaves out the writes that the earlier release would refuse or ignore. Adds the expiry of
   * replaced titles (e), and a repeated publication (r).
   */
  private static String drawEffectiveOperations(Random random, int count, String extraChoices) {
    var operations = new StringBuilder();
    TitleRecord.State state = DELETED;
    while (operations.length() < count) {
      String choices =
          switch (state) {
            case AVAILABLE -> "ppPPwWWudDer" + extraChoices;
            case WITHDRAWN -> "ppPPuUUwdDer" + extraChoices;
            case DELETED -> "pP";
          };
      char operation = choices.charAt(random.nextInt(choices.length()));
      operations.append(operation);
      state =
          STATES.getOrDefault(
              Character.toLowerCase(operation), state == DELETED ? AVAILABLE : state);
    }
    return operations.toString();
  }

  private void returnRecords(MockControlGroup.Node target, List<SignedTitleRecord> records)
      throws InterruptedException {
    var untimedWrites = new UntimedWrites(target.store);
    for (List<SignedTitleRecord> batch : Lists.partition(records, 50)) {
      target.catalogue.mergeRecords(batch, signer);
      untimedWrites.assignTimes();
    }
  }

  private void runPhase(
      MockControlGroup.Node node,
      UntimedWrites untimedWrites,
      Map<String, List<String>> phasesByName,
      int phase)
      throws InterruptedException {
    for (var each : phasesByName.entrySet()) {
      int firstDigit = String.join("", each.getValue().subList(0, phase)).length();
      runOperations(node, untimedWrites, each.getKey(), each.getValue().get(phase), firstDigit);
    }
  }

  @Test
  void undoAfterTheBackupOutlastsReplacementsThroughBothReleases(@TempDir Path directory)
      throws Exception {
    try (var lost = new MockControlGroup(directory);
        var restored = new MockControlGroup(directory)) {
      MockControlGroup.Node node = lost.addNode();
      var untimedWrites = new UntimedWrites(node.store);
      runOperations(node, untimedWrites, "film", "pW", 0);
      ControlBackup backup = node.createBackup();
      runOperations(node, untimedWrites, "film", "UpP", 2);
      MockControlGroup.Node target = restored.addNode();

      backup.restoreInto(target.store, target.createGuard(), true);
      target.catalogue.mergeRecords(List.copyOf(followerRecords.values()).reversed(), signer);

      assertThat(describeNames(target)).isEqualTo(describeNames(node));
    }
  }

  private void runOperations(
      MockControlGroup.Node node,
      UntimedWrites untimedWrites,
      String name,
      String operations,
      int firstDigit)
      throws InterruptedException {
    for (int step = 0; step < operations.length(); step++) {
      runOperation(node, name, operations.charAt(step), firstDigit + step);
      pollChanges(node);
      untimedWrites.assignTimes();
      pollChanges(node);
    }
  }

  private void pollChanges(MockControlGroup.Node node) {
    var changes = node.catalogue.readChanges(followerRevision, signer, "", "");
    changes.records().forEach(signed -> followerRecords.put(signed.record().getId(), signed));
    followerRevision = changes.revision();
  }

  private void runOperation(MockControlGroup.Node node, String name, char operation, int digit)
      throws InterruptedException {
    now = now.plusSeconds(1);
    var catalogue = new Catalogue(node.store, () -> now);
    var guard =
        WriteGuard.fromBase(Long.toString(now.toEpochMilli()), node.store.getCopy().getRevision());
    TitleRecord.State state = STATES.get(Character.toLowerCase(operation));
    if (operation == 'E') {
      node.store.runTransaction(draft -> {
        catalogue
            .listReplacedRecords(name)
            .forEach(each -> putRecord(draft, each.withState(DELETED), each.deletionEpochSecond()));
        return true;
      });
    } else if (Character.isUpperCase(operation)) {
      node.store.runTransaction(draft -> writeUntimed(node, draft, name, state, digit));
    } else if (operation == 'e') {
      catalogue.deleteRecords(catalogue.listReplacedRecords(name));
    } else if (operation == 'r') {
      catalogue.registerTitles(
          guard, List.of(TitleRegistration.fromEntry(catalogue.findTitle(name))), null);
    } else if (state == null) {
      catalogue.registerTitles(
          guard, List.of(MockControlGroup.createRegistration(name, digit)), Duration.ofDays(1));
    } else {
      catalogue.changeState(guard, name, state);
    }
  }

  /** Publishes if {@code state} is null. */
  private boolean writeUntimed(
      MockControlGroup.Node node,
      ControlStore.Draft draft,
      String name,
      TitleRecord.State state,
      int digit) {
    TitleRecord.State inherited = AVAILABLE;
    for (TitleRecord record : node.catalogue.listRecords(name)) {
      if (state == null && record.isCurrent()) {
        inherited = record.state();
        putRecord(draft, record, now.getEpochSecond() + 86_400);
      } else if (state != null && record.state() != state && record.state() != DELETED) {
        putRecord(draft, record.withState(state), record.deletionEpochSecond());
      }
    }
    if (state == DELETED) {
      draft.putValue(CatalogueIndex.ENTRY_PREFIX + name, null);
    } else if (state == null) {
      int titleId = followerRecords.size();
      var entry = MockControlGroup.createRegistration(name, digit).createEntry(titleId);
      draft.putValue(CatalogueIndex.ENTRY_PREFIX + name, Json.toText(entry));
      draft.putValue(CatalogueEdit.NAME_PREFIX + titleId, name);
      draft.putValue(CatalogueEdit.NEXT_ID_KEY, Integer.toString(titleId + 1));
      if (inherited != AVAILABLE) {
        putRecord(draft, TitleRecord.fromEntry(entry).withState(inherited), 0);
      }
    }
    return true;
  }

  private void putRecord(ControlStore.Draft draft, TitleRecord record, long deletionEpochSecond) {
    draft.putValue(
        CatalogueIndex.RECORD_PREFIX + record.getId(),
        Json.toText(
            new TitleRecord(
                record.entry(), record.state(), deletionEpochSecond, now.toEpochMilli())));
  }

  private static List<String> describeNames(MockControlGroup.Node node) {
    return node.catalogue.listRecords().stream()
        .filter(TitleRecord::isCurrent)
        .map(record -> record.describeState() + " as " + record.getId())
        .toList();
  }
}
