package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.client.Viewer;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccountKeys;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.tls.PinnedTls;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A tracker, servers and an account service in this process, operated through the commands. */
@Timeout(180)
class TitleLifecycleTest {

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;
  private SingleTracker single;
  private HttpAccountClient account;
  private Credential credential;

  @BeforeEach
  void startTrackerAndAccountService() throws Exception {
    single = resources.push(new SingleTracker(directory, false));
    Path keyFile = single.getKeyFile();
    runLocal("keys", "access", "--key-file", keyFile, "--output", directory.resolve("access.keys"));
    runLocal(
        "keys", "account", "--key-file", keyFile, "--output", directory.resolve("account.keys"));
    Path file = writeConfig("account", "account_keys_file: account.keys");
    var config = ConfigLoader.loadConfig(file, AccountConfig.ROLE, AccountConfig.class);
    AccountService service = AccountService.start(config);
    resources.push(service);
    account = new HttpAccountClient(service.getUri());
    credential = account.fetchCredential(null).credential();
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverRefusesAWithdrawnTitleToAnUnexpiredPassEvenAfterARestartWithoutTrackers()
      throws Exception {
    ContentServer server = startServer(1, "[]");
    publishTitle("film", 1);
    publishTitle("other", 2);
    TitleDescriptor film = account.fetchDescriptor("film", credential);
    TitleDescriptor other = account.fetchDescriptor("other", credential);

    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    awaitCondition().until(() -> requestStatus(server, film, "pieces/0") == 410);
    assertThat(requestStatus(server, film, "manifest")).isEqualTo(410);
    assertThat(single.runner.runCommand("title", "list", "--withdrawn"))
        .contains("film")
        .doesNotContain("other");

    single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
    assertThat(readTitle(startViewer().openTitle("film"))).isEqualTo(createContent(1));

    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    awaitCondition().until(() -> requestStatus(server, film, "pieces/0") == 410);

    server.close();
    single.stopTracker();
    ContentServer restarted = startServer(1, "[]");
    assertThat(requestStatus(restarted, film, "pieces/0")).isEqualTo(410);
    assertThat(requestStatus(restarted, other, "pieces/0")).isEqualTo(200);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void accountServiceKnowsAWithdrawalThroughATrackerOutage() throws Exception {
    startServer(1, "[]");
    publishTitle("film", 1);
    publishTitle("other", 2);
    TitleDescriptor film = account.fetchDescriptor("film", credential);
    account.fetchDescriptor("other", credential);

    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    // The service polls every 5 s. A request would itself empty its cache of locations.
    Thread.sleep(Duration.ofSeconds(8));
    single.stopTracker();

    assertThatThrownBy(() -> account.fetchDescriptor("film", credential))
        .isInstanceOf(TitleWithdrawnException.class);
    assertThatThrownBy(() -> account.renewDescriptor(film, credential))
        .isInstanceOf(TitleWithdrawnException.class);
    assertThat(account.fetchDescriptor("other", credential).servers()).hasSize(1);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void restoreNeitherOffersAWithdrawnTitleNorReusesAnId() throws Exception {
    ContentServer server = startServer(1, "[]");
    publishTitle("film", 1);
    TitleDescriptor film = account.fetchDescriptor("film", credential);
    single.stopTracker();
    byte[] backup = Files.readAllBytes(directory.resolve("data/control-table.gz"));
    single.startTracker();
    single.waitUntilReady();
    publishTitle("later", 2);
    int laterId = single.client.getTitle("later").title().id();
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    awaitCondition().until(() -> requestStatus(server, film, "manifest") == 410);

    single.stopTracker();
    Files.move(directory.resolve("data"), directory.resolve("lost"));
    Files.write(
        Files.createDirectory(directory.resolve("data")).resolve("control-table.gz"), backup);
    single.startTracker();
    awaitCondition()
        .untilAsserted(() -> single.runner.runCommand("node", "recover", "--accept-data-loss"));
    single.awaitDivergence("film", "later");
    assertThat(requestStatus(server, film, "manifest")).isEqualTo(410);
    single.runner.runCommand("catalogue", "import");
    publishTitle("new", 3);

    assertThat(single.client.getTitle("new").title().id()).isGreaterThan(60_000);
    assertThat(single.runner.runCommand("title", "list", "--withdrawn")).contains("film");
    assertThatThrownBy(() -> account.fetchDescriptor("film", credential))
        .isInstanceOf(TitleWithdrawnException.class);
    assertThat(single.client.getTitle("later").title().id()).isEqualTo(laterId);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void accountKeysActAsNeitherAServerNorAnOperator() throws Exception {
    Path file = directory.resolve("account.keys");
    AccountKeys keys = SecretFiles.readSecret(file, AccountKeys::parse);
    Instant expiry = Instant.now().plusSeconds(600);
    Credential own = keys.issueCredential(Role.ACCOUNT, 0, expiry, null);

    try (AdminClient client = single.createClient(own.toText())) {
      assertThat(client.listTitles()).isEmpty();
      for (String path : List.of("/v1/policy", "/alto/network-map")) {
        assertThatThrownBy(() -> client.getJson(path, Object.class))
            .hasMessageContaining("role ACCOUNT");
      }
    }
    for (Role role : List.of(Role.SERVER, Role.OPERATOR)) {
      assertThatThrownBy(() -> keys.issueCredential(role, 1, expiry, null))
          .hasMessageContaining("do not cover");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void viewerKeepsItsIdWithACredentialUnderTheClusterSecret() throws Exception {
    KeyRing ring = SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse);
    var token = new Token(1, Role.VIEWER, 77, Instant.now().getEpochSecond() - 60, null, false);
    var stored = new Credential(token, ring.createDeriver().deriveKey(token));
    var forged = new Credential(token, new SessionKey(1, 2, 3, 4));

    assertThat(account.fetchCredential(stored).credential().token().peerId()).isEqualTo(77);
    assertThat(account.fetchCredential(forged).credential().token().peerId()).isNotEqualTo(77);
    single.stopTracker();
    assertThatThrownBy(() -> account.fetchCredential(stored)).hasMessageContaining("cannot verify");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverCopiesTheSelectedTitlesAndDeletesTheDeletedOnes() throws Exception {
    ContentServer origin = startServer(1, "[]");
    startServer(2, "['film*']");
    publishTitle("series", 1);
    publishTitle("film 1", 2);
    publishTitle("film 2", 3);
    awaitCondition()
        .until(() -> account.fetchDescriptor("film 1", credential).servers().size() == 2);
    awaitCondition()
        .until(() -> account.fetchDescriptor("film 2", credential).servers().size() == 2);
    assertThat(directory.resolve("content-2/0.title")).doesNotExist();
    TitleDescriptor deleted = account.fetchDescriptor("film 2", credential);

    assertThat(single.runner.runCommand("title", "delete", "film 2")).contains("deleted");
    // Before the account service has polled the catalogue, as well as after.
    assertThatThrownBy(() -> account.renewDescriptor(deleted, credential))
        .isInstanceOf(TitleWithdrawnException.class);
    awaitCondition()
        .until(() ->
            Files.notExists(directory.resolve("content-1/2.title"))
                && Files.notExists(directory.resolve("content-2/2.title")));
    assertThatThrownBy(() -> account.renewDescriptor(deleted, credential))
        .isInstanceOf(TitleWithdrawnException.class);
    assertThat(single.runner.runCommand("title", "list")).doesNotContain("film 2");
    assertThat(single.runner.tryCommand("title", "delete", "typo").errors())
        .contains("not in the catalogue");
    publishTitle("film 2", 4);
    assertThat(single.client.getTitle("film 2").title().id()).isEqualTo(3);

    origin.close();
    assertThat(readTitle(startViewer().openTitle("film 1"))).isEqualTo(createContent(2));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void viewerFinishesAReplacedTitleWhileNewViewersGetTheNewOne() throws Exception {
    startServer(1, "[]");
    publishTitle("film", 1);
    TitleDescriptor first = account.fetchDescriptor("film", credential);
    OpenTitle playing = startViewer().openTitle("film");

    publishTitle("film", 2, "--replace");
    publishTitle("film", 2, "--replace");
    awaitCondition().until(() -> account.fetchDescriptor("film", credential).title().id() == 1);
    assertThat(readTitle(startViewer().openTitle("film"))).isEqualTo(createContent(2));
    assertThat(account.renewDescriptor(first, credential).title()).isEqualTo(first.title());
    assertThat(readTitle(playing)).isEqualTo(createContent(1));

    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    publishTitle("film", 3, "--replace", "--keep-hours=0");
    awaitCondition().until(() -> Files.notExists(directory.resolve("content-1/1.title")));
    assertThat(single.client.listTitleRecords())
        .extracting(TitleRecord::state)
        .containsExactly(
            TitleRecord.State.WITHDRAWN, TitleRecord.State.DELETED, TitleRecord.State.WITHDRAWN);
    awaitCondition().until(() -> !playing.isOpen());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void manyTitlesPublishInOneRunThatResumes() throws Exception {
    Path videos = Files.createDirectory(directory.resolve("videos"));
    for (int i = 0; i < 600; i++) {
      Files.writeString(videos.resolve("%03d".formatted(i)), "video " + i);
    }
    Files.createFile(videos.resolve(".DS_Store"));
    Files.writeString(videos.resolve("Thumbs.db"), "thumbnails");
    Files.createDirectory(videos.resolve("lost+found"));
    Path content = directory.resolve("content-1");
    Object[] command = {"publish", "--each", videos, "--content-directory", content};

    Path empty = Files.createFile(videos.resolve("empty"));
    assertThat(single.runner.tryCommand(command).errors()).contains(empty + " is not");
    assertThat(single.client.listTitles()).isEmpty();
    Path link = Files.createSymbolicLink(videos.resolve("link"), Path.of("missing"));
    Path control = Files.writeString(videos.resolve("tab\tname"), "video");
    assertThat(single.runner.tryCommand(command).errors())
        .contains("3 of 603 titles", empty + " is not", link + ": no such file", "printable");
    assertThat(single.client.listTitles()).isEmpty();
    for (Path path : List.of(empty, link, control)) {
      Files.delete(path);
    }
    assertThat(single.runner.runCommand(command)).contains("600 titles", "; 0 of them");

    // As after a kill: a registered title has no file, and the run's files are left.
    Files.delete(content.resolve("7.title"));
    String runId = UUID.randomUUID().toString();
    Files.writeString(content.resolve(runId + ".staging-lock"), "1");
    Files.createFile(content.resolve(runId + "1.staging"));
    Files.writeString(videos.resolve("600"), "video 600");
    assertThat(single.runner.runCommand(command)).contains("601 titles", "; 599 of them");
    assertThat(content.toFile().list((_, name) -> !name.startsWith("."))).hasSize(601);
    assertThat(single.client.listTitles())
        .allMatch(entry -> entry.title().id() == Integer.parseInt(entry.name()));

    Files.writeString(videos.resolve("005"), "other 5");
    assertThat(single.runner.tryCommand(command).errors())
        .contains("'005' is already published with other content");
    startServer(1, "[]");
    assertThat(readTitle(startViewer().openTitle("007"))).asString().isEqualTo("video 7");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void replacedTitleExpiresOnlyOnceAServerHasItsSuccessor() throws Exception {
    startServer(1, "[]");
    publishTitle("film", 1);
    publishTitle("control", 1);
    // No server has this directory, as if the publisher had died after the registration.
    Path file = Files.write(directory.resolve("film"), createContent(2));
    single.runner.runCommand(
        "publish",
        file,
        "--replace",
        "--keep-hours=0",
        "--content-directory",
        directory.resolve("content-2"));
    publishTitle("control", 2, "--replace", "--keep-hours=0");
    awaitCondition().until(() -> Files.notExists(directory.resolve("content-1/1.title")));

    assertThat(directory.resolve("content-1/0.title")).exists();
    assertThat(account.fetchDescriptor("film", credential).title().id()).isZero();

    startServer(2, "[]");
    awaitCondition().until(() -> Files.notExists(directory.resolve("content-1/0.title")));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void nameNeverReturnsToAReplacedTitle() throws Exception {
    startServer(1, "[]");
    publishTitle("film", 1);
    publishTitle("film", 2, "--replace");
    InetAddress viewer = InetAddress.getLoopbackAddress();
    awaitCondition().until(() -> !single.client.locateTitle("film", 1, viewer).servers().isEmpty());

    Files.delete(directory.resolve("content-1/1.title"));
    awaitCondition().until(() -> single.client.locateTitle("film", 1, viewer).servers().isEmpty());

    assertThat(single.client.locateTitle("film", viewer).entry().title().id()).isOne();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void foreignFileIsNeitherReportedNorServedAndACopyReplacesIt() throws Exception {
    startServer(1, "[]");
    publishTitle("film", 1);
    publishTitle("other", 2);
    Path content = Files.createDirectory(directory.resolve("content-2"));
    for (String name : List.of("0.title", "1.title")) {
      Files.copy(
          directory.resolve("content-1/1.title"),
          content.resolve(name),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    ContentServer server = startServer(2, "[]");
    awaitCondition()
        .until(() -> account.fetchDescriptor("other", credential).servers().size() == 2);

    TitleDescriptor film = account.fetchDescriptor("film", credential);
    assertThat(film.servers()).hasSize(1);
    assertThat(requestStatus(server, film, "pieces/0")).isEqualTo(404);

    server.close();
    startServer(2, "['*']");
    awaitCondition().until(() -> account.fetchDescriptor("film", credential).servers().size() == 2);
    assertThat(content).isDirectoryContaining("glob:**/0.title.*.quarantined");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void libraryRunNoticesAChangedKeyBeforeItPublishesAnything() throws Exception {
    Path library = directory.resolve("library");
    Path film = Files.createDirectories(library.resolve("film"));
    Files.writeString(library.resolve("trailer"), "trailer");
    Files.writeString(film.resolve("0.ts"), "segment");
    Files.writeString(film.resolve("key"), "0".repeat(16));
    Files.writeString(
        film.resolve("index.m3u8"),
        """
        #EXTM3U
        #EXT-X-TARGETDURATION:2
        #EXT-X-KEY:METHOD=AES-128,URI="key"
        #EXTINF:2,
        0.ts
        #EXT-X-ENDLIST
        """);
    String content = "--content-directory=" + directory.resolve("content-1");
    single.runner.runCommand("publish", "--each", library, content);
    Files.writeString(film.resolve("key"), "1".repeat(16));
    for (int i = 0; i < SignedTitleRecord.MAX_BATCH_SIZE; i++) {
      Files.writeString(library.resolve("clip " + i), "clip");
    }

    assertThat(single.runner.tryCommand("publish", "--each", library, content).errors())
        .contains("'film' is already published with other content");
    assertThat(single.client.listTitles()).hasSize(2);
    single.runner.runCommand("publish", film, library.resolve("trailer"), content, "--replace");
    assertThat(single.client.getTitle("film").title().id()).isEqualTo(2);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void serverKeepsItsTlsKeyAcrossARenewalAndAKeyRotation() throws Exception {
    ContentServer server = startServer(1, "[]");
    server.close();
    runLocal("keys", "add", "--key-file", single.getKeyFile());
    runLocal("keys", "activate", "2", "--key-file", single.getKeyFile());

    assertThat(startServer(1, "[]").getKeyFingerprint()).isEqualTo(server.getKeyFingerprint());
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void publishingSaysThatATitleStaysWithdrawn() throws Exception {
    publishTitle("video", 1);
    single.runner.runCommand("policy", "withdraw-title", "video", "--wait=0");

    assertThat(
            single
                .runner
                .tryCommand(
                    "publish",
                    directory.resolve("video"),
                    "--content-directory",
                    directory.resolve("content-1"))
                .errors())
        .contains("'video' stays withdrawn");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void accountServiceRestartsWithoutTrackersAndLearnsOfAWithdrawalFromServers() throws Exception {
    ContentServer server = startServer(1, "[]");
    publishTitle("film", 1);
    publishTitle("other", 2);
    AccountConfig config = createRestartableConfig();
    TitleDescriptor film;
    try (AccountService service = AccountService.start(config)) {
      account = new HttpAccountClient(service.getUri());
      film = account.fetchDescriptor("film", credential);
      account.fetchDescriptor("other", credential);
    }
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    awaitCondition().until(() -> requestStatus(server, film, "pieces/0") == 410);
    single.stopTracker();

    account = new HttpAccountClient(resources.push(AccountService.start(config)).getUri());

    assertThat(readTitle(startViewer().openTitle("other"))).isEqualTo(createContent(2));
    awaitCondition()
        .untilAsserted(() ->
            assertThatThrownBy(() -> account.fetchDescriptor("film", credential))
                .hasMessageContaining("withdrawn"));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void accountServiceRefusesTheKeyRing() throws IOException {
    Path file = writeConfig("account", "key_ring_file: " + single.getKeyFile());

    assertThatThrownBy(() -> ConfigLoader.loadConfig(file, AccountConfig.ROLE, AccountConfig.class))
        .hasMessageContaining("sowatch keys account");
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @ExpectedFailure("K22")
  void accountServiceThatReachesNobodyWhoKnowsRefusesAWithdrawnTitle() throws Exception {
    ContentServer server = startServer(1, "[]");
    publishTitle("film", 1);
    AccountConfig config = createRestartableConfig();
    try (AccountService service = AccountService.start(config)) {
      new HttpAccountClient(service.getUri()).fetchDescriptor("film", credential);
    }
    server.close();
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    single.stopTracker();

    account = new HttpAccountClient(resources.push(AccountService.start(config)).getUri());

    assertThatThrownBy(() -> account.fetchDescriptor("film", credential))
        .isInstanceOf(IOException.class);
  }

  /** Only a service with a fixed port stores its state. */
  private AccountConfig createRestartableConfig() throws IOException {
    Path file = writeConfig("account", "account_keys_file: account.keys");
    Endpoint address = resources.push(PortBlock.reserve()).getAddress(0);
    Files.writeString(file, Files.readString(file).replace("127.0.0.1:0", address.toString()));
    return ConfigLoader.loadConfig(file, AccountConfig.ROLE, AccountConfig.class);
  }

  private static ConditionFactory awaitCondition() {
    return Awaitility.await().atMost(Duration.ofSeconds(60));
  }

  private static byte[] createContent(int seed) {
    byte[] content = new byte[250_000];
    new Random(seed).nextBytes(content);
    return content;
  }

  private void publishTitle(String name, int seed, String... options) throws IOException {
    Path file = Files.write(directory.resolve("video"), createContent(seed));
    List<Object> arguments =
        new ArrayList<>(List.of("publish", file, "--name", name, "--piece-bytes=100000"));
    arguments.add("--content-directory=" + directory.resolve("content-1"));
    arguments.addAll(List.of(options));
    single.runner.runCommand(arguments.toArray());
  }

  private ContentServer startServer(int serverId, String copiedTitles) throws IOException {
    Path credentialFile = directory.resolve(serverId + ".credential");
    runLocal(
        "token",
        "server",
        "--id",
        serverId,
        "--key-file",
        single.getKeyFile(),
        "--output",
        credentialFile);
    Path file =
        writeConfig(
            "server",
            """
            health_address: 127.0.0.1:0
            content_directory: content-%1$d
            credential_file: %1$d.credential
            access_keys_file: access.keys
            drain_seconds: 0
            copied_titles: %2$s
            """
                .formatted(serverId, copiedTitles));
    return resources.push(
        ContentServer.start(ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class)));
  }

  private Path writeConfig(String role, String text) throws IOException {
    String common =
        "listen_address: 127.0.0.1:0\ntrackers: {urls: ['%s']}\n"
            .formatted(single.settings.urls().getFirst());
    return Files.writeString(directory.resolve(role + ".yaml"), common + text);
  }

  private Viewer startViewer() throws IOException {
    return resources.push(
        Viewer.createBuilder(account, Files.createTempDirectory(directory, "viewer")).start());
  }

  private static byte[] readTitle(OpenTitle title) throws IOException {
    return Channels.newInputStream(title.openChannel()).readAllBytes();
  }

  private static int requestStatus(
      ContentServer server, TitleDescriptor descriptor, String resource) throws Exception {
    URI url =
        URI.create(
            "https://%s/v1/titles/%d/%s"
                .formatted(server.getAddress(), descriptor.title().id(), resource));
    var request =
        HttpRequest.newBuilder(url)
            .header("Authorization", "Sowatch-Pass " + descriptor.accessPass());
    SSLContext context = PinnedTls.createJdkContext(server.getKeyFingerprint());
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
