package com.sowatch.alto.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class EventStreamReaderTest {
  @Test
  void dataMayPrecedeTheType() throws IOException {
    var reader = createReader("data:a\nevent: first\ndata:b\n\ndata:c\nevent: second\n\n");

    var first = reader.readEvent();
    assertThat(first.type()).isEqualTo("first");
    assertThat(first.data()).hasBinaryContent("a\nb\n".getBytes(UTF_8));
    assertThat(reader.readEvent().type()).isEqualTo("second");
    assertThat(reader.readEvent()).isNull();
  }

  @Test
  void dataBeforeTheTypeIsLimited() {
    var reader = createReader("data:" + "a".repeat(17 << 20) + "\nevent: late\n\n");

    assertThatThrownBy(reader::readEvent).hasMessageContaining("16 MiB");
  }

  private static EventStreamReader createReader(String text) {
    return new EventStreamReader(new ByteArrayInputStream(text.getBytes(UTF_8)));
  }
}
