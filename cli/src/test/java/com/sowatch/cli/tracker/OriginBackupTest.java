package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.MetadataClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a restore does with the files of titles on origins. */
@Timeout(180)
class OriginBackupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private RandomOrigin origin;
  private SingleTracker single;

  @BeforeEach
  void startOriginAndTracker() throws Exception {
    origin = new RandomOrigin();
    single = new SingleTracker(directory, false);
  }

  @AfterEach
  void stopOriginAndTracker() throws Exception {
    single.close();
    origin.close();
  }

  @Test
  void statusNamesTheBlockHashesThatARestoreLacksAndAddHashesReadsThemAgain() throws Exception {
    origin.publishTitle(single.runner, "film");
    String digest = single.client.getTitle("film").manifestDigest();
    byte[] tree = new MetadataClient(single.client).fetchTreeBytes(digest, 0, 1 << 20);
    single.runner.runCommand("backup", directory.resolve("backup.zip"));
    single.restoreBackup(directory.resolve("backup.zip"));
    assertThat(single.client.getStatus().warnings())
        .singleElement()
        .asString()
        .contains("add-hashes");

    origin.isChanged = true;
    assertThat(single.runner.tryCommand("title", "add-hashes").status()).isOne();
    origin.isChanged = false;
    single.runner.runCommand("title", "add-hashes");

    assertThat(new MetadataClient(single.client).fetchTreeBytes(digest, 0, 1 << 20))
        .isEqualTo(tree);
    await().atMost(TIMEOUT).until(() -> single.client.getStatus().warnings().isEmpty());
  }

  @Test
  void restoreRefusesABackupInWhichEitherCopyOfAnEntrysNameIsDamaged() throws Exception {
    origin.publishTitle(single.runner, "film");
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    single.emptyDisk();
    String text = Files.readString(backup, ISO_8859_1);

    for (int offset : List.of(text.indexOf("metadata/"), text.lastIndexOf("metadata/"))) {
      byte[] bytes = text.getBytes(ISO_8859_1);
      bytes[offset] ^= 1;
      Path damaged = Files.write(directory.resolve("damaged.zip"), bytes);

      assertThat(single.runner.tryCommand("cluster", "init", "--from", damaged).errors())
          .contains("the backup is unusable");
    }
  }
}
