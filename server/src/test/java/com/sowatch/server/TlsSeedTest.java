package com.sowatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsSeedTest {
  @Test
  void seedFollowsAReplacedDirectoryButStaysDeleted(@TempDir Path parent) throws IOException {
    Credential credential = KeyRing.generate().issueCredential(Role.SERVER, 1, Instant.now(), null);
    Path directory = Files.createDirectory(parent.resolve("secrets"));
    byte[] seed = TlsSeed.loadOrCreate(List.of(directory), credential);
    var stored = new TlsSeed(directory, credential, seed);
    Files.move(directory, parent.resolve("previous"));
    Files.createDirectory(directory);

    stored.followDirectory();
    assertThat(TlsSeed.loadOrCreate(List.of(directory), credential)).isEqualTo(seed);

    Files.delete(directory.resolve(".tls-seed-1"));
    stored.followDirectory();
    assertThat(directory).isEmptyDirectory();
  }

  /** On ext4 and XFS, a new directory gets the inode that has just been freed. */
  @Test
  void seedFollowsADirectoryThatIsDeletedAndCreatedAgain(@TempDir Path parent) throws IOException {
    Credential credential = KeyRing.generate().issueCredential(Role.SERVER, 1, Instant.now(), null);
    Path directory = Files.createDirectory(parent.resolve("secrets"));
    byte[] seed = TlsSeed.loadOrCreate(List.of(directory), credential);

    try (var stored = new TlsSeed(directory, credential, seed)) {
      for (int renewal = 0; renewal < 5; renewal++) {
        Files.delete(directory.resolve(".tls-seed-1"));
        Files.delete(directory);
        Files.createDirectory(directory);

        stored.followDirectory();

        assertThat(TlsSeed.loadOrCreate(List.of(directory), credential)).isEqualTo(seed);
      }
    }
  }

  @Test
  void closeStoresTheSeedInAReplacedDirectory(@TempDir Path parent) throws IOException {
    Credential credential = KeyRing.generate().issueCredential(Role.SERVER, 1, Instant.now(), null);
    Path directory = Files.createDirectory(parent.resolve("secrets"));
    byte[] seed = TlsSeed.loadOrCreate(List.of(directory), credential);

    try (var _ = new TlsSeed(directory, credential, seed)) {
      Files.move(directory, parent.resolve("previous"));
      Files.createDirectory(directory);
    }

    assertThat(TlsSeed.loadOrCreate(List.of(directory), credential)).isEqualTo(seed);
  }

  @Test
  void credentialDoesNotYieldAStoredSeed(@TempDir Path own, @TempDir Path other)
      throws IOException {
    Credential credential = KeyRing.generate().issueCredential(Role.SERVER, 1, Instant.now(), null);

    assertThat(TlsSeed.loadOrCreate(List.of(own), credential))
        .isEqualTo(TlsSeed.loadOrCreate(List.of(own), credential))
        .isNotEqualTo(TlsSeed.loadOrCreate(List.of(other), credential));
  }
}
