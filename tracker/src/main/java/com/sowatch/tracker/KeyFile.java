package com.sowatch.tracker;

import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.source.storage.ReloadingSecret;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The key ring, reloaded when its file changes, so that keys rotate without a restart. */
final class KeyFile {
  private static final Logger LOG = LoggerFactory.getLogger(KeyFile.class);
  private static final Duration OWN_CREDENTIAL_VALIDITY = Duration.ofDays(1);

  private final ReloadingSecret<KeyRing> file;
  private volatile KeyRing keyRing;

  KeyFile(Path file) throws IOException {
    this.file = new ReloadingSecret<>(file, KeyRing::parse);
    keyRing = this.file.readValue();
  }

  KeyRing getKeyRing() {
    return keyRing;
  }

  /** Returns whether the keys have changed. After a failure, the old ones stay in use. */
  boolean reloadKeys() {
    KeyRing loaded = file.readValue();
    if (loaded.toText().equals(keyRing.toText())) {
      return false;
    }
    keyRing = loaded;
    LOG.info("loaded keys {}, of which {} is active", loaded.getKeyIds(), loaded.getActiveKeyId());
    return true;
  }

  /** Returns the ids, the active one first. */
  List<Integer> listKeyIds() {
    KeyRing current = keyRing;
    return Stream.concat(Stream.of(current.getActiveKeyId()), current.getKeyIds().stream())
        .distinct()
        .toList();
  }

  /** Returns a credential with which this tracker calls another one's admin API. */
  String issueOwnCredential() {
    return keyRing
        .issueCredential(Role.OPERATOR, 0, Instant.now().plus(OWN_CREDENTIAL_VALIDITY), null)
        .toText();
  }
}
