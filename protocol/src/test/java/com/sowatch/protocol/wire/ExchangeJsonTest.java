package com.sowatch.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ExchangeJsonTest {
  private static final String JOIN =
      """
      {"shard_id": 0, "incarnation": "-9223372036854775807", "sequence": 1, "purpose": "JOIN",
       "echo": {"term": "0", "time_ms": "0", "cookie": "0"}, "routing_version": "1",
       "demand": {"title_id": 7, "first_piece": 0, "piece_count": 1, "slot_count": 1,
                  "min_map_version": "0", "is_urgent": false, "is_fallback": false},
       "usage": {"leases": [], "failures": [], "piece_count": 0, "late_piece_count": 0,
                 "direct_kibibytes": 0},
       "audit_first_scope": 0, "field_of_a_later_version": 1}
      """;

  @Property(seed = "1", tries = 300)
  void messagesSurviveRoundTrip(@ForAll long seed, @ForAll boolean isMaximal) {
    var generator = new MessageGenerator(seed, isMaximal);
    Exchange exchange = generator.generateExchange();
    Reply reply = generator.generateReply(seed % 2 == 0, Limits.MAX_LIST_SIZE, true);

    assertThat(ExchangeJson.decodeExchange(ExchangeJson.encodeExchange(exchange)))
        .isEqualTo(exchange);
    assertThat(ExchangeJson.decodeReply(ExchangeJson.encodeReply(reply))).isEqualTo(reply);
  }

  @Test
  void longIsWrittenAsStringAndAbsentPartIsOmitted() {
    byte[] json = ExchangeJson.encodeExchange(ExchangeJson.decodeExchange(JOIN.getBytes(UTF_8)));

    assertThat(new String(json, UTF_8))
        .contains(
            "\"incarnation\":\"-9223372036854775807\"", "\"sequence\":\"1\"", "\"is_urgent\":false")
        .doesNotContain("offer");
  }

  @Test
  void errorNamesTheField() {
    Map<String, String> expectedMessages =
        Map.of(
            JOIN.replace("\"echo\"", "\"other\""), "echo",
            JOIN.replace("\"shard_id\": 0,", ""), "shard_id",
            JOIN.replace("\"leases\": []", "\"leases\": [null]"), "leases",
            JOIN.replace("\"slot_count\": 1", "\"slot_count\": 9"), "slotCount is 9",
            JOIN.replace("\"demand\"", "\"other\""), "requires a demand");
    expectedMessages.forEach((json, message) ->
        assertThatIllegalArgumentException()
            .isThrownBy(() -> ExchangeJson.decodeExchange(json.getBytes(UTF_8)))
            .withMessageContaining(message));
  }

  @Test
  void mutatedJsonIsRejectedOrFitsOneDatagram() {
    List<String> values =
        List.of("null", "[]", "{}", "[null]", "-1", "1.5", "\"\"", "true", "1e99");
    Credential credential = KeyRing.generate().issueCredential(Role.VIEWER, 1, Instant.EPOCH, null);
    ClientCodec codec = new ClientCodec();
    RandomGenerator random = new SplittableRandom(2);
    int rejectedCount = 0;
    for (int round = 0; round < 3_000; round++) {
      byte[] original =
          ExchangeJson.encodeExchange(new MessageGenerator(round, false).generateExchange());
      String json = new String(original, UTF_8);
      int index = json.indexOf(':', random.nextInt(json.lastIndexOf(':'))) + 1;
      String mutated =
          json.substring(0, index)
              + values.get(round % values.size())
              + ",\"x\":"
              + json.substring(index);
      Exchange exchange;
      try {
        exchange = ExchangeJson.decodeExchange(mutated.getBytes(UTF_8));
      } catch (IllegalArgumentException e) {
        rejectedCount++;
        continue;
      }
      assertThat(codec.sealExchange(credential, null, exchange).remaining())
          .isLessThan(Datagrams.MAX_BYTES);
    }
    assertThat(rejectedCount).isBetween(2_000, 2_990);
  }
}
