package com.sowatch.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlternateEndpointTest {
  @Test
  void survivesBothEncodings() throws RejectedException {
    KeyRing ring = KeyRing.generate();
    var credential = ring.issueCredential(Role.SERVER, 1, Instant.ofEpochSecond(100), null);
    var update = new HoldingsUpdate(0, 0, true, List.of());
    var offer = new Offer(80, 1, 1, 0, 0, update, Endpoint.parse("[2001:db8::1]:80"));
    var original =
        new Exchange(0, 1, 1, Purpose.HEARTBEAT, Stamp.NONE, 1, offer, null, Usage.NONE, 0);

    var opened =
        new TrackerCodec(ring)
            .openExchange(new ClientCodec().sealExchange(credential, null, original), 0);

    assertThat(opened.getExchange()).isEqualTo(original);
    assertThat(ExchangeJson.decodeExchange(ExchangeJson.encodeExchange(original)))
        .isEqualTo(original);
  }
}
