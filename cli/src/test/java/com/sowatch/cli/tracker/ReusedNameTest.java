package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.client.Viewer;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.catalogue.CatalogueFile;
import com.sowatch.server.publishing.PublishRequest;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.TrackerTransport;
import com.sowatch.source.runtime.SourceInterceptor;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  @Test
  void titleThatADrillHasDeletedCanBeRegisteredAgainFromItsFile(
      @TempDir Path directory, @TempDir Path drillDirectory) throws Exception {
    try (var single = new SingleTracker(directory, false);
        var drill = new SingleTracker(drillDirectory, false);
        var _ = new SingleTrackerRoles(single).startServer()) {
      publishFilm(single, "first");
      publishFilm(drill, "first");
      drill.runner.runCommand("title", "delete", "film");
      Files.copy(single.getKeyFile(), drill.getKeyFile(), StandardCopyOption.REPLACE_EXISTING);
      var registration = TitleRegistration.fromEntry(single.client.getTitle("film"));
      try (var client = drill.createClient(Files.readString(single.runner.credentialFile()))) {
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(() ->
                single.client.returnRecords(client.fetchCatalogueChanges(0).records()).isEmpty());
      }
      Path content = directory.resolve("content");
      await().atMost(TIMEOUT).until(() -> Files.notExists(content.resolve("0.title")));

      int titleId = single.client.registerTitle(registration).title().id();
      try (var paths = Files.newDirectoryStream(content, "0.title.*.deleted")) {
        Files.move(paths.iterator().next(), content.resolve(titleId + ".title"));
      }

      InetAddress viewer = InetAddress.getLoopbackAddress();
      await()
          .atMost(TIMEOUT)
          .until(() -> !single.client.locateTitle("film", viewer).servers().isEmpty());
    }
  }

  @Test
  void titleWhoseIdEmptyTrackersHaveReusedReturnsWithItsServer(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      publishFilm(single, "first");
      try (var _ = new SingleTrackerRoles(single).startServer()) {
        waitUntilServerHasStoredRecord(directory);
      }
      CatalogueEntry episode = reuseFirstId(single);

      try (var _ = new SingleTrackerRoles(single).startServer()) {
        waitUntilFilmIsServed(single);

        assertThat(single.client.getTitle("episode")).isEqualTo(episode);
        assertThat(single.client.locateTitle("episode", InetAddress.getLoopbackAddress()).servers())
            .isEmpty();
      }
    }
  }

  @Test
  void withdrawalCoversTheOriginalIdOfARenumberedTitle(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false);
        var resources = Closer.create()) {
      publishFilm(single, "first");
      var roles = new SingleTrackerRoles(single);
      PortBlock accountPort = PortBlock.reserve();
      resources.register(accountPort::close);
      Map<String, String> overrides =
          Map.of("SOWATCH_ACCOUNT_LISTEN_ADDRESS", accountPort.getAddress(0).toString());
      OpenTitle title;
      try (var _ = roles.startServer();
          var service = roles.startAccountService("", overrides)) {
        var account = new HttpAccountClient(service.getUri());
        Viewer viewer = Viewer.createBuilder(account, directory.resolve("viewer")).start();
        resources.register(viewer::close);
        title = viewer.openTitle("film");
        assertThat(readFirstByte(title)).isEqualTo('f');
        waitUntilServerHasStoredRecord(directory);
      }
      reuseFirstId(single);

      try (var _ = roles.startServer();
          var _ = roles.startAccountService("", overrides)) {
        waitUntilFilmIsServed(single);
        assertThat(readFirstByte(title)).isEqualTo('f');
        single.runner.runCommand("policy", "withdraw-title", "film");

        await()
            .atMost(TIMEOUT)
            .untilAsserted(() ->
                assertThatThrownBy(() -> readFirstByte(title))
                    .isInstanceOf(TitleWithdrawnException.class));
      }
    }
  }

  private static int readFirstByte(OpenTitle title) throws IOException {
    try (var stream = Channels.newInputStream(title.openChannel())) {
      return stream.read();
    }
  }

  private static void waitUntilServerHasStoredRecord(Path directory) {
    await()
        .atMost(TIMEOUT)
        .until(() -> CatalogueFile.findHighestRecord(directory.resolve("content")).isPresent());
  }

  /** Restarts the tracker with an empty directory, and registers "episode" as title 0. */
  private static CatalogueEntry reuseFirstId(SingleTracker single) throws IOException {
    single.stopTracker();
    Files.move(single.directory.resolve("data"), single.directory.resolve("lost"));
    single.startTracker();
    single.foundCluster();
    single.waitUntilReady();
    var episode = single.client.registerTitle(ControlFailureTest.createRegistration("episode"));
    assertThat(episode.title().id()).isZero();
    return episode;
  }

  private static void waitUntilFilmIsServed(SingleTracker single) {
    InetAddress viewer = InetAddress.getLoopbackAddress();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> !single.client.locateTitle("film", viewer).servers().isEmpty());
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
