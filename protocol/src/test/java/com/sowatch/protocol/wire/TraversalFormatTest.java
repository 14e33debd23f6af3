package com.sowatch.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import java.nio.ByteBuffer;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraversalFormatTest {
  private static final Endpoint ENDPOINT = Endpoint.parse("198.51.100.7:40000");
  private static final Instant EXPIRY = Instant.ofEpochSecond(2_000_000_000);

  private final KeyRing ring = KeyRing.generate();
  private final Credential source = ring.issueCredential(Role.VIEWER, 1, EXPIRY, null);
  private final ClientCodec client = new ClientCodec();
  private final TrackerCodec tracker = new TrackerCodec(ring);

  @Test
  void bothReflectionsStayWithinTheAmplificationLimit() throws RejectedException {
    var probe = new Probe(-5, true);
    var reflection = new Reflection(-5, ENDPOINT, true, 65_535);

    ByteBuffer request = client.sealProbe(source, probe);
    ByteBuffer answer = tracker.sealReflection(1, source.sessionKey(), reflection);

    assertThat(client.openMessage(source.sessionKey(), answer)).isEqualTo(reflection);
    assertThat(tracker.openRequest(request, 0)).isEqualTo(new AuthenticProbe(source, probe));
    assertThat(2 * answer.remaining())
        .isLessThanOrEqualTo(Datagrams.MAX_AMPLIFICATION * request.remaining());
  }

  @Test
  void noticeOpensOnlyUnchangedAndUnderItsSourcesKey() throws RejectedException {
    var notice = new RendezvousNotice(9, 77, 2, 1_000, ENDPOINT);
    Credential viewer = ring.issueCredential(Role.VIEWER, 2, EXPIRY, null);
    assertThatThrownBy(() ->
            client.openMessage(
                source.sessionKey(), tracker.sealNotice(1, viewer.sessionKey(), notice)))
        .isInstanceOf(RejectedException.class);

    var ticket = new Ticket(78, 10_000, Relay.SOURCE_END, 3, 31_000, new LeaseWindow(60, 9), 4, 5);
    var relayNotice = new RendezvousNotice(9, 77, 2, 1_000, ENDPOINT, ticket);
    assertThat(
            client.openMessage(
                source.sessionKey(), tracker.sealNotice(1, source.sessionKey(), relayNotice)))
        .isEqualTo(relayNotice);

    var hint = new Hint(4_095, -9, 77);
    assertThat(
            client.openMessage(
                source.sessionKey(), tracker.sealNotice(1, source.sessionKey(), hint)))
        .isEqualTo(hint);
    ByteBuffer datagram = tracker.sealNotice(1, source.sessionKey(), notice);
    for (int i = 0; i < datagram.limit(); i++) {
      datagram.put(i, (byte) ~datagram.get(i));
      assertThatThrownBy(() -> client.openMessage(source.sessionKey(), datagram))
          .isInstanceOf(RejectedException.class);
      datagram.put(i, (byte) ~datagram.get(i));
    }

    assertThat(client.openMessage(source.sessionKey(), datagram)).isEqualTo(notice);
    assertThat(Punches.isPunch(datagram)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "8.8.8.8:53",
        "127.0.0.1:1",
        "169.254.0.1:80",
        "172.32.0.1:1",
        "100.128.0.1:1",
        "10.0.0.1:0",
        "[fd00::1]:1"
      })
  void localEndpointMustBePrivate(String text) {
    Endpoint local = Endpoint.parse(text);

    assertThatThrownBy(() -> new Connectivity(Reachability.OPEN, 0, false, local, null))
        .hasMessageContaining("expected an RFC 1918");
  }

  @Test
  void fingerprintHasThePinForm() {
    String pin = "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=";

    assertThat(KeyFingerprint.parse(pin)).hasToString(pin);
    assertThatThrownBy(() -> KeyFingerprint.parse("AAAA"))
        .hasMessageContaining("key fingerprint length");
  }

  @Test
  void longestSignalSurvivesBothDirections() throws RejectedException {
    var local = new Signal.LocalCandidate(-1, 2, 65_535);
    var signal =
        new Signal(
            4_095L << 51 | 7,
            2,
            ENDPOINT,
            local,
            new KeyFingerprint(1, 2, 3, 4),
            "a+/9".repeat(8),
            "Z".repeat(64));
    Signal withoutLocal = signal.withCandidates(ENDPOINT, null);

    assertThat(signal.getShardId()).isEqualTo(4_095);
    assertThat(tracker.openRequest(client.sealSignal(source, signal), 0))
        .isEqualTo(new AuthenticSignal(source, signal));
    assertThat(
            client.openMessage(
                source.sessionKey(), tracker.sealNotice(1, source.sessionKey(), withoutLocal)))
        .isEqualTo(withoutLocal);
  }

  @Test
  void signalCarriesNoOtherCandidate() {
    var fingerprint = new KeyFingerprint(1, 2, 3, 4);

    assertThatThrownBy(() ->
            new Signal(1, 2, ENDPOINT, null, fingerprint, "abcd\r\na=candidate", "p".repeat(24)))
        .hasMessageContaining("usernameFragment");
    assertThatThrownBy(
            () -> new Signal.LocalCandidate(0, Endpoint.parse("203.0.113.9:1").addressLow(), 53))
        .hasMessageContaining("RFC 1918");
  }
}
