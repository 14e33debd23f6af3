package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges of two foundings that have both assigned title ids from 0. */
class FoundingIdCollisionTest extends ModelCluster {
  private static final List<String> NAMES = List.of("film", "series", "show");

  private final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  private final List<MockControlGroup> groups = new ArrayList<>();
  @TempDir private Path directory;
  private MockControlGroup.Node first;
  private MockControlGroup.Node second;

  @BeforeEach
  void startFoundings() throws IOException {
    second = startFounding(3);
    first = startFounding(5);
  }

  @AfterEach
  void closeGroups() throws IOException {
    for (MockControlGroup group : groups) {
      group.close();
    }
  }

  @Test
  void onlyTheTitleWithASharedIdGetsANewOne() throws Exception {
    CatalogueEntry film = first.publishTitle("film", 1);
    second.publishTitle("series", 2);
    CatalogueEntry successor = second.publishTitle("series", 3);
    second.changeState("series", WITHDRAWN);

    mergeFoundings(first, second);

    assertThat(first.catalogue.findTitle("film")).isEqualTo(film);
    assertThat(first.readStates("film")).containsExactly(AVAILABLE);
    assertThat(first.catalogue.findTitle("series")).isEqualTo(successor);
    assertThat(describeTitles(first, "series")).isEqualTo(describeTitles(second, "series"));
    int replacedId = first.catalogue.listReplacedRecords("series").getFirst().getId();
    assertThat(first.store.getValue(ReusedIds.ORIGINAL_ID_PREFIX + replacedId)).isEqualTo("0");
    assertThat(first.catalogue.findRetentionSeconds(replacedId)).isEqualTo(86_400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerAndMergeAssignOneNewId(boolean isFollowerFirst) throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("series", 2);
    if (isFollowerFirst) {
      first.catalogue.mergeRecords(readRecords(second), signer);
    }
    second.changeState("series", WITHDRAWN);

    mergeFoundings(first, second);

    assertThat(first.readStates("series")).containsExactly(WITHDRAWN);
    first.catalogue.mergeRecords(readRecords(second), signer);
    assertThat(first.readStates("series")).containsExactly(WITHDRAWN);
  }

  @Test
  void sharedIdIsNoCommonTitle() throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("film", 2);

    assertThatThrownBy(() -> mergeFoundings(first, second))
        .hasMessageContaining("they disagree on title \"film\"");
  }

  @Test
  void replacementOfATitleThatTheSecondFoundingRenumberedIsMerged() throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("series", 2);
    second.catalogue.mergeRecords(readRecords(first), signer);
    CatalogueEntry show = first.publishTitle("show", 3);
    Thread.sleep(2);
    CatalogueEntry replacement = second.publishTitle("film", 4);

    mergeFoundings(first, second);

    assertThat(first.catalogue.findTitle("film")).isEqualTo(replacement);
    assertThat(first.catalogue.findTitle("show")).isEqualTo(show);
    assertThat(first.readStates("series")).containsExactly(AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameGoesToTheIdUnderWhichServersFindTheFile(boolean isNewIdUsed) throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("series", 2);
    second.catalogue.mergeRecords(readRecords(first), signer);
    if (isNewIdUsed) {
      first.publishTitle("show", 3);
    }

    mergeFoundings(first, second);

    int titleId = first.catalogue.findTitle("film").title().id();
    // Servers find a file under a title's id, its first id, and those of their rejected records.
    assertThat(titleId).isEqualTo(isNewIdUsed ? 0 : 1);
    assertThat(first.store.getValue(ReusedIds.ORIGINAL_ID_PREFIX + titleId))
        .isEqualTo(isNewIdUsed ? null : "0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionInEitherFoundingCoversBothIds(boolean isDeletedInFirst) throws Exception {
    first.publishTitle("film", 1);
    second.publishTitle("series", 2);
    second.catalogue.mergeRecords(readRecords(first), signer);
    (isDeletedInFirst ? first : second).changeState("film", DELETED);

    mergeFoundings(first, second);

    assertThat(first.readStates("film")).containsOnly(DELETED);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sharedIdsDoNotChangeTheResult(int seed) throws Exception {
    MockControlGroup.Node disjointSecond = startFounding(3);
    MockControlGroup.Node disjointFirst = startFounding(5);
    disjointSecond.catalogue.runEdit(edit -> {
      edit.reserveIds(1_000);
      return true;
    });
    var random = new Random(seed);
    for (int digit = 0; digit < 10; digit++) {
      int sideIndex = random.nextInt(2);
      String name = NAMES.get(random.nextInt(3) == 0 ? 2 : sideIndex);
      int stateIndex = random.nextInt(-3, 3);
      for (MockControlGroup.Node node :
          sideIndex == 0 ? List.of(first, disjointFirst) : List.of(second, disjointSecond)) {
        Thread.sleep(2);
        if (stateIndex < 0) {
          node.publishTitle(name, digit);
        } else {
          node.changeState(name, TitleRecord.State.values()[stateIndex]);
        }
      }
    }

    assertThat(describeMerge(first, second))
        .containsExactlyInAnyOrderElementsOf(describeMerge(disjointFirst, disjointSecond));
  }

  private List<String> describeMerge(MockControlGroup.Node target, MockControlGroup.Node source)
      throws InterruptedException {
    try {
      mergeFoundings(target, source);
    } catch (ReplicationException e) {
      return List.of(String.valueOf(e.getMessage()));
    }
    return NAMES.stream().flatMap(name -> describeTitles(target, name).stream()).toList();
  }

  private static List<String> describeTitles(MockControlGroup.Node node, String name) {
    return node.catalogue.listSuccession(name).stream()
        .map(each ->
            "%s %.1s %s %s"
                .formatted(name, each.entry().manifestDigest(), each.state(), each.isCurrent()))
        .toList();
  }

  private void mergeFoundings(MockControlGroup.Node target, MockControlGroup.Node source)
      throws InterruptedException {
    source.store.confirmCopy();
    target.store.confirmCopy();
    new SecondFounding(source.store.getCopy()).mergeTable(target.store, layout);
  }

  private MockControlGroup.Node startFounding(int nodeCount) throws IOException {
    foundCluster(nodeCount, 1);
    groups.add(new MockControlGroup(directory));
    groups.getLast().writeValue(ControlPlane.LAYOUT_KEY, Json.toText(layout));
    return groups.getLast().addNode();
  }

  private List<SignedTitleRecord> readRecords(MockControlGroup.Node node) {
    return node.catalogue.readChanges(0, signer, "", "").records();
  }
}
