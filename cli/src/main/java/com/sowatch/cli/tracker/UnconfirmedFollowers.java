package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueStatus.UnconfirmedFollower;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The servers and account services that may still deliver a withdrawn title. */
final class UnconfirmedFollowers {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private UnconfirmedFollowers() {}

  /** Returns those that have not confirmed the withdrawal of {@code name} by the timeout. */
  static List<UnconfirmedFollower> awaitConfirmations(
      AdminClient client, String name, Duration timeout) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    String path = "/v1/catalogue/unconfirmed?name=" + AdminClient.encodeText(name);
    while (true) {
      var followers = List.of(client.getJson(path, UnconfirmedFollower[].class));
      if (followers.isEmpty() || System.nanoTime() - deadlineNs >= 0) {
        return followers;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  static String describeFollower(UnconfirmedFollower follower) {
    return "%s has not confirmed the withdrawal of \"%s\", and may still deliver (%s)"
        .formatted(
            follower.followerId(),
            String.join("\", \"", follower.names()),
            follower.lastPollEpochSecond() == 0
                ? "it has never polled the catalogue"
                : "last recorded poll " + Instant.ofEpochSecond(follower.lastPollEpochSecond()));
  }
}
