package com.sowatch.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.TrailerSigner;
import java.nio.ByteBuffer;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class GatewayTrailerTest {
  private static final Instant EXPIRY = Instant.ofEpochSecond(2_000_000_000);
  private static final Endpoint ADDRESS = Endpoint.parse("[2001:db8::7]:0");

  private final KeyRing ring = KeyRing.generate();
  private final Credential viewer = ring.issueCredential(Role.VIEWER, 5, EXPIRY, null);
  private final Credential gateway = ring.issueCredential(Role.GATEWAY, 0, EXPIRY, null);
  private final ByteBuffer request = new ClientCodec().sealProbe(viewer, new Probe(1, false));
  private final GatewayTrailer.Reader reader = new GatewayTrailer.Reader(ring);

  @Test
  void readerRestoresTheRequest() throws RejectedException {
    ByteBuffer datagram = createDatagram();
    assertThat(GatewayTrailer.isPresent(datagram)).isTrue();
    assertThat(Datagrams.readClaimedPeerId(datagram)).isEqualTo(5);

    GatewayTrailer trailer = reader.removeTrailer(datagram, 0);

    assertThat(trailer.connectionId()).isEqualTo(77);
    assertThat(trailer.origin().withPort(0)).isEqualTo(ADDRESS);
    assertThat(datagram).isEqualTo(request);
    assertThat(GatewayTrailer.isPresent(datagram)).isFalse();
  }

  @Test
  void anyChangedByteIsRejected() throws RejectedException {
    reader.removeTrailer(createDatagram(), 0);
    for (int i = 0; i < request.limit() + GatewayTrailer.BYTES; i++) {
      ByteBuffer datagram = createDatagram();
      datagram.put(i, (byte) ~datagram.get(i));

      assertThatThrownBy(() -> reader.removeTrailer(datagram, 0))
          .isInstanceOf(RejectedException.class);
    }
  }

  @Test
  void onlyAnUnexpiredGatewayMayAttestAnAddress() throws RejectedException {
    assertThatThrownBy(() -> reader.removeTrailer(createDatagram(), EXPIRY.getEpochSecond()))
        .hasMessageContaining("expired");

    ByteBuffer datagram = createDatagram();
    viewer.token().encode(datagram.position(datagram.limit() - 2 * TrailerSigner.MAC_BYTES));
    datagram.put(
        new TrailerSigner(viewer.sessionKey()).computeMac(datagram.slice(0, datagram.position())));
    assertThatThrownBy(() -> reader.removeTrailer(datagram.flip(), 0))
        .hasMessageContaining("expected GATEWAY");
  }

  private ByteBuffer createDatagram() throws RejectedException {
    return new GatewayTrailer.Writer(gateway).appendTrailer(request.duplicate(), 77, ADDRESS);
  }
}
