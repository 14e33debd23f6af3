package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.HttpAccountClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ReusedNameTest {
  @Test
  void withdrawnNameThatIsDeletedAndPublishedBetweenTwoPollsPlays(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false);
        var _ = new SingleTrackerRoles(single).startServer()) {
      publishFilm(single, "first");
      single.runner.runCommand("policy", "withdraw-title", "film");
      try (var service = new SingleTrackerRoles(single).startAccountService("")) {
        var account = new HttpAccountClient(service.getUri());
        var credential = account.fetchCredential(null).credential();
        single.runner.runCommand("title", "delete", "film");
        publishFilm(single, "second");

        assertThat(account.fetchDescriptor("film", credential).title().id()).isOne();
      }
    }
  }

  private static void publishFilm(SingleTracker single, String content) throws IOException {
    single.runner.runCommand(
        "publish",
        Files.writeString(single.directory.resolve("film"), content),
        "--content-directory=" + single.directory.resolve("content"));
  }
}
