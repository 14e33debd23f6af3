package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.TitleRecord;
import com.sowatch.cli.Main;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.catalogue.CatalogueFile;
import com.sowatch.server.catalogue.DirectClient;
import com.sowatch.server.publishing.PublishRequest;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.testing.ExpectedFailure;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import com.sowatch.tracker.control.ControlBackup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A server and a publisher whose files, secrets or trackers have changed. */
@Timeout(180)
class ServerOperationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;
  private SingleTracker single;
  private PortBlock ports;
  private SingleTrackerRoles roles;
  private ContentServer server;

  @BeforeEach
  void startTrackerAndServer() throws Exception {
    ports = resources.push(PortBlock.reserve());
    single = resources.push(new SingleTracker(directory, false));
    roles = new SingleTrackerRoles(single);
    server = resources.push(roles.startServer("health_address: " + ports.getAddress(0)));
    awaitReadiness("\"ready\"");
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverIsNotReadyWithoutTheActiveAccessKey() {
    Path keyFile = single.getKeyFile();
    runLocal("keys", "add", "--key-file", keyFile);
    runLocal("keys", "activate", "2", "--key-file", keyFile);
    awaitReadiness("lacks the active key 2");

    runLocal("keys", "access", "--key-file", keyFile, "--output", directory.resolve("access.keys"));
    awaitReadiness("\"ready\"");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverIsNotReadyWithAnotherRingsAccessKey() throws IOException {
    String keys = KeyRing.generate().deriveAccessKeys().toText();
    SecretFiles.writeSecret(directory.resolve("access.keys"), keys);

    awaitReadiness("lacks the active key 1");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverIsNotReadyWithAnExpiredCredential() throws Exception {
    KeyRing keyRing = SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse);
    SecretFiles.writeSecret(
        directory.resolve("server.credential"),
        keyRing.issueCredential(Role.SERVER, 1, Instant.now(), null).toText());

    awaitReadiness("the credential has expired");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverRegistersWithTrackersOnOtherDatagramAddresses() throws Exception {
    single.stopTracker();
    foundNewCluster(ports.getAddress(1));
    publishFilm();

    InetAddress viewer = InetAddress.getLoopbackAddress();
    await()
        .atMost(TIMEOUT)
        .until(() -> !single.client.locateTitle("film", viewer).servers().isEmpty());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void libraryWithUnreadableFilesListsThemAllAndPublishesNothing() throws Exception {
    Path library = Files.createDirectory(directory.resolve("library"));
    Files.writeString(library.resolve("a"), "readable");
    for (String name : List.of("b", "c")) {
      Files.setPosixFilePermissions(Files.writeString(library.resolve(name), name), Set.of());
    }
    List<String> command = new ArrayList<>();
    if (Files.isReadable(library.resolve("b"))) {
      // Root reads any file, unless it gives up these capabilities.
      command.addAll(List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
    }
    command.addAll(
        List.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "--class-path=" + System.getProperty("java.class.path"),
            Main.class.getName(),
            "publish",
            "--each=" + library,
            "--content-directory=" + directory.resolve("content"),
            "--trackers=" + single.settings.urls().getFirst(),
            "--credential-file=" + directory.resolve("operator.credential")));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("library/b", "library/c");
    assertThat(process.waitFor()).isOne();
    assertThat(single.client.listTitles()).isEmpty();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void impossibleNameOrIdIsUnknownAndNoOutage() throws Exception {
    URI url = resources.push(roles.startAccountService("")).getUri();
    String credential = new HttpAccountClient(url).fetchCredential(null).credential().toText();
    HttpClient http = resources.push(HttpClient.newHttpClient());

    for (String query : List.of("title=a&id=9999999", "title=" + ".".repeat(6_000))) {
      var request =
          HttpRequest.newBuilder(url.resolve("/v1/descriptor?" + query))
              .header("Authorization", "Bearer " + credential);
      assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @ExpectedFailure("K25")
  void descriptorNamesTheAddressThatAServerTookDuringATrackerOutage() throws Exception {
    publishFilm();
    AccountService service = resources.push(roles.startAccountService(""));
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> fetchDescriptor(service) != null);
    single.stopTracker();
    ContentServer moved = resources.push(roles.startServer());
    server.close();
    Thread.sleep(Duration.ofSeconds(5));

    assertThat(fetchDescriptor(service).servers())
        .extracting(ServerAddress::endpoint)
        .contains(moved.getAddress());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void exchangeUrlsHoldNoAccessPass() throws Exception {
    publishFilm();
    TitleDescriptor descriptor =
        fetchDescriptor(
            resources.push(roles.startAccountService("exchange_urls: ['https://127.0.0.1:1']")));

    assertThat(descriptor.exchangeUrls().toString()).doesNotContain(descriptor.accessPass());
    String loggedPass = descriptor.exchangeUrls().getFirst().getPath().replace("/passes/", "");
    assertThat(fetchPieceStatus(descriptor.servers().getFirst(), loggedPass)).isEqualTo(403);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void accountServicesShareAShardsJoinRate() throws Exception {
    publishFilm();
    List<HttpAccountClient> services = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      services.add(new HttpAccountClient(resources.push(roles.startAccountService("")).getUri()));
    }
    var credential = services.getFirst().fetchCredential(null).credential();
    int shardId =
        services.getFirst().fetchDescriptor("film", credential).trackers().findShard(0, 0);
    await()
        .atMost(TIMEOUT)
        .until(() -> single.client.getJoinRates().ratesByShardId().containsKey(shardId));

    // The first interval includes the bursts, and the time in which the services learn the rate.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          double wholeRate = single.client.getJoinRates().ratesByShardId().get(shardId);
          var admittedCount = new AtomicInteger();
          var delayedCount = new AtomicInteger();
          long endNs = System.nanoTime() + Duration.ofSeconds(2).toNanos();
          try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 8; index++) {
              HttpAccountClient service = services.get(index % 2);
              var _ =
                  executor.submit(() -> {
                    while (System.nanoTime() < endNs) {
                      int delayMs = service.fetchDescriptor("film", credential).joinDelayMs();
                      (delayMs == 0 ? admittedCount : delayedCount).incrementAndGet();
                      Thread.sleep(10);
                    }
                    return null;
                  });
            }
          }
          assertThat(single.client.getJoinRates().ratesByShardId().get(shardId))
              .isBetween(0.95 * wholeRate, 1.05 * wholeRate);
          assertThat(delayedCount.get() / 2.0).isGreaterThan(2 * wholeRate);
          assertThat(admittedCount.get() / 2.0).isBetween(0.8 * wholeRate, 1.5 * wholeRate);
        });
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverIsNotReadyWithARejectedCredential() throws Exception {
    installForeignCredential();

    awaitReadiness("the trackers reject the credential");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverWithARejectedCredentialRefusesAWithdrawnTitle() throws Exception {
    publishFilm();
    TitleDescriptor film = fetchDescriptor(resources.push(roles.startAccountService("")));
    installForeignCredential();
    awaitReadiness("the trackers reject the credential");
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    awaitPieceStatus(film, 410);
    server.close();
    ContentServer restarted = startServer(Map.of());
    var address = new ServerAddress(1, restarted.getAddress(), restarted.getKeyFingerprint());
    assertThat(fetchPieceStatus(address, film.accessPass())).isEqualTo(410);

    single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
    await().atMost(TIMEOUT).until(() -> fetchPieceStatus(address, film.accessPass()) == 200);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverWithARejectedCredentialLearnsOfAnUndo() throws Exception {
    publishFilm();
    TitleDescriptor film = fetchDescriptor(resources.push(roles.startAccountService("")));
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    awaitPieceStatus(film, 410);
    installForeignCredential();
    awaitReadiness("the trackers reject the credential");

    single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
    awaitPieceStatus(film, 200);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverThatReachesOnlyTheShardsRefusesAWithdrawnTitle() throws Exception {
    publishFilm();
    TitleDescriptor film = fetchDescriptor(resources.push(roles.startAccountService("")));
    single.stopTracker();
    resources.push(
        Tracker.start(
            ConfigLoader.loadConfig(
                directory.resolve("tracker.yaml"),
                TrackerConfig.ROLE,
                TrackerConfig.class,
                Map.of("SOWATCH_TRACKER_ADMIN_ADDRESS", ports.getAddress(1).toString()))));
    String trackers = "--trackers=http://" + ports.getAddress(1);
    String credential = "--credential-file=" + single.runner.credentialFile();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> runLocal("policy", "withdraw-title", "film", "--wait=0", trackers, credential));
    awaitPieceStatus(film, 410);

    server.close();
    ContentServer restarted = startServer(Map.of());
    var address = new ServerAddress(1, restarted.getAddress(), restarted.getKeyFingerprint());
    await().atMost(TIMEOUT).until(() -> fetchPieceStatus(address, film.accessPass()) == 410);
    runLocal("policy", "withdraw-title", "film", "--undo", trackers, credential);
    await().atMost(TIMEOUT).until(() -> fetchPieceStatus(address, film.accessPass()) == 200);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void replacedTitleOutlastsASuccessorThatDecayedUnderItsSeal() throws Exception {
    publishFilm();
    server.close();
    Path file = Files.writeString(directory.resolve("film"), "second encode");
    Path content = directory.resolve("content");
    single.runner.runCommand(
        "publish", file, "--replace", "--keep-hours=0", "--content-directory", content);
    Path successor = content.resolve("1.title");
    FileTime seal = Files.getLastModifiedTime(successor);
    byte[] bytes = Files.readAllBytes(successor);
    bytes[bytes.length - 1] ^= 1;
    Files.setLastModifiedTime(Files.write(successor, bytes), seal);
    resources.push(roles.startServer("health_address: " + ports.getAddress(0)));
    awaitReadiness("\"ready\"");
    Thread.sleep(Duration.ofSeconds(10)); // Longer than two checks for expired titles.

    assertThat(single.client.listTitleRecords()).allMatch(TitleRecord::isAvailable);

    single.runner.runCommand("publish", file, "--content-directory", content);
    await().atMost(TIMEOUT).until(() -> Files.notExists(content.resolve("0.title")));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void retentionOfAReplacedTitleCountsFromItsSuccessorsFirstServer() throws Exception {
    publishFilm();
    Path file = Files.writeString(directory.resolve("film"), "second encode");
    Duration retention = Duration.ofSeconds(10);
    var request = new PublishRequest(file, "film", OptionalInt.empty(), OptionalDouble.empty());
    // No server has this directory, as if the publisher had died after the registration.
    new Publisher(single.client, directory.resolve("other"), retention)
        .publishTitles(List.of(request), _ -> {});
    Thread.sleep(retention);

    long startNs = System.nanoTime();
    single.runner.runCommand("publish", file, "--content-directory", directory.resolve("content"));
    await().atMost(TIMEOUT).until(() -> Files.notExists(directory.resolve("content/0.title")));

    assertThat(Duration.ofNanos(System.nanoTime() - startNs))
        .isGreaterThan(retention.minusSeconds(1));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void publishingRevivesATitleWhoseDeletionWasLostWithItsKey() throws Exception {
    publishFilm();
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    single.runner.runCommand("title", "delete", "film");
    await().atMost(TIMEOUT).until(() -> Files.notExists(directory.resolve("content/0.title")));
    server.close();
    single.stopTracker();
    Path keyFile = single.getKeyFile();
    runLocal("keys", "add", "--key-file", keyFile);
    runLocal("keys", "activate", "2", "--key-file", keyFile);
    runLocal("keys", "remove", "1", "--key-file", keyFile);
    runLocal(
        "token",
        "operator",
        "--key-file",
        keyFile,
        "--output",
        directory.resolve("operator.credential"));
    foundNewCluster(ports.getAddress(1), "--from", backup);
    resources.push(roles.startServer("health_address: " + ports.getAddress(0)));
    awaitReadiness("\"ready\"");
    await()
        .atMost(TIMEOUT)
        .until(() -> single.runner.tryCommand("status").output().contains("diverged"));
    single.runner.runCommand("catalogue", "discard");

    publishFilm();

    AccountService service = resources.push(roles.startAccountService(""));
    // The server learns of the publication with its next poll.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThatCode(() -> fetchDescriptor(service)).doesNotThrowAnyException());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void titleThatIsReplacedAfterARestoreIsDeleted() throws Exception {
    publishFilm();
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    single.restoreBackup(backup);

    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("film"), "second encode"),
        "--replace",
        "--keep-hours=0",
        "--content-directory=" + directory.resolve("content"));

    await().atMost(TIMEOUT).until(() -> Files.notExists(directory.resolve("content/0.title")));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void undoneWithdrawalDoesNotGiveTheNameToAReplacedTitle() throws Exception {
    publishFilm();
    AccountService service = resources.push(roles.startAccountService(""));
    TitleDescriptor replaced = fetchDescriptor(service);
    replaceFilm();
    await().atMost(TIMEOUT).until(() -> fetchDescriptor(service).title().id() == 1);
    // Without a server for the successor, the state that follows each undo lasts.
    Files.delete(directory.resolve("content/1.title"));
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
    var account = new HttpAccountClient(service.getUri());
    var credential = account.fetchCredential(null).credential();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> account.renewDescriptor(replaced, credential).title().id() == 0);

    try {
      assertThat(fetchDescriptor(service).title().id()).isOne(); // With its former server.
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("no server");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void titleIsCopiedFromADrainedServer() throws Exception {
    publishFilm();
    single.runner.runCommand("policy", "drain-server", "1", "--force");
    Path credential = directory.resolve("copier.credential");
    runLocal(
        "token", "server", "--id=2", "--key-file", single.getKeyFile(), "--output", credential);
    Map<String, String> overrides =
        Map.of(
            "SOWATCH_SERVER_CREDENTIAL_FILE",
            credential.toString(),
            "SOWATCH_SERVER_CONTENT_DIRECTORY",
            "copies",
            "SOWATCH_SERVER_COPIED_TITLES",
            "['*']",
            "SOWATCH_SERVER_HEALTH_ADDRESS",
            "127.0.0.1:0");
    startServer(overrides);

    await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve("copies/0.title")));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void restoredNameDoesNotReturnToAReplacedTitle() throws Exception {
    publishFilm();
    replaceFilm();
    InetAddress viewer = InetAddress.getLoopbackAddress();
    await()
        .atMost(TIMEOUT)
        .until(() -> !single.client.locateTitle("film", 1, viewer).servers().isEmpty());
    Files.delete(directory.resolve("content/1.title"));
    Path backup = directory.resolve("backup.zip");
    await()
        .atMost(TIMEOUT)
        .until(() -> {
          Files.deleteIfExists(backup);
          single.runner.runCommand("backup", backup);
          try (var archive = FileSystems.newFileSystem(backup)) {
            Path table =
                Files.write(
                    directory.resolve("table.gz"),
                    Files.readAllBytes(archive.getPath(ControlBackup.FILE_NAME)));
            return !new ControlBackup(table).getValues("titles/served/1").isEmpty();
          }
        });
    single.stopTracker();
    foundNewCluster(ports.getAddress(1), "--from", backup);
    await()
        .atMost(TIMEOUT)
        .until(() -> !single.client.locateTitle("film", 0, viewer).servers().isEmpty());

    assertThat(single.client.locateTitle("film", viewer).entry().title().id()).isOne();
  }

  private static void awaitPieceStatus(TitleDescriptor title, int expectedStatus) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() ->
            fetchPieceStatus(title.servers().getFirst(), title.accessPass()) == expectedStatus);
  }

  static int fetchPieceStatus(ServerAddress address, String pass) throws Exception {
    var request = DirectClient.createRequest(address, "/v1/titles/0/pieces/0", pass).build();
    try (var client = new DirectClient(TIMEOUT)) {
      return client
          .sendRequest(address, request, HttpResponse.BodyHandlers.discarding())
          .get()
          .statusCode();
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void publicationOnEmptyTrackersSkipsTheIdsOfAStoppedServer() throws Exception {
    publishFilm();
    Path content = directory.resolve("content");
    await().atMost(TIMEOUT).until(() -> CatalogueFile.findHighestRecord(content).isPresent());
    server.close();
    single.stopTracker();
    foundNewCluster(ports.getAddress(1));

    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("news"), "news"),
        "--content-directory",
        content);

    assertThat(single.client.getTitle("news").title().id()).isPositive();
  }

  private void foundNewCluster(Endpoint datagramAddress, Object... options) throws IOException {
    Path file = directory.resolve("tracker.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("data_directory: data", "data_directory: empty")
            .replaceFirst("datagram_address: .*", "datagram_address: " + datagramAddress));
    single.tracker =
        Tracker.start(ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class));
    single.runner.runCommand(
        Stream.concat(Stream.of("cluster", "init"), Stream.of(options)).toArray());
    single.waitForTrackers();
  }

  private void installForeignCredential() throws IOException {
    Instant expiry = Instant.now().plusSeconds(3_600);
    SecretFiles.writeSecret(
        directory.resolve("server.credential"),
        KeyRing.generate().issueCredential(Role.SERVER, 1, expiry, null).toText());
  }

  private ContentServer startServer(Map<String, String> overrides) throws IOException {
    Path file = directory.resolve("server.yaml");
    return resources.push(
        ContentServer.start(
            ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class, overrides)));
  }

  private void replaceFilm() throws IOException {
    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("film"), "second encode"),
        "--replace",
        "--content-directory=" + directory.resolve("content"));
  }

  private void publishFilm() throws IOException {
    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("film"), "film"),
        "--content-directory=" + directory.resolve("content"));
  }

  private static TitleDescriptor fetchDescriptor(AccountService service) throws IOException {
    var account = new HttpAccountClient(service.getUri());
    return account.fetchDescriptor("film", account.fetchCredential(null).credential());
  }

  private void awaitReadiness(String expectedText) {
    var request = HttpRequest.newBuilder(URI.create("http://" + ports.getAddress(0) + "/readyz"));
    try (HttpClient http = HttpClient.newHttpClient()) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body(),
              body -> body.contains(expectedText));
    }
  }
}
