package com.sowatch.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Role;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class TitleStateFormatTest {
  private static final Instant EXPIRY = Instant.ofEpochSecond(2_000_000_000);
  private static final TitleStateQuery QUERY = new TitleStateQuery(1, 1L << 50, 7);

  private final KeyRing ring = KeyRing.generate();
  private final ClientCodec client = new ClientCodec();
  private final TrackerCodec tracker = new TrackerCodec(ring);

  @Test
  void fullPageStaysWithinTheAmplificationLimit() throws RejectedException {
    Credential server = ring.issueCredential(Role.SERVER, 1, EXPIRY, null);
    var page =
        new TitleStatePage(
            QUERY,
            false,
            true,
            Collections.nCopies(TitleStatePage.MAX_STATE_COUNT, new TitleState(7, 1L << 41, true)));

    ByteBuffer request = client.sealQuery(server, QUERY);
    ByteBuffer answer = tracker.sealPage(server, page);

    assertThat(tracker.openRequest(request, 0)).isEqualTo(new AuthorizedQuery(server, QUERY));
    assertThat(client.openMessage(server.sessionKey(), answer)).isEqualTo(page);
    assertThat(answer.remaining())
        .isLessThanOrEqualTo(Datagrams.MAX_AMPLIFICATION * request.remaining());
  }

  @Test
  void viewerCannotQueryTitleStates() {
    ByteBuffer request =
        client.sealQuery(ring.issueCredential(Role.VIEWER, 1, EXPIRY, null), QUERY);

    assertThatThrownBy(() -> tracker.openRequest(request, 0)).hasMessageContaining("only a server");
  }
}
