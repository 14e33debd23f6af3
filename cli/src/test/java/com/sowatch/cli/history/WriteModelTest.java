package com.sowatch.cli.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class WriteModelTest {
  private final WriteModel model = new WriteModel("");

  @Test
  void rejectsALostWrite() {
    appendText("a", true);
    assertRejected("");
  }

  @Test
  void acceptsAFailedWriteLateButOnlyOnce() {
    appendText("a", false);
    model.recordRead("", "test");
    model.recordRead("a", "test");
    assertRejected("aa");
    assertRejected("");
  }

  @Test
  void rejectsAFailedWriteAfterALaterAcknowledgedOne() {
    appendText("a", false);
    appendText("b", true);
    assertRejected("ba");
    model.recordRead("ab", "test");
  }

  private void appendText(String text, boolean isAcknowledged) {
    model.recordWrite(
        new WriteModel.Write("subject", old -> old + text, List.of(text)), isAcknowledged);
  }

  private void assertRejected(String value) {
    assertThatThrownBy(() -> model.recordRead(value, "test")).isInstanceOf(AssertionError.class);
  }
}
