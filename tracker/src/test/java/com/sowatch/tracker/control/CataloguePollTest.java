package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Followers' polls and reports, which must raise no divergence where no write is lost. */
class CataloguePollTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  private final ModelFollower server = new ModelFollower("server-1", signer);
  private MockControlGroup group;
  private MockControlGroup.Node node;

  @BeforeEach
  void startGroup() throws IOException {
    group = new MockControlGroup(directory);
    node = group.addNode();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void trackerThatIsBehindNeitherDeniesAPositionNorStoresAReport() throws Exception {
    MockControlGroup.Node stale = group.addNode();
    node.publishTitle("series", 1);
    server.pollNode(stale);
    var earlierPoll = new CataloguePoll(server.id, server.position, null);
    stale.isPartitioned = true;
    node.publishTitle("film", 2);
    server.pollNode(node);
    var poll = new CataloguePoll(server.id, server.position, null);
    var report = new DivergenceReport(server.id, List.copyOf(server.records.values()));
    await().until(() -> !stale.store.isFollowingLeader());

    assertThatThrownBy(() -> stale.readUpdate(poll, signer))
        .isInstanceOf(ReplicationException.class);
    assertThat(stale.readUpdate(earlierPoll, signer).isCurrent()).isFalse();
    Future<?> delayedReport = startBlockedCall(() -> stale.divergence.recordReport(report, signer));
    stale.isPartitioned = false;

    assertThat(delayedReport).succeedsWithin(TIMEOUT).isEqualTo(List.of());
    assertThat(stale.divergence.getSummary().recordCount()).isZero();
  }

  @Test
  void followerThatIsOlderThanTheLogAndTheWriteIdsOnlyGetsASnapshot() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    server.pollNode(node);
    for (int index = 0; index < CatalogueIndex.LOG_LENGTH; index++) {
      node.catalogue.runEdit(edit -> {
        edit.changeState("film", AVAILABLE);
        return true;
      });
    }

    assertThat(server.pollNode(node).isSnapshot()).isTrue();
    assertThat(server.divergedRecords).isEmpty();
    assertThat(server.records.get(0).writeIds()).hasSize(SignedTitleRecord.MAX_WRITE_ID_COUNT);
    assertThat(node.store.getValues("titles/log/")).hasSize(CatalogueIndex.LOG_LENGTH);
  }

  @Test
  void withdrawalLogHasCommandsButNoReplacementOrExpiry() throws Exception {
    for (String name : List.of("withdrawn", "deleted", "replaced")) {
      node.publishTitle(name, 1);
      node.publishTitle(name, 2);
    }
    node.changeState("withdrawn", WITHDRAWN);
    node.changeState("deleted", DELETED);
    node.catalogue.deleteRecords(List.of(node.catalogue.listRecords("replaced").getFirst()));

    assertThat(node.store.getCatalogueIndex().getStateLog().withdrawals())
        .extracting(entry -> node.catalogue.findName(entry.state().titleId()))
        .containsExactly("withdrawn", "withdrawn", "deleted", "deleted");
  }

  @Test
  void cachedRecordFollowsAChangeAndAnotherKey() throws Exception {
    var poll = new CataloguePoll(server.id, null, null);
    node.publishTitle("film", 1);
    SignedTitleRecord first = node.readUpdate(poll, signer).records().getFirst();

    node.catalogue.markServed(List.of(first.record()));
    assertThat(node.readUpdate(poll, signer).records()).containsExactly(first.withServed(true));

    var otherSigner = new DocumentSigner(KeyRing.generate(), "catalogue");
    assertThat(node.readUpdate(poll, otherSigner).records())
        .singleElement()
        .matches(record -> StoredRecord.isAuthentic(record, otherSigner));
  }

  @Test
  void pagesIncludeAWriteBetweenThemAndEndAtARollback() throws Exception {
    node.publishTitle("first", 1);
    ControlTable.Page copy = group.table.readAll();
    node.catalogue.registerTitles(
        node.createGuard(),
        IntStream.range(0, 2_100)
            .mapToObj(index -> MockControlGroup.createRegistration("film " + index, 2))
            .toList(),
        null);
    CatalogueUpdate first = server.pollNode(node);
    var poll = new CataloguePoll(server.id, null, first.cursor());
    node.changeState("first", WITHDRAWN);

    CatalogueUpdate second = node.readUpdate(poll, signer);

    assertThat(first.records().size() + second.records().size()).isEqualTo(2_102);
    assertThat(second.records().getLast().record().state()).isEqualTo(WITHDRAWN);
    assertThat(second.cursor()).isNull();
    try (var rolledBack = new MockControlGroup(directory, copy, false)) {
      MockControlGroup.Node other = rolledBack.addNode();
      other.publishTitle("other", 3);
      assertThatThrownBy(() -> other.readUpdate(poll, signer))
          .isInstanceOf(ReplicationException.class);
    }
  }

  @Test
  void withdrawalWaitsForAtMostOneReport() throws Exception {
    for (int index = 0; index < 5; index++) {
      node.publishTitle("film-" + index, index);
    }
    try (var empty = new MockControlGroup(directory)) {
      MockControlGroup.Node target = empty.addNode();
      target.publishTitle("series", 1);
      var firstCommit = new CountDownLatch(1);
      var release = new CompletableFuture<Boolean>();
      target.loseNextResponse(() -> {
        firstCommit.countDown();
        return release.get();
      });
      List<Future<?>> writes = new ArrayList<>();
      for (SignedTitleRecord record : node.readSnapshot(signer)) {
        var report = new DivergenceReport(server.id, List.of(record));
        writes.add(startBlockedCall(() -> target.divergence.recordReport(report, signer)));
        firstCommit.await();
      }
      WriteGuard guard = target.createGuard();
      writes.add(startBlockedCall(() -> target.catalogue.changeState(guard, "series", WITHDRAWN)));

      release.complete(true);

      assertThat(writes).allSatisfy(write -> assertThat(write).succeedsWithin(TIMEOUT));
      // It follows the migration, the publication and one report.
      assertThat(target.catalogue.getWithdrawalSequences()).containsEntry("series", 4L);
    }
  }

  @Test
  void recordsWithoutAValidSignatureOnlyWithdraw() throws Exception {
    CatalogueEntry film = node.publishTitle("film", 1);
    List<String> writeIds = node.readSnapshot(signer).getFirst().writeIds();
    var deletion =
        new SignedTitleRecord(
            new TitleRecord(film, DELETED, 0, 5), "", List.of(writeIds.getFirst(), "next"));
    CatalogueEntry entry = MockControlGroup.createRegistration("series", 2).createEntry(1_000_000);
    var publication = new SignedTitleRecord(TitleRecord.fromEntry(entry), "", List.of("last"));
    node.divergence.recordReport(
        new DivergenceReport("server-1", List.of(deletion, publication)), signer);

    assertThat(node.resolveTitles(DivergenceSelection.ALL, true))
        .allMatch(title -> title.conflicts().getFirst().contains("no key"));
    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
    assertThat(node.publishTitle("series", 3).title().id()).isOne();
  }

  private static Future<?> startBlockedCall(Callable<?> call) {
    var task = new FutureTask<>(call);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    await()
        .pollInterval(Duration.ofMillis(10))
        .atMost(TIMEOUT)
        .until(() ->
            thread.getState() == Thread.State.WAITING
                || thread.getState() == Thread.State.TIMED_WAITING);
    return task;
  }
}
