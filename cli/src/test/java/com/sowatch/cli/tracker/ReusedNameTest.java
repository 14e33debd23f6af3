package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.publishing.PublishRequest;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.TrackerTransport;
import com.sowatch.source.runtime.SourceInterceptor;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class ReusedNameTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void withdrawnNameThatIsDeletedAndPublishedBetweenTwoPollsPlays(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false);
        var _ = new SingleTrackerRoles(single).startServer()) {
      publishFilm(single, "first");
      single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
      try (var service = new SingleTrackerRoles(single).startAccountService("")) {
        var account = new HttpAccountClient(service.getUri());
        var credential = account.fetchCredential(null).credential();
        single.runner.runCommand("title", "delete", "film");
        publishFilm(single, "second");

        assertThat(account.fetchDescriptor("film", credential).title().id()).isOne();
      }
    }
  }

  @Test
  void replacementInheritsAPinnedSplit(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      single.client.registerTitle(ControlFailureTest.createRegistration("premiere"));
      single.runner.runCommand("title", "split", "premiere", "--partitions", 2);

      var successor = new TitleRegistration("premiere", "7".repeat(64), 5_000, 1_000, 2_000);
      int titleId =
          single
              .client
              .registerTitles(new RegistrationBatch(List.of(successor), 60))
              .getFirst()
              .title()
              .id();

      assertThat(single.client.getStatus().hotTitles())
          .anyMatch(title -> title.id() == titleId && title.partitionCount() == 2);
    }
  }

  @Test
  void replacedTitleOutlastsASuccessorWhoseOnlyServerHasDied(@TempDir Path directory)
      throws Exception {
    var isDead = new AtomicBoolean();
    var interceptor =
        new SourceInterceptor() {
          @Override
          public TrackerTransport wrapTransport(TrackerTransport network, EventLoop eventLoop) {
            return (tracker, exchange) -> {
              if (!isDead.get()) {
                network.send(tracker, exchange);
              }
            };
          }
        };
    try (var single = new SingleTracker(directory, false)) {
      publishFilm(single, "first");
      new SingleTrackerRoles(single).startServer().close();
      var config =
          ConfigLoader.loadConfig(
              directory.resolve("server.yaml"), ServerConfig.ROLE, ServerConfig.class);
      Duration retention = Duration.ofSeconds(8);
      InetAddress viewer = InetAddress.getLoopbackAddress();
      try (var _ = ContentServer.start(config, interceptor)) {
        Path file = Files.writeString(directory.resolve("film"), "second");
        new Publisher(single.client, config.contentDirectory(), retention)
            .publishTitles(
                List.of(
                    new PublishRequest(file, "film", OptionalInt.empty(), OptionalDouble.empty())),
                _ -> {});
        await()
            .atMost(TIMEOUT)
            .until(() -> !single.client.locateTitle("film", 1, viewer).servers().isEmpty());
        isDead.set(true); // The trackers get no notice of the stop.
      }

      Thread.sleep(retention.plusSeconds(4));

      assertThat(single.client.listTitleRecords()).hasSize(2).allMatch(TitleRecord::isAvailable);
    }
  }

  private static void publishFilm(SingleTracker single, String content) throws IOException {
    single.runner.runCommand(
        "publish",
        Files.writeString(single.directory.resolve("film"), content),
        "--content-directory=" + single.directory.resolve("content"));
  }
}
