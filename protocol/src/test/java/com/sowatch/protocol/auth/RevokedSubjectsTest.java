package com.sowatch.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RevokedSubjectsTest {
  @Test
  void subjectWithARevokedOnesHashMovesAndCanStillBeRevoked() {
    List<String> pair = findCollision();
    long sharedKey = RevokedSubjects.NONE.selectSubjectKey(pair.get(0));
    var first = new RevokedSubjects(pair.subList(0, 1));

    long movedKey = first.selectSubjectKey(pair.get(1));

    assertThat(first.containsPeer(sharedKey + 5)).isTrue();
    assertThat(first.containsSubject(pair.get(1))).isFalse();
    assertThat(first.containsPeer(movedKey + 5)).isFalse();
    assertThat(new RevokedSubjects(pair).containsPeer(movedKey + 5)).isTrue();
  }

  @Test
  void movedSubjectStaysRevokedAfterTheOthersUndo() {
    List<String> pair = findCollision();
    long movedKey = new RevokedSubjects(pair.subList(0, 1)).selectSubjectKey(pair.get(1));

    assertThat(new RevokedSubjects(pair.subList(1, 2)).containsPeer(movedKey + 5)).isTrue();
  }

  private static List<String> findCollision() {
    Map<Long, String> subjectsByKey = new HashMap<>();
    for (int i = 0; ; i++) {
      String subject = "user-" + i;
      String other = subjectsByKey.put(RevokedSubjects.NONE.selectSubjectKey(subject), subject);
      if (other != null) {
        return List.of(other, subject);
      }
    }
  }
}
