package com.sowatch.cli.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.cli.CommandRunner;
import com.sowatch.cli.Main;
import com.sowatch.client.AccountClient;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.client.Viewer;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.http.TlsFiles;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Publishing and watching on a tracker, two servers and an account service in real processes. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeliveryTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static LocalDelivery delivery;
  private static AccountClient account;
  private static byte[] content;

  @TempDir private Path stateDirectory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1));
    delivery =
        LocalDelivery.start(cluster, Collections.nCopies(2, InetAddress.getLoopbackAddress()), 20);
    account = new HttpAccountClient(delivery.getAccountUri());
    content = new byte[20_000_123];
    new Random(1).nextBytes(content);
    assertThat(
            publishFile(
                Files.write(directory.resolve("random"), content),
                "--piece-bytes=1000000",
                "--bitrate=2"))
        .contains("21 pieces");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void watchCountsThePieceThatAPlayerAwaitsAtTheEndAsLate() throws Exception {
    publishFile(Files.writeString(directory.resolve("stalled"), "content"));
    ChildProcess watch = startWatch("stalled-watch", "stalled");
    URI url = URI.create(awaitWatchUrl(watch, "stalled-watch").group(1));
    int titleId =
        account.fetchDescriptor("stalled", account.fetchCredential(null).credential()).title().id();
    Files.delete(delivery.getContentDirectory().resolve(titleId + ".title"));
    var _ =
        HTTP.sendAsync(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding());
    Thread.sleep(2 * Timing.PIECE_DEADLINE_MS);

    watch.stop();

    assertThat(directory.resolve("stalled-watch.log")).content().contains("0 pieces (1 late");
  }

  @Test
  void ffmpegDecodesTheWatchUrlAlsoAfterASeek() throws Exception {
    String name = "a film/../<1> & ü.mp4";
    Path video = directory.resolve("video.mp4");
    // The index is at the end of the file, so a player seeks before it decodes anything.
    runFfmpeg(
        "-f",
        "lavfi",
        "-i",
        "testsrc2=size=320x240:duration=16,noise=alls=30:allf=t",
        "-c:v",
        "mpeg4",
        "-b:v",
        "5M",
        video.toString());
    assertThat(Files.size(video)).isGreaterThan(3L * Title.DEFAULT_PIECE_BYTES);
    assertThat(publishFile(video, "--duration=16", "--name", name)).startsWith("Published");
    ChildProcess watch = startWatch("watch", name);
    Matcher url = awaitWatchUrl(watch, "watch");

    for (String startSeconds : List.of("11", "0")) {
      String expectedFrames =
          runFfmpeg("-ss", startSeconds, "-i", video.toString(), "-f", "framemd5", "-");
      assertThat(expectedFrames.lines()).hasSizeGreaterThan(100);
      assertThat(runFfmpeg("-ss", startSeconds, "-i", url.group(1), "-f", "framemd5", "-"))
          .isEqualTo(expectedFrames);
    }
    assertThat(sendRequest("GET", URI.create(url.group(1))).body())
        .isEqualTo(Files.readAllBytes(video));
    var head = sendRequest("HEAD", URI.create(url.group(1))).headers();
    assertThat(head.firstValue("Content-Type")).hasValue("video/mp4");
    assertThat(head.firstValueAsLong("Content-Length")).hasValue(Files.size(video));
    assertThat(
            sendRequest("GET", URI.create(url.group(1)), "Range", "bytes=999999999-").statusCode())
        .isEqualTo(416);
    watch.stop();
    assertThat(directory.resolve("watch.log")).content().contains("0 rejected");
    assertThat(url.group(1)).endsWith(".mp4");
    // The name reaches no file path and no log.
    try (Stream<Path> files = Stream.concat(Files.walk(directory), Files.walk(stateDirectory))) {
      assertThat(files.toList())
          .noneMatch(file -> file.toString().contains("film") || file.toString().contains("<1>"))
          .filteredOn(file -> file.toString().endsWith(".log"))
          .hasSizeGreaterThanOrEqualTo(5)
          .allSatisfy(file -> assertThat(file).content().doesNotContain("<1>", "sowatch1."));
    }
  }

  @Test
  void publishingIsIdempotentAndRefusesOtherContent() throws IOException {
    Path file = Files.writeString(stateDirectory.resolve("small"), "first");
    String expected = publishFile(file);
    assertThat(expected).startsWith("Published 'small'");
    assertThat(publishFile(file)).isEqualTo(expected);

    for (String other : List.of("other", "of another length")) {
      assertThat(publishFile(Files.writeString(file, other)))
          .contains("already published with other content");
    }
    Files.writeString(file, "first");
    assertThat(publishFile(file, "--bitrate=5")).isEqualTo(expected);
    assertThat(publishFile(file, "--bitrate=9"))
        .contains("published with a bitrate of 5.00 Mbit/s");
    assertThat(publishFile(file, "--piece-bytes=2"))
        .contains("published with pieces of 2000000 bytes");
    assertThat(publishFile(file, "--bitrate=0")).contains("--bitrate gives 0.0 Mbit/s");
    for (String name : List.of("", "forged\nlog line", "undecodable \uFFFD")) {
      assertThat(publishFile(file, "--name=" + name)).contains("name must have");
    }
    assertThat(publishFile(Files.writeString(file, ""))).contains("at least one byte");
    assertThat(publishFile(stateDirectory.resolve("missing"))).contains("no such file");
    assertThat(delivery.getContentDirectory().toFile().list((_, name) -> !name.endsWith(".tree")))
        .allMatch(name -> name.matches("\\d+\\.title|\\.catalogue-.*|\\.tls-backup-\\d+"));
  }

  @Test
  void concurrentSeeksThroughASmallCacheReturnTheRightBytes() throws Exception {
    try (Viewer viewer =
            Viewer.createBuilder(account, stateDirectory).setCacheBytes(4_000_000).start();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      OpenTitle title = viewer.openTitle("random");
      List<Future<?>> readers = new ArrayList<>();
      for (int seed = 0; seed < 4; seed++) {
        Random random = new Random(seed);
        readers.add(executor.submit(() -> readRandomRanges(title, random)));
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
    assertThat(stateDirectory.resolve("cache/0").toFile().list((_, name) -> name.matches("[0-9]+")))
        .hasSizeBetween(1, 4);
  }

  @Test
  void pausedReaderStopsFetchingAndKeepsItsPeerId() throws Exception {
    long peerId;
    try (Viewer viewer =
        Viewer.createBuilder(account, stateDirectory).setCacheBytes(6_000_000).start()) {
      peerId = viewer.getPeerId();
      viewer.openTitle("random").openChannel().read(ByteBuffer.allocate(1));
      // Read-ahead is half the cache, so it ends at piece 3. By the clock, piece 4 follows in 4 s.
      await().atMost(Duration.ofMinutes(2)).until(() -> viewer.getStatistics().pieceCount() >= 4);
      Thread.sleep(5_000);
      assertThat(viewer.getStatistics().pieceCount()).isEqualTo(4);
    }
    try (Viewer viewer = Viewer.createBuilder(account, stateDirectory).start()) {
      assertThat(viewer.getPeerId()).isEqualTo(peerId);
    }
  }

  @Test
  void pythonClientFetchesAndVerifiesAPiece() throws Exception {
    // Debian's interpreter, which is the one that sees python3-cryptography. CI installs it.
    assumeTrue(
        Files.isDirectory(Path.of("/usr/lib/python3/dist-packages/cryptography")),
        "python3-cryptography is not installed");
    Path output = stateDirectory.resolve("piece");

    assertThat(
            runProgram(
                List.of(
                    "/usr/bin/python3",
                    "../examples/python/fetch_piece.py",
                    delivery.getAccountUri().toString(),
                    "random",
                    "3",
                    output.toString())))
        .startsWith("Verified piece 3");
    assertThat(output).hasBinaryContent(Arrays.copyOfRange(content, 3_000_000, 4_000_000));
  }

  @Test
  void withdrawnTitleStopsPlayingAndCannotBeOpened() throws Exception {
    publishFile(directory.resolve("random"), "--name=withdrawn", "--piece-bytes=100000");

    try (Viewer viewer = Viewer.createBuilder(account, stateDirectory).start()) {
      OpenTitle title = viewer.openTitle("withdrawn");
      SeekableByteChannel channel = title.openChannel();
      channel.read(ByteBuffer.allocate(1));
      title.playByClock(0);
      CommandRunner.forCluster(cluster)
          .runCommand("policy", "withdraw-title", "withdrawn", "--wait=0");
      await().atMost(Duration.ofMinutes(2)).until(() -> !title.isOpen());

      assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(1)))
          .isInstanceOf(TitleWithdrawnException.class)
          .hasMessage("title \"withdrawn\" is withdrawn");
      assertThatThrownBy(() -> viewer.openTitle("withdrawn"))
          .isInstanceOf(TitleWithdrawnException.class);
    }
  }

  @Test
  void accountServiceGivesAPeerIdOnlyToItsOwner() throws Exception {
    Instant yesterday = Instant.now().minus(Duration.ofDays(1));
    Credential expired = cluster.getKeyRing().issueCredential(Role.VIEWER, 77, yesterday, null);
    Credential forged = new Credential(expired.token(), new SessionKey(1, 2, 3, 4));
    Credential server =
        cluster.getKeyRing().issueCredential(Role.SERVER, 77, Instant.now().plusSeconds(600), null);

    Credential renewed = account.fetchCredential(expired).credential();
    assertThat(renewed.token().peerId()).isEqualTo(77);
    for (Credential other : List.of(forged, server)) {
      assertThat(account.fetchCredential(other).credential().token().peerId()).isNotEqualTo(77);
    }
    for (Credential invalid : List.of(expired, forged, server)) {
      assertThatThrownBy(() -> account.fetchDescriptor("random", invalid))
          .hasMessageEndingWith(": an unexpired viewer credential is required");
    }
    assertThatThrownBy(() -> account.fetchDescriptor("unknown", renewed))
        .hasMessageEndingWith(": title \"unknown\" is not in the catalogue");
    assertThat(
            sendRequest(
                    "POST", delivery.getAccountUri().resolve("/v1/credentials?address=127.0.0.9"))
                .statusCode())
        .isEqualTo(403);
  }

  @Test
  void viewerStoresTheMapVersionOfItsLists() throws Exception {
    Path maps = Path.of("src/main/resources/com/sowatch/cli/demo");
    long version =
        new MapClient(cluster.getAdminClient())
            .pushMaps(
                MapClient.Document.fromFile(maps.resolve("network-map.json"), false),
                MapClient.Document.fromFile(maps.resolve("cost-map.json"), false),
                null,
                MapClient.ChangeOptions.NONE)
            .version();
    Path file = stateDirectory.resolve("map-version");

    try (Viewer viewer = Viewer.createBuilder(account, stateDirectory).start()) {
      viewer.openTitle("random").playByClock(0);
      await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(file));
    }

    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      assertThat(state.readMapVersion()).isPositive().isEqualTo(version);
    }
  }

  @Test
  void accountServiceSpeaksTlsAndAttestsAddressesWhenEnabled() throws Exception {
    var tls = new TlsFiles(stateDirectory.resolve("certificate"), stateDirectory.resolve("key"));
    tls.generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    Path keysFile = stateDirectory.resolve("account.keys");
    SecretFiles.writeSecret(
        keysFile,
        SecretFiles.readSecret(cluster.getKeyFile(), KeyRing::parse).deriveAccountKeys().toText());
    var config =
        new AccountConfig(
            Endpoint.parse("127.0.0.1:0"),
            tls,
            keysFile,
            null,
            cluster.getAdminSettings(),
            600,
            true,
            List.of(),
            null,
            null,
            List.of(),
            AccountConfig.ForwardedHeader.X_FORWARDED_FOR,
            true,
            false,
            null,
            false,
            List.of(),
            null,
            null);
    try (AccountService service = AccountService.start(config);
        HttpClient https =
            HttpClient.newBuilder()
                .sslContext(ClientTls.createContext(tls.certificateFile()))
                .build()) {
      var request =
          HttpRequest.newBuilder(service.getUri().resolve("/v1/credentials?address=127.0.0.9"))
              .POST(HttpRequest.BodyPublishers.noBody());
      Credential credential =
          CredentialGrant.fromJson(
                  https.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()).body())
              .credential();

      assertThat(credential.token().attestedAddress()).isEqualTo(Endpoint.parse("127.0.0.9:0"));
      assertThat(
              new HttpAccountClient(service.getUri(), https)
                  .fetchDescriptor("random", credential)
                  .servers())
          .isNotEmpty();
      var client = new HttpAccountClient(service.getUri(), https);
      int titleId = client.fetchDescriptor("random", credential).title().id();
      assertThat(client.fetchCopyDescriptor(titleId, credential))
          .map(TitleDescriptor::name)
          .contains("random");
      assertThatThrownBy(() -> client.fetchCopyDescriptor(titleId + 1_000, credential))
          .hasMessageContaining("no title has the id");
      assertThatThrownBy(() -> new HttpAccountClient(service.getUri()).fetchCredential(null))
          .hasMessageContaining("TLS certificate is not trusted");
    }
  }

  @Test
  void titleIsNotGrantedByIdAloneByDefault() throws IOException {
    var client = new HttpAccountClient(delivery.getAccountUri());
    Credential credential = client.fetchCredential(null).credential();
    int titleId = client.fetchDescriptor("random", credential).title().id();

    assertThatThrownBy(() -> client.fetchCopyDescriptor(titleId, credential))
        .hasMessageContaining("grants_copies");
  }

  @Test
  void serverStopsOnceItsViewerHasMovedAway() throws Exception {
    ServerConfig shared = loadServerConfig(1);
    Credential credential =
        cluster.getKeyRing().issueCredential(Role.SERVER, 3, Instant.now().plusSeconds(600), null);
    Path credentialFile =
        Files.writeString(stateDirectory.resolve("credential"), credential.toText());
    Path ownContent = stateDirectory.resolve("content");
    Endpoint anyPort = Endpoint.parse("127.0.0.1:0");
    // Longer than the test's timeout, so only the shard's confirmation can end the drain.
    int drainSeconds = 3_600;
    ContentServer server =
        ContentServer.start(
            new ServerConfig(
                anyPort,
                ownContent,
                20,
                credentialFile,
                shared.accessKeysFile(),
                shared.trackers(),
                drainSeconds,
                anyPort,
                null,
                List.of()));
    Path file = directory.resolve("random");
    Publisher.publishFile(cluster.getAdminClient(), file, ownContent, "drained", 2_000_000, 5e6);

    try (Viewer viewer = Viewer.createBuilder(account, stateDirectory.resolve("viewer")).start()) {
      OpenTitle title = viewer.openTitle("drained");
      title.playByClock(0);
      title.openChannel().read(ByteBuffer.allocate(1));
      Publisher.publishFile(
          cluster.getAdminClient(),
          file,
          delivery.getContentDirectory(),
          "drained",
          2_000_000,
          5e6);
      server.close();

      assertThat(
              Arrays.equals(Channels.newInputStream(title.openChannel()).readAllBytes(), content))
          .isTrue();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void newViewerPlaysWithNoTrackerAndOneServerStopped() throws Exception {
    Credential credential = account.fetchCredential(null).credential();
    assertThat(account.fetchDescriptor("random", credential).servers()).hasSize(2);
    cluster.getTracker(1).kill();
    ServerConfig config = loadServerConfig(1);
    delivery.getServer(2).stop();

    try (Viewer viewer = Viewer.createBuilder(account, stateDirectory).start()) {
      byte[] tail =
          Channels.newInputStream(viewer.openTitle("random").openChannel().position(19_000_000))
              .readAllBytes();
      assertThat(tail).isEqualTo(Arrays.copyOfRange(content, 19_000_000, content.length));
      assertThat(viewer.getStatistics().directBytes()).isEqualTo(tail.length);
    }
    assertThat(
            sendRequest("GET", URI.create("http://" + config.healthAddress() + "/metrics")).body())
        .asString()
        .containsPattern("sowatch_server_requests_total\\{admission=\"direct\"} [1-9]")
        .containsPattern("sowatch_server_credential_expiry_timestamp_seconds [1-9]");
  }

  private static ServerConfig loadServerConfig(int serverId) throws IOException {
    Path file = directory.resolve("server-" + serverId + ".yaml");
    return ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class);
  }

  private static Void readRandomRanges(OpenTitle title, Random random) throws IOException {
    try (SeekableByteChannel channel = title.openChannel()) {
      for (int i = 0; i < 10; i++) {
        int offset = random.nextInt(content.length);
        int end = Math.min(content.length, offset + random.nextInt(2_500_000));
        byte[] actual = Channels.newInputStream(channel.position(offset)).readNBytes(end - offset);
        assertThat(Arrays.mismatch(actual, 0, actual.length, content, offset, end)).isEqualTo(-1);
      }
    }
    return null;
  }

  private ChildProcess startWatch(String processName, String titleName) throws IOException {
    return cluster.startProcess(
        processName,
        Main.class.getName(),
        List.of(
            "watch",
            titleName,
            "--account=" + delivery.getAccountUri(),
            "--state-directory=" + stateDirectory));
  }

  /** Returns a match whose group 1 is the URL. */
  private static Matcher awaitWatchUrl(ChildProcess watch, String processName) {
    Matcher url = Pattern.compile("(?m)^(http://\\S+)\n").matcher("");
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> {
          watch.checkAlive();
          return url.reset(Files.readString(directory.resolve(processName + ".log"))).find();
        });
    return url;
  }

  /** Returns the command's output and errors. */
  private static String publishFile(Path file, String... options) {
    List<String> arguments = new ArrayList<>(List.of("publish", file.toString()));
    arguments.add("--content-directory=" + delivery.getContentDirectory());
    arguments.addAll(List.of(options));
    var result = CommandRunner.forCluster(cluster).tryCommand(arguments.toArray());
    assertThat(result.status())
        .as(result.getAllOutput())
        .isEqualTo(result.getAllOutput().startsWith("Published") ? 0 : 1);
    return result.getAllOutput();
  }

  private static String runFfmpeg(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("ffmpeg", "-nostdin", "-loglevel", "error", "-xerror"));
    command.addAll(List.of(arguments));
    return runProgram(command);
  }

  private static String runProgram(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static HttpResponse<byte[]> sendRequest(String method, URI uri, String... headers)
      throws Exception {
    var request = HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody());
    if (headers.length > 0) {
      request.headers(headers);
    }
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }
}
