package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Json;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A title's origins are ordered, signed, reported and imported with its record. */
class OriginRecordTest extends DivergenceFixture {
  private static final TitleOrigins FIRST = createOrigins("https://first.example/film.mp4");
  private static final TitleOrigins SECOND = createOrigins("https://second.example/a.mp4?key=1");
  private static final TitleOrigins THIRD = createOrigins("https://third.example/film.mp4");

  @Test
  void onlyAChangeOfOriginsRaisesTheVersion() throws Exception {
    publishFilm(FIRST);
    publishFilm(FIRST);
    node.publishTitle("film", 1);
    assertThat(node.readSnapshot(signer).getFirst().record().version()).isZero();

    publishFilm(SECOND);

    SignedTitleRecord moved = node.readSnapshot(signer).getFirst();
    assertThat(moved.record().version()).isOne();
    assertThat(moved.origins()).isEqualTo(SECOND);
    assertThat(StoredRecord.isAuthentic(moved, signer)).isTrue();
    assertThat(StoredRecord.isAuthentic(moved.withOrigins(THIRD), signer)).isFalse();
    node.changeState("film", DELETED);
    assertThat(node.readSnapshot(signer).getFirst().origins()).isNull();
    assertThat(node.catalogue.listOriginDigests()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostMoveIsReportedUntilTheDecision(boolean isImport) throws Exception {
    CatalogueEntry film = loseMove();
    server.pollNode(node);
    assertThat(node.divergence.getSummary().names()).containsExactly("film");

    DivergedTitle title = node.resolveTitles(DivergenceSelection.ALL, isImport).getFirst();

    server.pollNode(node);
    assertThat(server.divergedRecords).isEmpty();
    assertThat(title.conflicts()).isEmpty();
    assertThat(title.commands()).isEmpty();
    assertThat(node.catalogue.findOrigins(film)).isEqualTo(isImport ? SECOND : FIRST);
  }

  @Test
  void moveInBothHistoriesIsAConflict() throws Exception {
    CatalogueEntry film = loseMove();
    publishFilm(THIRD);
    server.pollNode(node);

    DivergedTitle title = importAll().getFirst();

    assertThat(title.conflicts()).isNotEmpty();
    assertThat(title.commands()).singleElement().asString().endsWith("a.mp4?key=1'");
    assertThat(ConflictAdvice.maskUrls(title.toString())).doesNotContain("a.mp4", "key=");
    assertThat(node.catalogue.findOrigins(film)).isEqualTo(THIRD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostTitleReturnsWithItsOrigins(boolean isWithdrawn) throws Exception {
    ControlTable.Page backup = group.table.readAll();
    CatalogueEntry film = publishFilm(FIRST);
    loseWrites(server, backup, true);
    server.pollNode(node);

    if (isWithdrawn) {
      node.changeState("film", WITHDRAWN);
    } else {
      assertThat(importAll().getFirst().commands())
          .containsExactly("sowatch publish --name=film 'https://first.example/film.mp4'");
    }

    node.store.confirmCopy();
    assertThat(node.catalogue.findOrigins(film)).isEqualTo(FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void originsThatAnEarlierReleaseDroppedComeFromAnotherFollower(boolean isLate) throws Exception {
    CatalogueEntry film = loseMove();
    server.records.values().forEach(signed -> other.divergedRecords.add(signed.withOrigins(null)));
    other.pollNode(node);
    if (isLate) {
      DivergedTitle title = importAll().getFirst();
      assertThat(title.conflicts()).isEmpty();
      assertThat(title.commands()).singleElement().asString().endsWith(" URL");
    }
    server.pollNode(node);

    assertThat(importAll().getFirst().commands()).isEmpty();

    server.pollNode(node);
    other.pollNode(node);
    assertThat(node.divergence.getSummary().recordCount()).isZero();
    assertThat(node.catalogue.findOrigins(film)).isEqualTo(SECOND);
  }

  @Test
  void recordThatAnEarlierReleaseSignedIsImportedWithTheStoredOrigins() throws Exception {
    CatalogueEntry film = node.publishTitle("film", 1);
    // That release stored the same key, and signed records without it.
    group.writeValue(Catalogue.formatOriginsKey(film), Json.toText(FIRST));
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", WITHDRAWN);
    SignedTitleRecord lost = node.readSnapshot(signer).getFirst();
    server.divergedRecords.add(
        new StoredRecord(lost.record(), lost.writeIds(), 0).signRecord(signer));
    loseWrites(other, backup, true);
    server.pollNode(node);

    assertThat(importAll().getFirst().conflicts()).isEmpty();

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
    assertThat(node.readSnapshot(signer).getFirst().origins()).isEqualTo(FIRST);
  }

  @Test
  void longOriginsShortenPagesAndReports() throws Exception {
    var origins =
        new TitleOrigins(
            Collections.nCopies(8, URI.create("https://a.example/" + "a".repeat(4_000))), null);
    for (String name : IntStream.range(0, 50).mapToObj(index -> "film-" + index).toList()) {
      publishTitle(name, origins);
    }

    CatalogueUpdate page = server.pollNode(node);

    assertThat(page.cursor()).isNotNull();
    assertThat(DivergenceReport.partitionRecords(node.readSnapshot(signer)))
        .allSatisfy(batch -> assertThat(Json.toBytes(batch).length).isLessThan(1 << 20));
  }

  @Test
  void undoKeepsTheNameOnTheSuccessor() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    CatalogueEntry successor = node.publishTitle("film", 2);

    node.changeState("film", AVAILABLE);

    node.store.confirmCopy();
    assertThat(node.catalogue.isServed(successor.title().id())).isTrue();
  }

  private CatalogueEntry loseMove() throws Exception {
    CatalogueEntry film = publishFilm(FIRST);
    ControlTable.Page backup = group.table.readAll();
    publishFilm(SECOND);
    loseWrites(server, backup, true);
    return film;
  }

  private CatalogueEntry publishFilm(TitleOrigins origins) throws InterruptedException {
    return publishTitle("film", origins);
  }

  private CatalogueEntry publishTitle(String name, TitleOrigins origins)
      throws InterruptedException {
    return node.catalogue
        .registerTitles(
            node.createGuard(),
            List.of(MockControlGroup.createRegistration(name, 1)),
            Duration.ofDays(1),
            Map.of(),
            Map.of(name, origins))
        .getFirst();
  }

  private static TitleOrigins createOrigins(String url) {
    return new TitleOrigins(List.of(URI.create(url)), List.of());
  }
}
