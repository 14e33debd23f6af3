package com.sowatch.protocol.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JsonTest {
  record Sample(
      long count, List<Long> values, @JsonFormat(shape = JsonFormat.Shape.STRING) Set<Long> ids) {}

  @Test
  void integersThatADoubleWouldRoundAreStrings() {
    var sample = new Sample(1L << 53, List.of((1L << 53) - 1, Long.MIN_VALUE), Set.of(7L));

    String text = Json.toText(sample);

    assertThat(text)
        .isEqualTo(
            """
            {"count":"9007199254740992","values":[9007199254740991,"-9223372036854775808"],"ids":["7"]}\
            """);
    assertThat(Json.MAPPER.readValue(text, Sample.class)).isEqualTo(sample);
  }
}
