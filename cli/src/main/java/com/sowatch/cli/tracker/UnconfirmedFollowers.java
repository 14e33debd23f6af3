package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueStatus.UnconfirmedFollower;
import com.sowatch.admin.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** The servers and account services that may not enforce a withdrawal or a revocation. */
final class UnconfirmedFollowers {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private UnconfirmedFollowers() {}

  /** Returns those that have not confirmed the withdrawal of {@code name} by the timeout. */
  static List<UnconfirmedFollower> awaitConfirmations(
      AdminClient client, String name, Duration timeout) throws IOException, InterruptedException {
    return pollFollowers(client, "name=" + AdminClient.encodeText(name), timeout);
  }

  /** Returns those that have not confirmed the revocation with this sequence by the timeout. */
  static List<UnconfirmedFollower> awaitRevocation(
      AdminClient client, long sequence, Duration timeout)
      throws IOException, InterruptedException {
    return pollFollowers(client, "revocation_sequence=" + sequence, timeout);
  }

  private static List<UnconfirmedFollower> pollFollowers(
      AdminClient client, String query, Duration timeout) throws IOException, InterruptedException {
    var deadline = Deadline.after(timeout);
    String path = "/v1/catalogue/unconfirmed?" + query;
    var followers = List.of(client.getJson(path, UnconfirmedFollower[].class));
    while (!followers.isEmpty() && !deadline.hasPassed()) {
      Thread.sleep(POLL_INTERVAL);
      try {
        followers =
            List.of(deadline.runRequest(() -> client.getJson(path, UnconfirmedFollower[].class)));
      } catch (TimeoutException _) {
        break;
      }
    }
    return followers;
  }

  static String describeFollower(UnconfirmedFollower follower) {
    List<String> writes = new ArrayList<>();
    if (!follower.names().isEmpty()) {
      writes.add("the withdrawal of \"" + String.join("\", \"", follower.names()) + "\"");
    }
    if (Boolean.TRUE.equals(follower.lacksRevocation())) {
      writes.add("the latest revocation");
    }
    return "%s has not confirmed %s, and may still deliver (%s%s)"
        .formatted(
            follower.followerId(),
            String.join(" or ", writes),
            follower.lastPollEpochSecond() == 0
                ? "it has never polled the catalogue"
                : "last recorded poll " + Instant.ofEpochSecond(follower.lastPollEpochSecond()),
            follower.address() == null ? "" : " from " + follower.address());
  }
}
