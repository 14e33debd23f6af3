package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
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
import com.sowatch.server.account.AccountService;
import com.sowatch.server.catalogue.DirectClient;
import com.sowatch.server.publishing.PublishRequest;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.testing.ExpectedFailure;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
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
    startEmptyTracker(ports.getAddress(1));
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
    fetchDescriptor(service);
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
  @ExpectedFailure("K21")
  void exchangeUrlsHoldNoAccessPass() throws Exception {
    publishFilm();
    TitleDescriptor descriptor =
        fetchDescriptor(
            resources.push(roles.startAccountService("exchange_urls: ['https://127.0.0.1:1']")));

    assertThat(descriptor.exchangeUrls().toString()).doesNotContain(descriptor.accessPass());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @ExpectedFailure("K34")
  void accountServicesShareAShardsJoinRate() throws Exception {
    KeyRing keyRing = SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse);
    List<AdminClient> services = new ArrayList<>();
    for (int id = 0; id < 2; id++) {
      Instant expiry = Instant.now().plus(TIMEOUT);
      services.add(
          resources.push(
              single.createClient(
                  keyRing.issueCredential(Role.ACCOUNT, id, expiry, null).toText())));
    }
    double wholeRate =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> services.getFirst().getJoinRates().ratesByShardId().get(0), Objects::nonNull);
    services.getLast().getJoinRates();

    double rateSum = 0;
    for (AdminClient service : services) {
      rateSum += service.getJoinRates().ratesByShardId().get(0);
    }
    assertThat(rateSum).isLessThan(1.5 * wholeRate);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverIsNotReadyWithARejectedCredential() throws Exception {
    installForeignCredential();

    awaitReadiness("the trackers reject the credential");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @ExpectedFailure("delivery-2")
  void serverWithARejectedCredentialRefusesAWithdrawnTitle() throws Exception {
    publishFilm();
    TitleDescriptor film = fetchDescriptor(resources.push(roles.startAccountService("")));
    installForeignCredential();
    awaitReadiness("the trackers reject the credential");
    single.runner.runCommand("policy", "withdraw-title", "film");
    Thread.sleep(Duration.ofSeconds(6)); // Longer than the interval between polls.

    ServerAddress address = film.servers().getFirst();
    var request =
        DirectClient.createRequest(address, "/v1/titles/0/pieces/0", film.accessPass()).build();
    var response =
        resources
            .push(new DirectClient(TIMEOUT))
            .sendRequest(address, request, HttpResponse.BodyHandlers.discarding());
    assertThat(response.get().statusCode()).isEqualTo(410);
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
    startEmptyTracker(ports.getAddress(1));
    single.runner.runCommand("restore", backup, "--yes");
    resources.push(roles.startServer("health_address: " + ports.getAddress(0)));
    awaitReadiness("\"ready\"");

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
    single.runner.runCommand("restore", backup, "--yes");

    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("film"), "second encode"),
        "--replace",
        "--keep-hours=0",
        "--content-directory=" + directory.resolve("content"));

    await().atMost(TIMEOUT).until(() -> Files.notExists(directory.resolve("content/0.title")));
  }

  private void startEmptyTracker(Endpoint datagramAddress) throws IOException {
    Path file = directory.resolve("tracker.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("data_directory: data", "data_directory: empty")
            .replaceFirst("datagram_address: .*", "datagram_address: " + datagramAddress));
    single.tracker =
        Tracker.start(ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class));
    single.waitUntilReady();
  }

  private void installForeignCredential() throws IOException {
    Instant expiry = Instant.now().plusSeconds(3_600);
    SecretFiles.writeSecret(
        directory.resolve("server.credential"),
        KeyRing.generate().issueCredential(Role.SERVER, 1, expiry, null).toText());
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
