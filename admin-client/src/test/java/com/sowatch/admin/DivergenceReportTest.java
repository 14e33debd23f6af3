package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DivergenceReportTest {
  @Test
  void batchesDivideOnlyANameThatFitsInNone() {
    List<SignedTitleRecord> records =
        IntStream.range(0, 1_800)
            .mapToObj(id -> createRecord(id < 1_200 ? "film " + id % 400 : "news", id))
            .toList();

    List<List<SignedTitleRecord>> batches = DivergenceReport.partitionRecords(records);

    assertThat(batches).allMatch(batch -> batch.size() <= SignedTitleRecord.MAX_BATCH_SIZE);
    assertThat(batches.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(records);
    assertThat(
            batches.stream()
                .flatMap(
                    batch -> batch.stream().map(each -> each.record().entry().name()).distinct()))
        .hasSize(402);
  }

  private static SignedTitleRecord createRecord(String name, int titleId) {
    var registration = new TitleRegistration(name, "1".repeat(64), 5_000, 1_000, 2_000);
    return new SignedTitleRecord(
        TitleRecord.fromEntry(registration.createEntry(titleId)), "", List.of());
  }
}
