package com.sowatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsSeedTest {
  private KeyRing keyRing = KeyRing.generate();
  private final Credential credential =
      keyRing.issueCredential(Role.SERVER, 1, Instant.now(), null);
  private Path state;
  private Path content;

  @BeforeEach
  void createDirectories(@TempDir Path parent) throws IOException {
    state = Files.createDirectory(parent.resolve("secrets"));
    content = Files.createDirectory(parent.resolve("content"));
  }

  @Test
  void seedOutlastsADirectoryThatIsReplacedAfterACrash() throws IOException {
    byte[] seed = loadSeed().getSeed();

    for (Path directory : new Path[] {state, content, state}) {
      replaceDirectory(directory);
      assertThat(loadSeed().getSeed()).isEqualTo(seed);
    }
  }

  @Test
  void seedOfAnEarlierReleaseGetsABackup() throws IOException {
    Files.writeString(state.resolve(".tls-seed-1"), "ab".repeat(32));
    loadSeed().close();
    replaceDirectory(state);

    assertThat(HexFormat.of().formatHex(loadSeed().getSeed())).isEqualTo("ab".repeat(32));
  }

  @Test
  void backupFollowsAKeyRotation() throws IOException {
    TlsSeed running = loadSeed();
    keyRing = keyRing.addKey().activateKey(2);
    running.storeMissingFiles();
    keyRing = keyRing.removeKey(1);
    replaceDirectory(state);

    assertThat(loadSeed().getSeed()).isEqualTo(running.getSeed());
  }

  @Test
  void deletedSeedStaysDeleted() throws IOException {
    TlsSeed running = loadSeed();
    replaceDirectory(state);
    running.storeMissingFiles();
    Files.delete(state.resolve(".tls-seed-1"));
    running.close();

    byte[] newSeed = loadSeed().getSeed();
    replaceDirectory(state);

    assertThat(loadSeed().getSeed()).isEqualTo(newSeed).isNotEqualTo(running.getSeed());
  }

  /** On ext4 and XFS, a new directory gets the inode that has just been freed. */
  @Test
  void seedFollowsAReplacedDirectoryWithoutABackup() throws IOException {
    Files.delete(content);
    TlsSeed running = loadSeed();

    for (int renewal = 0; renewal < 5; renewal++) {
      replaceDirectory(state);
      running.storeMissingFiles();
      assertThat(loadSeed().getSeed()).isEqualTo(running.getSeed());
    }
    replaceDirectory(state);
    running.close();
    assertThat(loadSeed().getSeed()).isEqualTo(running.getSeed());
  }

  @Test
  void neitherTheCredentialNorCopiedContentYieldsTheSeed() throws IOException {
    byte[] seed = loadSeed().getSeed();
    assertThat(content.resolve(".tls-backup-1"))
        .content()
        .doesNotContain(HexFormat.of().formatHex(seed));
    replaceDirectory(state);
    keyRing = KeyRing.generate();

    assertThat(loadSeed().getSeed()).isNotEqualTo(seed);
  }

  private TlsSeed loadSeed() throws IOException {
    return new TlsSeed(state, content, credential, () -> keyRing.deriveAccessKeys());
  }

  private static void replaceDirectory(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory);
    Files.createDirectory(directory);
  }
}
