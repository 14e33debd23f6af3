package com.sowatch.protocol.auth;

import static com.sowatch.protocol.auth.Rejections.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Ticket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TicketAndPassTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final Instant EXPIRY = NOW.plusSeconds(60);

  private final KeyRing ring = KeyRing.generate();
  private final Ticket ticket =
      new TicketSigner().signTicket(issueKey(1), new Ticket(-1, 2, 3, 4, 5, 0, 0));
  private final String ticketText = TicketText.formatTicket(ticket);

  @Test
  void ticketIsValidOnlyAtItsSource() throws RejectedException {
    assertThat(new TicketVerifier(issueKey(1)).verifyTicket(ticketText)).isEqualTo(ticket);
    assertRejected(
        RejectionCause.FORGED, () -> new TicketVerifier(issueKey(2)).verifyTicket(ticketText));
  }

  @Test
  void ticketSurvivesOneRenewalOfTheSourceKey() throws RejectedException {
    TicketVerifier verifier = new TicketVerifier(issueKey(1));
    verifier.setSessionKey(issueKey(2));
    verifier.setSessionKey(issueKey(2));
    assertThat(verifier.verifyTicket(ticketText)).isEqualTo(ticket);

    verifier.setSessionKey(issueKey(3));
    assertRejected(RejectionCause.FORGED, () -> verifier.verifyTicket(ticketText));
  }

  @Test
  void previousSourceKeyExpiresAfterOneLease() throws RejectedException {
    var nowMs = new AtomicLong();
    var verifier = new TicketVerifier(issueKey(1), nowMs::get);
    verifier.setSessionKey(issueKey(2));
    nowMs.set(29_999);
    verifier.setSessionKey(issueKey(2));
    assertThat(verifier.verifyTicket(ticketText)).isEqualTo(ticket);

    nowMs.set(30_000);
    assertRejected(RejectionCause.FORGED, () -> verifier.verifyTicket(ticketText));
  }

  @Test
  void ticketWithAnyAlteredByteIsForged() {
    TicketVerifier verifier = new TicketVerifier(issueKey(1));
    for (String altered : alterEachByte(ticketText, 0)) {
      assertRejected(RejectionCause.FORGED, () -> verifier.verifyTicket(altered));
    }
    assertRejected(RejectionCause.MALFORMED, () -> verifier.verifyTicket("not a ticket"));
  }

  @Test
  void passIsValidForOneTitleUntilItsExpiry() throws RejectedException {
    String pass = ring.deriveAccessKeys().issuePass(-9, 12, EXPIRY);
    AccessKeys serverKeys =
        AccessKeys.parse(ring.addKey().activateKey(2).deriveAccessKeys().toText());

    assertThat(serverKeys.verifyPass(pass, 12, NOW)).isEqualTo(new AccessKeys.Grant(-9, null));
    assertRejected(RejectionCause.WRONG_ROLE, () -> serverKeys.verifyPass(pass, 13, NOW));
    assertRejected(RejectionCause.EXPIRED, () -> serverKeys.verifyPass(pass, 12, EXPIRY));
    assertRejected(RejectionCause.MALFORMED, () -> serverKeys.verifyPass(ticketText, 12, NOW));
    for (String altered : alterEachByte(pass, Short.BYTES)) {
      assertRejected(RejectionCause.FORGED, () -> serverKeys.verifyPass(altered, 12, NOW));
    }
  }

  @Test
  void contentPassCannotLoseOrChangeItsTag() throws RejectedException {
    AccessKeys keys = ring.deriveAccessKeys();
    String pass = keys.issuePass(9, 12, "f0".repeat(32), EXPIRY);

    assertThat(keys.verifyPass(pass, 12, NOW))
        .isEqualTo(new AccessKeys.Grant(9, new ContentTag(0xf0f0_f0f0_f0f0L)));
    for (String altered : alterEachByte(pass, Short.BYTES)) {
      assertRejected(RejectionCause.FORGED, () -> keys.verifyPass(altered, 12, NOW));
    }
  }

  @Test
  void accessKeysCannotIssueCredentials() {
    String accessKeys = ring.deriveAccessKeys().toText();
    KeyRing imitation = KeyRing.parse(accessKeys.replace("access-keys", "key-ring"));
    String text = imitation.issueCredential(Role.OPERATOR, 1, EXPIRY, null).toText();

    assertRejected(RejectionCause.FORGED, () -> ring.verifyCredential(text, NOW));
  }

  @Test
  void cookieDependsOnPeerEndpointAndKeyRing() {
    CookieGenerator cookies = new CookieGenerator(ring);
    Endpoint address = Endpoint.fromIpv4(1, 80);

    assertThat(cookies.computeCookie(1, address))
        .isEqualTo(new CookieGenerator(ring).computeCookie(1, address))
        .isNotIn(
            cookies.computeCookie(1, address.withPort(81)),
            cookies.computeCookie(1, address.withPort(0)),
            cookies.computeCookie(2, address),
            cookies.computeCookie(1, Endpoint.fromIpv4(2, 80)),
            new CookieGenerator(KeyRing.generate()).computeCookie(1, address));
  }

  private SessionKey issueKey(long peerId) {
    return ring.issueCredential(Role.SERVER, peerId, EXPIRY, null).sessionKey();
  }

  private static List<String> alterEachByte(String text, int firstIndex) {
    List<String> alteredTexts = new ArrayList<>();
    byte[] original = TextForm.decodeBytes("text", text);
    for (int i = firstIndex; i < original.length; i++) {
      byte[] altered = original.clone();
      altered[i] ^= 1;
      alteredTexts.add(TextForm.encodeBytes(altered));
    }
    return alteredTexts;
  }
}
