package com.sowatch.protocol.auth;

import static com.sowatch.protocol.auth.Rejections.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRingTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final Instant EXPIRY = NOW.plusSeconds(60);

  private final KeyRing ring = KeyRing.generate();
  private final Credential credential =
      ring.issueCredential(Role.VIEWER, -7, EXPIRY, Endpoint.fromIpv4(0x0a000001, 0));

  @Test
  void credentialIsValidUntilItsExpiry() throws RejectedException {
    assertThat(ring.verifyCredential(credential.toText() + "\n", EXPIRY.minusSeconds(1)))
        .isEqualTo(credential);
    assertRejected(
        RejectionCause.EXPIRED, () -> ring.verifyCredential(credential.toText(), EXPIRY));
  }

  @Test
  void noSecretOfTheAccountKeysDerivesAServersOrAnOperatorsKey() throws RejectedException {
    String text = ring.deriveAccountKeys().toText();
    assertThat(AccountKeys.parse(text).verifyCredential(credential.toText(), NOW))
        .isEqualTo(credential);

    for (SecretSet secrets :
        SecretSet.parseSets(text, "sowatch-account-keys/1", List.of("session", "access"))) {
      for (SecretSet guess : List.of(secrets, secrets.deriveSet("sowatch/1 session"))) {
        for (Role role : List.of(Role.SERVER, Role.OPERATOR)) {
          String forged =
              new SessionKeyDeriver(guess, guess).issueCredential(role, 1, EXPIRY, null).toText();
          assertRejected(RejectionCause.FORGED, () -> ring.verifyCredential(forged, NOW));
        }
      }
    }
  }

  @Test
  void everyAlteredClaimInvalidatesTheSessionKey() {
    long expiry = EXPIRY.getEpochSecond();
    Endpoint address = credential.token().attestedAddress();
    for (Token altered :
        List.of(
            new Token(1, Role.OPERATOR, -7, expiry, address),
            new Token(1, Role.VIEWER, 8, expiry, address),
            new Token(1, Role.VIEWER, -7, expiry + 1, address),
            new Token(1, Role.VIEWER, -7, expiry, Endpoint.fromIpv4(0x0a000002, 0)),
            new Token(1, Role.VIEWER, -7, expiry, null))) {
      String text = new Credential(altered, credential.sessionKey()).toText();
      assertRejected(RejectionCause.FORGED, () -> ring.verifyCredential(text, NOW));
    }
  }

  @Test
  void credentialOfAnotherRingIsForged() {
    assertRejected(
        RejectionCause.FORGED, () -> KeyRing.generate().verifyCredential(credential.toText(), NOW));
  }

  @Test
  void truncatedOrExtendedCredentialIsMalformed() {
    String text = credential.toText();
    for (int length = 0; length < text.length(); length++) {
      String prefix = text.substring(0, length);
      assertRejected(RejectionCause.MALFORMED, () -> ring.verifyCredential(prefix, NOW));
    }
    assertRejected(RejectionCause.MALFORMED, () -> ring.verifyCredential(text + "AA", NOW));
  }

  @Test
  void rotationKeepsCredentialsValidUntilTheirKeyIsRemoved() throws RejectedException {
    KeyRing staged = ring.addKey();
    KeyRing activated = staged.activateKey(2);
    Credential renewed = activated.issueCredential(Role.VIEWER, -7, EXPIRY, null);

    assertThat(staged.getActiveKeyId()).isEqualTo(1);
    assertThat(staged.verifyCredential(renewed.toText(), NOW).token().keyId()).isEqualTo(2);
    assertThat(activated.verifyCredential(credential.toText(), NOW)).isEqualTo(credential);
    assertRejected(
        RejectionCause.UNKNOWN_KEY,
        () -> activated.removeKey(1).verifyCredential(credential.toText(), NOW));
    assertThatIllegalArgumentException().isThrownBy(() -> activated.removeKey(2));
    assertThatIllegalArgumentException().isThrownBy(() -> activated.activateKey(3));
  }

  @Test
  void derivedSecretsDifferByPurposeAndStartWithTheActiveKey() {
    List<byte[]> secrets = ring.addKey().activateKey(2).deriveSecrets("cluster");

    assertThat(secrets).hasSize(2);
    assertThat(secrets.getLast()).isEqualTo(ring.deriveSecrets("cluster").getFirst());
    assertThat(secrets.getLast()).isNotEqualTo(ring.deriveSecrets("other").getFirst());
  }

  @Test
  void keyFileIsPrivateAndSurvivesWindowsLineEndings(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("keys");
    SecretFiles.writeSecret(file, ring.addKey().toText().replace("\n", " \r\n"));

    KeyRing loaded = SecretFiles.readSecret(file, KeyRing::parse);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(loaded.getKeyIds()).containsExactly(1, 2);
    assertThat(loaded.verifyCredential(credential.toText(), NOW)).isEqualTo(credential);
  }

  @Test
  void unknownFormatIsRefusedByName(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("keys"), ring.toText().replace("/1", "/9"));

    assertThatThrownBy(() -> SecretFiles.readSecret(file, KeyRing::parse))
        .hasMessage(file + ": format is sowatch-key-ring/9; expected sowatch-key-ring/1");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KeyRing.parse(ring.deriveAccessKeys().toText()))
        .withMessageContaining("sowatch-access-keys/1");
  }

  @Test
  void printedCredentialHidesItsKey() {
    assertThat(credential.toString())
        .doesNotContain(Long.toString(credential.sessionKey().datagramHigh()));
  }

  @Test
  void secretIsWrittenThroughASymbolicLink(@TempDir Path root) throws IOException {
    Path target = Files.writeString(root.resolve("cluster.keys"), "old");
    Path link = Files.createSymbolicLink(root.resolve("link.keys"), target);

    SecretFiles.updateSecret(link, "new");

    assertThat(link).isSymbolicLink();
    assertThat(target).hasContent("new");
    Files.delete(target);
    assertThatThrownBy(() -> SecretFiles.updateSecret(link, "new"))
        .hasMessageContaining("link.keys is not a regular file");
  }

  @Test
  void updatedSecretKeepsItsOwnerAndGroupAccess(@TempDir Path root) throws IOException {
    Path file = Files.writeString(root.resolve("cluster.keys"), "old");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", 1234);
      Files.setAttribute(file, "unix:gid", 1235);
    }
    var expected = Files.readAttributes(file, "unix:uid,gid,mode");

    SecretFiles.updateSecret(file, "new");

    assertThat(file).hasContent("new");
    assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(expected);
  }

  @Test
  void updatedSecretStaysReadableForOthersOnlyInAPrivateDirectory(@TempDir Path root)
      throws IOException {
    Path file = Files.writeString(root.resolve("cluster.keys"), "old");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));

    SecretFiles.updateSecret(file, "new");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("r--r--r--");

    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
    SecretFiles.updateSecret(file, "newer");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void updatedSecretStaysReadableForOthersBelowAPrivateDirectory(@TempDir Path root)
      throws IOException {
    Path file = Files.createDirectory(root.resolve("secrets")).resolve("cluster.keys");
    Files.writeString(file, "old");
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-x---"));
    Files.setPosixFilePermissions(file.getParent(), PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

    SecretFiles.updateSecret(file, "new");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r--r--");
  }
}
