package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.tryLocal;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.FoundingClient;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.account.AccountService;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.Channels;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Titles on an origin, with a tracker and an account service in this process. */
@Timeout(180)
class OriginTitleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SEGMENT_COUNT = 300;
  private static final String KEY_URL = "https://keys.example.com/key?id=1";

  private final CloseStack resources = new CloseStack();
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();
  private final Map<String, String> queriesByPath = new ConcurrentHashMap<>();
  private final Map<String, String> redirectsByPath = new ConcurrentHashMap<>();
  private volatile String requiredQuery = "";
  @TempDir Path directory;
  private SingleTracker single;
  private String originUrl;
  private AccountService account;
  private URI metricsUrl;

  @BeforeEach
  void startOriginAndTracker() throws Exception {
    var playlist =
        new StringBuilder(
            "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-KEY:METHOD=AES-128,URI=\""
                + KEY_URL
                + "\"\n");
    var random = new Random(1);
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      byte[] bytes = new byte[5_000 + random.nextInt(5_000)];
      random.nextBytes(bytes);
      files.put(formatSegmentPath(index), bytes);
      playlist.append("#EXTINF:1,\n").append(formatSegmentPath(index)).append('\n');
    }
    files.put("film.m3u8", (playlist + "#EXT-X-ENDLIST\n").getBytes(UTF_8));
    HttpService origin =
        resources.push(new HttpService(new InetSocketAddress("127.0.0.1", 0), null, _ -> null));
    origin.addRoute("GET", "/media/{path...}", Access.PUBLIC, this::sendFile);
    origin.start();
    originUrl = "http://127.0.0.1:" + origin.getLocalAddress().getPort() + "/media/";
    single = resources.push(new SingleTracker(directory, false));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void titleHasTheManifestOfALocalCopyAndPlaysAfterARestore() throws Exception {
    publishFilm("");
    for (var file : files.entrySet()) {
      Path path = directory.resolve("copy").resolve(file.getKey());
      Files.createDirectories(path.getParent());
      Files.write(path, file.getValue());
    }
    // Other content would be refused.
    single.runner.runCommand(
        "publish",
        directory.resolve("copy"),
        "--name=film",
        "--content-directory",
        directory.resolve("unused"));
    single.runner.runCommand("backup", directory.resolve("backup.zip"));
    single.restoreBackup(directory.resolve("backup.zip"));
    startAccountService("");

    OpenTitle title = openFilm(UnaryOperator.identity());

    assertThat(readFile(title, "film.m3u8")).asString().contains(KEY_URL);
    assertSegments(title, 0, SEGMENT_COUNT);
    assertThat(single.client.getStatus().isReady()).isTrue();
  }

  @Test
  void backupFailsWhileEveryCopyOfAManifestIsDamaged() throws Exception {
    publishFilm("");
    damageManifests();

    var result = single.runner.tryCommand("backup", directory.resolve("incomplete.zip"));

    assertThat(result.status()).isOne();
    assertThat(result.errors()).contains("no tracker has the manifest", "\"film\"");
    assertThat(directory.resolve("incomplete.zip")).exists();
    publishFilm("");
    single.runner.runCommand("backup", directory.resolve("complete.zip"));
  }

  @Test
  void backupSucceedsOnceTheTitleWithADamagedManifestIsReplaced() throws Exception {
    publishFilm("");
    damageManifests();
    await().atMost(TIMEOUT).until(() -> !single.client.getStatus().isReady());
    files.get(formatSegmentPath(0))[0] ^= 1;
    publishFilm("", "--replace");

    assertThat(single.runner.tryCommand("backup", directory.resolve("backup.zip")).status())
        .isZero();
    await().atMost(TIMEOUT).until(() -> single.client.getStatus().isReady());
  }

  @Test
  void restoreRefusesATruncatedBackupAndWarnsOfAnIncompleteOne() throws Exception {
    publishFilm("");
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    Path truncated = truncateBeforeManifests(backup);
    Path tableOnly = Files.createDirectory(directory.resolve("table-only"));
    try (FileSystem entries = FileSystems.newFileSystem(backup)) {
      Files.copy(entries.getPath("control-table.gz"), tableOnly.resolve("control-table.gz"));
    }
    single.emptyDisk();

    var refusal = single.runner.tryCommand("cluster", "init", "--from", truncated);
    var restoration = single.runner.tryCommand("cluster", "init", "--from", tableOnly);

    assertThat(refusal.status()).isOne();
    assertThat(refusal.errors()).contains("not a complete ZIP archive");
    assertThat(restoration.status()).isZero();
    assertThat(restoration.errors()).contains("lacks the manifests of 1 titles", "\"film\"");
  }

  @Test
  void foundingRouteRefusesATruncatedBackup() throws Exception {
    publishFilm("");
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    Path truncated = truncateBeforeManifests(backup);
    single.emptyDisk();

    assertThatThrownBy(
            () -> new FoundingClient(single.client).foundCluster(truncated, Duration.ofSeconds(60)))
        .hasMessageContaining("the backup is unusable");
  }

  @Test
  void signedFilesPlayOnWithoutSowatch() throws Exception {
    Path credentials = Files.writeString(directory.resolve("s3"), "id:hidden\n");
    requiredQuery = "X-Amz-Signature=";
    assertThat(single.runner.tryCommand("publish", originUrl + "film.m3u8").errors())
        .contains("status 403");
    publishFilm("", "--s3-credentials-file", credentials);
    startAccountService(
        "origin_signing: [{url_prefix: '%s', s3_credentials_file: s3}]".formatted(originUrl));
    OpenTitle title = openFilm(UnaryOperator.identity());
    queriesByPath.clear();
    assertSegments(title, 0, 20);
    var _ = title.getManifest();
    await()
        .atMost(TIMEOUT)
        .until(() ->
            sendRequest(metricsUrl, "")
                .body()
                .matches("(?s).*requests_total\\{route=\"files\",status=\"200\"} 1.*"));

    account.close();
    single.stopTracker();

    assertSegments(title, 20, SEGMENT_COUNT);
    assertThat(Set.copyOf(queriesByPath.values()))
        .hasSize(SEGMENT_COUNT)
        .noneMatch(query -> query.contains("hidden"));
  }

  @Test
  void privateQueryIsNotStoredAndTheApplicationSigns() throws Exception {
    requiredQuery = "token=";
    publishFilm("?token=publisher", "--private-query");
    startAccountService("");
    queriesByPath.clear();

    assertSegments(openFilm(url -> URI.create(url + "?token=viewer")), 0, 20);

    assertThat(queriesByPath.values()).containsOnly("token=viewer");
  }

  @Test
  void peerIsListedOnlyWhileEverySwitchAllowsIt() throws Exception {
    publishFilm("");
    startAccountService("");
    Viewer viewer = startViewer(UnaryOperator.identity());
    assertSegments(viewer.openTitle("film"), 0, SEGMENT_COUNT);
    waitUntilPeerIsListed(true);
    assertThat(single.runner.runCommand("explain", "film", viewer.getPeerId(), "--piece=0"))
        .as("the ranking for the only holder")
        .contains("No live source");

    single.runner.runCommand("policy", "peers", "off", "--title=film");
    waitUntilPeerIsListed(false);
    single.runner.runCommand("policy", "peers", "on", "--title=film");
    waitUntilPeerIsListed(true);
    single.runner.runCommand("policy", "peers", "off");
    waitUntilPeerIsListed(false);
    single.runner.runCommand("policy", "peers", "on");
    waitUntilPeerIsListed(true);
    assertThat(single.runner.runCommand("policy", "rollout", 0)).contains("rollout_percent: 0");
    waitUntilPeerIsListed(false);
    assertThat(single.runner.runCommand("explain", "film", "127.0.0.1"))
        .contains("with a free slot", "uses the title's origin");

    assertThat(single.runner.tryCommand("policy", "rollout", 101).errors()).contains("0 to 100");
    assertThat(single.runner.tryCommand("policy", "peers", "off", "--title=typo").errors())
        .contains("typo");
  }

  private void waitUntilPeerIsListed(boolean isListed) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> single.runner.runCommand("explain", "film", "127.0.0.1"),
            text -> text.contains("No live source") != isListed);
  }

  @Test
  void viewerGetsARenewedToken() throws Exception {
    publishFilm("");
    Path token = Files.writeString(directory.resolve("token"), "token=first");
    startAccountService(
        "origin_signing: [{url_prefix: '%s', query_file: token}]".formatted(originUrl));
    requiredQuery = "token=first";
    OpenTitle title = openFilm(UnaryOperator.identity());
    assertSegments(title, 0, 1);

    Files.writeString(token, "token=second");
    requiredQuery = "token=second";

    assertSegments(title, SEGMENT_COUNT - 1, SEGMENT_COUNT);
  }

  @Test
  void changedOriginFailsTheReadAndTheStatusUntilTheTitleIsReplaced() throws Exception {
    publishFilm("");
    startAccountService("");
    String path = formatSegmentPath(200);
    files.get(path)[4_000] ^= 1;
    OpenTitle title = openFilm(UnaryOperator.identity());

    assertThatThrownBy(() -> readFile(title, path)).hasMessageContaining("has changed: piece");

    await().atMost(TIMEOUT).until(() -> !single.client.getStatus().isReady());
    assertThat(single.client.getStatus().warnings())
        .singleElement()
        .asString()
        .contains("\"film\"", "has changed");

    publishFilm("", "--replace");

    await().atMost(TIMEOUT).until(() -> single.client.getStatus().isReady());
  }

  @Test
  void filesThatDifferOnlyInTheirQueriesAreRefused() {
    files.put("a.ts", new byte[100]);
    files.put("b.ts", new byte[200]);
    putPlaylist("selected.m3u8", "a.ts?hidden=0", "a.ts?hidden=1");
    putPlaylist("versioned.m3u8", "a.ts?v=0", "b.ts?v=1", "a.ts?v=0");

    assertThat(single.runner.tryCommand("publish", originUrl + "selected.m3u8").errors())
        .contains("'a.ts' is named with different queries")
        .doesNotContain("hidden");
    single.runner.runCommand("publish", originUrl + "versioned.m3u8");
  }

  @Test
  void fileThatItsOnlyQuerySelectsIsNotPublishedAsAnother() throws Exception {
    files.put("a.ts", new byte[100]);
    files.put("a.ts?language=de", new byte[200]);
    putPlaylist("film.m3u8", "a.ts?language=de");

    var result = single.runner.tryCommand("publish", originUrl + "film.m3u8", "--name=film");

    if (!result.errors().contains("'a.ts'")) {
      startAccountService("");
      assertThat(readFile(openFilm(UnaryOperator.identity()), "a.ts")).hasSize(200);
    }
  }

  @Test
  void fileOfTheSameLengthThatItsQuerySelectsIsRefused() {
    files.put("a.ts", new byte[3_000_000]);
    files.put("a.ts?language=de", new byte[3_000_000]);
    files.get("a.ts?language=de")[1_500_000] = 1;
    putPlaylist("film.m3u8", "a.ts?language=de");

    assertThat(single.runner.tryCommand("publish", originUrl + "film.m3u8").errors())
        .contains("'a.ts' is not the same without the query")
        .doesNotContain("language");
  }

  @Test
  void playlistThatItsQuerySelectsIsPublishedAsAPlayerGetsIt() throws Exception {
    files.put("en.ts", new byte[100]);
    files.put("de.ts", new byte[200]);
    putPlaylist("audio.m3u8", "en.ts");
    putPlaylist("audio.m3u8?language=de", "de.ts");
    String master = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\naudio.m3u8?language=de\n";
    files.put("film.m3u8", master.getBytes(UTF_8));

    single.runner.runCommand("publish", originUrl + "film.m3u8", "--name=film");

    startAccountService("");
    assertThat(readFile(openFilm(UnaryOperator.identity()), "de.ts")).hasSize(200);
  }

  @Test
  void playlistThatIsRedirectedWithoutItsFilesIsRefused() {
    files.put("latest/a.ts", new byte[100]);
    files.put("v2/a.ts", new byte[200]);
    putPlaylist("v2/film.m3u8", "a.ts");
    redirectsByPath.put("latest/film.m3u8", "v2/film.m3u8");
    redirectsByPath.put("v2/alias.m3u8", "v2/film.m3u8");

    assertThat(single.runner.tryCommand("publish", originUrl + "latest/film.m3u8").errors())
        .contains("'a.ts' is not redirected");
    single.runner.runCommand("publish", originUrl + "v2/alias.m3u8");
    redirectsByPath.put("latest/a.ts", "v2/a.ts");
    single.runner.runCommand("publish", originUrl + "latest/film.m3u8");
  }

  @Test
  void playlistWithoutItsExtensionIsRefused() {
    putPlaylist("hls", "a.ts");
    files.put("dash", "<?xml version=\"1.0\"?>\n<MPD type=\"static\"/>".getBytes(UTF_8));

    for (String path : List.of("hls", "dash")) {
      assertThat(single.runner.tryCommand("publish", originUrl + path).errors())
          .contains("must end in .m3u8 or .mpd");
    }
  }

  @Test
  void signInPageIsNotPublishedAsAMediaFile() {
    files.put("login", "\n<!doctype html>\n<title>Sign in</title>".getBytes(UTF_8));
    redirectsByPath.put("film.mp4", "login");

    assertThat(single.runner.tryCommand("publish", originUrl + "film.mp4").errors())
        .contains("is an HTML page");
  }

  @Test
  void signInPageIsNotPublishedAsASegment() {
    files.put(formatSegmentPath(0), "<!doctype html>\n<title>Sign in</title>".getBytes(UTF_8));

    assertThat(single.runner.tryCommand("publish", originUrl + "film.m3u8").status()).isOne();
  }

  @Test
  void metadataNeedsThePassOfATitleThatIsNotWithdrawn() throws Exception {
    publishFilm("");
    single.runner.runCommand("publish", originUrl + formatSegmentPath(0), "--name=other");
    startAccountService("");
    var client = new HttpAccountClient(account.getUri());
    Credential credential = client.fetchCredential(null).credential();
    TitleDescriptor film = client.fetchDescriptor("film", credential);
    String otherPass = client.fetchDescriptor("other", credential).accessPass();
    List<URI> urls =
        Stream.of("manifest", "files").map(film.origins().metadataUrl()::resolve).toList();

    for (URI url : urls) {
      assertThat(sendRequest(url, film.accessPass()).statusCode()).isEqualTo(200);
      assertThat(sendRequest(url, otherPass).statusCode()).isEqualTo(401);
      assertThat(sendRequest(url, "").statusCode()).isEqualTo(401);
    }
    single.runner.runCommand("policy", "withdraw-title", "film");

    await()
        .atMost(TIMEOUT)
        .until(() -> sendRequest(urls.getFirst(), film.accessPass()).statusCode() == 410);
  }

  @Test
  void serverFillsItselfFromTheOrigin() throws Exception {
    publishFilm("");
    resources.push(
        new SingleTrackerRoles(single)
            .startServer("health_address: 127.0.0.1:0\ncopied_titles: ['*']"));
    await()
        .atMost(TIMEOUT)
        .until(() ->
            !single
                .client
                .locateTitle("film", InetAddress.getLoopbackAddress())
                .servers()
                .isEmpty());
    requiredQuery = "nothing is allowed";
    startAccountService("");

    assertSegments(openFilm(UnaryOperator.identity()), 0, 20);
  }

  @Test
  void unusableTitleIsNotRegistered() throws Exception {
    files.put("mirror", new byte[files.get(formatSegmentPath(0)).length]);
    assertThat(
            single
                .runner
                .tryCommand(
                    "publish", originUrl + formatSegmentPath(0), "--mirror", originUrl + "mirror")
                .errors())
        .contains("does not match its hash");
    files.remove(formatSegmentPath(7));
    assertThat(single.runner.tryCommand("publish", originUrl + "film.m3u8?token=secret").errors())
        .contains(formatSegmentPath(7), "404")
        .doesNotContain("secret");
    assertThat(tryLocal("publish", "https://user:secret@localhost/film").errors())
        .contains("without a user name")
        .doesNotContain("secret");
    var batch =
        new RegistrationBatch(
            List.of(new TitleRegistration("film", "0".repeat(64), 1, 1, 1)),
            null,
            Map.of(),
            Map.of("film", new TitleOrigins(List.of(URI.create(originUrl + "a")), List.of())));
    assertThatThrownBy(() -> single.client.registerTitles(batch))
        .hasMessageContaining("manifest must be stored");

    assertThat(single.client.listTitles()).isEmpty();
  }

  private static String formatSegmentPath(int index) {
    return "v\u00eddeo/a+" + index + ".ts";
  }

  private Path truncateBeforeManifests(Path backup) throws IOException {
    byte[] bytes = Files.readAllBytes(backup);
    int headerOffset = new String(bytes, ISO_8859_1).indexOf("metadata/") - ZipFile.LOCHDR;
    return Files.write(directory.resolve("truncated.zip"), Arrays.copyOf(bytes, headerOffset));
  }

  private void damageManifests() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("data/metadata"))) {
      for (Path path : paths.filter(each -> each.toString().endsWith(".manifest.gz")).toList()) {
        Files.writeString(path, "damaged");
      }
    }
  }

  private void putPlaylist(String path, String... references) {
    String segments = "#EXTINF:1,\n" + String.join("\n#EXTINF:1,\n", references);
    files.put(
        path,
        ("#EXTM3U\n#EXT-X-TARGETDURATION:1\n" + segments + "\n#EXT-X-ENDLIST\n").getBytes(UTF_8));
  }

  private void publishFilm(String query, Object... options) {
    // With small pieces, the title opens before its manifest has arrived.
    Stream<Object> command =
        Stream.of("publish", originUrl + "film.m3u8" + query, "--name=film", "--piece-bytes=40000");
    single.runner.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }

  private void startAccountService(String config) throws IOException {
    Endpoint health = resources.push(PortBlock.reserve()).getAddress(0);
    metricsUrl = URI.create("http://" + health + "/metrics");
    account =
        resources.push(
            new SingleTrackerRoles(single)
                .startAccountService("health_address: " + health + "\n" + config));
  }

  private OpenTitle openFilm(UnaryOperator<URI> signer) throws IOException {
    return startViewer(signer).openTitle("film");
  }

  private Viewer startViewer(UnaryOperator<URI> signer) throws IOException {
    ViewerBuilder builder =
        Viewer.createBuilder(new HttpAccountClient(account.getUri()), directory.resolve("viewer"));
    return resources.push(builder.setOriginSigner(signer).start());
  }

  private void assertSegments(OpenTitle title, int firstIndex, int endIndex) throws IOException {
    for (int index = firstIndex; index < endIndex; index++) {
      assertThat(readFile(title, formatSegmentPath(index)))
          .isEqualTo(files.get(formatSegmentPath(index)));
    }
  }

  private static byte[] readFile(OpenTitle title, String path) throws IOException {
    try (InputStream input = Channels.newInputStream(title.getFiles().openFile(path))) {
      return input.readAllBytes();
    }
  }

  private static HttpResponse<String> sendRequest(URI url, String pass) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(url).header("Authorization", "Sowatch-Pass " + pass).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private void sendFile(HttpCall call) throws IOException {
    String target = redirectsByPath.get(call.getPathParameter("path"));
    if (target != null) {
      call.setResponseHeader("Location", originUrl + target);
      call.sendHeaders(302, 0);
      return;
    }
    String query =
        Objects.requireNonNullElse(URI.create(call.getRequestTarget()).getRawQuery(), "");
    String path = call.getPathParameter("path");
    byte[] bytes = files.getOrDefault(path + "?" + query, files.get(path));
    if (bytes == null || !query.contains(requiredQuery)) {
      throw new HttpError(bytes == null ? 404 : 403, call.getRequestTarget());
    }
    queriesByPath.put(path, query);
    ByteRange range = ByteRange.parseHeader(call.findRequestHeader("Range"), bytes.length);
    range.writeHeaders(call::setResponseHeader);
    call.sendHeaders(range.status(), range.length());
    call.getResponseBody().write(bytes, (int) range.offset(), (int) range.length());
  }
}
