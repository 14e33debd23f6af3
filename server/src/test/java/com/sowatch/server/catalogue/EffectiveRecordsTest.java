package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffectiveRecordsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostDeletionStopsALostTitleUnlessThatFollowedIt(boolean isFollowed) {
    var deletion = createRecord(0, TitleRecord.State.DELETED, "first", "deletion");
    var title =
        createRecord(
            1, TitleRecord.State.AVAILABLE, "first", isFollowed ? "deletion" : "other", "second");

    var records = new EffectiveRecords(List.of(), List.of(deletion, title), Set.of(), Set.of());

    assertThat(records.findRecord(1).isAvailable()).isEqualTo(isFollowed);
  }

  private static SignedTitleRecord createRecord(
      int titleId, TitleRecord.State state, String... writeIds) {
    var registration = new TitleRegistration("film", "1".repeat(64), 5_000, 1_000, 2_000);
    return new SignedTitleRecord(
        new TitleRecord(registration.createEntry(titleId), state, 0, 5), "", List.of(writeIds));
  }
}
