package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.Test;

class CopyGrantsTest {
  @Test
  void withdrawalOfCopiedTitleIsNotTakenForThePlayingOne() {
    var grants =
        new CopyGrants(
            new HttpAccountClient(URI.create("http://127.0.0.1:1")),
            _ -> {
              throw new IOException("unused");
            },
            Runnable::run);
    Exchange copy = createExchange(3, 10).withCacheRole(null, true);
    Exchange playback = createExchange(4, 9);
    Exchange later = createExchange(3, 11);

    grants.recordExchange(playback);
    grants.recordExchange(copy);
    grants.recordExchange(later);

    assertThat(grants.mayAnswerCopy(refuseAsWithdrawn(copy))).isTrue();
    assertThat(grants.mayAnswerCopy(refuseAsWithdrawn(playback))).isFalse();
    assertThat(grants.mayAnswerCopy(refuseAsWithdrawn(later))).isFalse();
  }

  private static Exchange createExchange(int shardId, long sequence) {
    var demand = new Demand(1, 0, 1, 1, 0, false, false);
    return new Exchange(
        shardId, 1, sequence, Purpose.HEARTBEAT, Stamp.NONE, 0, null, demand, Usage.NONE, 0);
  }

  private static Reply refuseAsWithdrawn(Exchange exchange) {
    return Reply.refuse(exchange, new Refusal(RefusalReason.TITLE_WITHDRAWN, 0), null);
  }
}
