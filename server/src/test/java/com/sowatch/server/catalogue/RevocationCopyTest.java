package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.Revocation;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.auth.RevokedSubjects;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationCopyTest {
  private final RevocationCopy copy =
      new RevocationCopy(RevocationCopy.Content.EMPTY)
          .replaceList("v", 10, List.of(new Revocation("1", "listed", "")));

  @Test
  void olderStatesChangeNothing() {
    RevocationCopy changed =
        copy.applyStates(createStates("listed", 9, true), true)
            .applyStates(createStates("other", 9, false), false);

    assertThat(changed.subjects.containsSubject("listed")).isTrue();
    assertThat(changed.subjects.containsSubject("other")).isFalse();
  }

  @Test
  void highestVersionWinsInAnyOrder() {
    RevocationCopy changed =
        copy.applyStates(createStates("other", 12, false), false)
            .applyStates(createStates("other", 11, true), false)
            .applyStates(createStates("listed", 13, true), false)
            .applyStates(createStates("listed", 3, false), false);

    assertThat(changed.subjects.containsSubject("other")).isTrue();
    assertThat(changed.subjects.containsSubject("listed")).isFalse();
  }

  @Test
  void restoredTrackersRevokeAndUndoAtLowerVersions() {
    RevocationCopy changed = copy.applyStates(createStates("other", 5, false), true);

    assertThat(changed.subjects.containsSubject("other")).isTrue();
    assertThat(
            changed
                .applyStates(createStates("other", 6, true), true)
                .subjects
                .containsSubject("other"))
        .isFalse();
  }

  @Test
  void serverPassesOnTheUndoOfItsPolls() {
    RevocationCopy server = copy.replaceList("w", 11, List.of()).discardLaterStates();

    assertThat(
            copy.applyStates(server.subjectStates.states(), false)
                .subjects
                .containsSubject("listed"))
        .isFalse();
  }

  private static List<TitleState> createStates(String subject, long version, boolean isAvailable) {
    return RevokedSubjects.listStateIds(subject).stream()
        .map(id -> new TitleState(id, version, isAvailable))
        .toList();
  }
}
