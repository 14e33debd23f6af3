package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.TitleRecord;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The replacement, the import and the health of titles on an origin. */
@Timeout(180)
class OriginLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int FILE_BYTES = 50_000;

  private final CloseStack resources = new CloseStack();
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();
  private final AtomicInteger unsignedRequestCount = new AtomicInteger();
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();

  /** By the query's token, the status that replaces the file; 0 for no response. */
  private final Map<String, Integer> statusesByToken = new ConcurrentHashMap<>();

  @TempDir Path directory;
  private SingleTracker single;
  private String originUrl;

  @BeforeEach
  void startOriginAndTracker() throws Exception {
    for (String path : List.of("first", "second")) {
      files.put(path, new byte[FILE_BYTES]);
      new Random(path.hashCode()).nextBytes(files.get(path));
    }
    HttpService origin =
        resources.push(new HttpService(new InetSocketAddress("127.0.0.1", 0), null, _ -> null));
    origin.addRoute("GET", "/{path}", Access.PUBLIC, this::sendFile);
    origin.start();
    originUrl = "http://127.0.0.1:" + origin.getLocalAddress().getPort() + "/";
    single = resources.push(new SingleTracker(directory, false));
    publishFilm("first");
  }

  @AfterEach
  void closeResources() {
    testEnd.complete(true);
    resources.close();
  }

  @Test
  void replacedTitleOutlastsASuccessorThatIsDamagedOnItsOrigin() throws Exception {
    publishFilm("second", "--replace", "--keep-hours=0");
    files.get("second")[FILE_BYTES / 2] ^= 1;
    unsignedRequestCount.set(0);
    resources.push(new SingleTrackerRoles(single).startAccountService(""));

    await().atMost(TIMEOUT).until(() -> unsignedRequestCount.get() > 0);
    await().during(Duration.ofSeconds(6)).atMost(TIMEOUT).until(() -> !isFirstTitleDeleted());
    files.get("second")[FILE_BYTES / 2] ^= 1;

    await().atMost(TIMEOUT).until(this::isFirstTitleDeleted);
  }

  @Test
  void importedTitlePlaysAfterThePrintedCommand() throws Exception {
    single.runner.runCommand("backup", directory.resolve("backup.zip"));
    publishFilm("second", "--replace");
    resources.push(new CatalogueFollower(single.client, "follower", null)).startPolling(TIMEOUT);
    single.restoreBackup(directory.resolve("backup.zip"));
    single.awaitDivergence("film");

    String output = single.runner.runCommand("catalogue", "import");
    assertThat(output).contains("sowatch publish --name=film '" + originUrl + "second'");
    single.runner.runCommand("publish", "--name=film", originUrl + "second");

    AccountService account = resources.push(new SingleTrackerRoles(single).startAccountService(""));
    Viewer viewer =
        resources.push(
            Viewer.createBuilder(
                    new HttpAccountClient(account.getUri()), directory.resolve("viewer"))
                .start());
    try (InputStream input = Channels.newInputStream(viewer.openTitle("film").openChannel())) {
      assertThat(input.readAllBytes()).isEqualTo(files.get("second"));
    }
  }

  @Test
  void originThatSendsNothingIsReported() throws Exception {
    statusesByToken.putAll(Map.of("viewer", 0, "", 503));

    startSignedRead();

    await().atMost(TIMEOUT).until(() -> !single.client.getStatus().isReady());
    assertThat(single.runner.tryCommand("status").output()).contains("its origin");
  }

  @Test
  void originThatRefusesOnlyTheUnsignedCheckIsNotFaulty() throws Exception {
    statusesByToken.putAll(Map.of("viewer", 503, "", 403));
    unsignedRequestCount.set(0);

    startSignedRead();

    await().atMost(TIMEOUT).until(() -> unsignedRequestCount.get() > 0);
    await()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(9))
        .until(() -> single.client.getStatus().isReady());
  }

  /** Starts a read that ends with its viewer. */
  private void startSignedRead() throws IOException {
    AccountService account = resources.push(new SingleTrackerRoles(single).startAccountService(""));
    Viewer viewer =
        resources.push(
            Viewer.createBuilder(
                    new HttpAccountClient(account.getUri()), directory.resolve("viewer"))
                .setOriginSigner(url -> URI.create(url + "?token=viewer"))
                .start());
    var read =
        new FutureTask<>(() -> viewer.openTitle("film").openChannel().read(ByteBuffer.allocate(1)));
    Thread.ofPlatform().daemon().start(read);
  }

  private boolean isFirstTitleDeleted() throws IOException {
    return single.client.listTitleRecords("film", () -> {}).getFirst().state()
        == TitleRecord.State.DELETED;
  }

  private void publishFilm(String path, Object... options) {
    Stream<Object> command =
        Stream.of("publish", originUrl + path, "--name=film", "--piece-bytes=10000", "--bitrate=1");
    single.runner.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }

  private void sendFile(HttpCall call) throws IOException {
    String token = Objects.requireNonNullElse(call.getQueryParameter("token"), "");
    Integer status = statusesByToken.get(token);
    unsignedRequestCount.addAndGet(token.isEmpty() ? 1 : 0);
    if (status != null) {
      if (status == 0) {
        // The origin recovers before the timeout of the viewer's HTTP client would report it.
        CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS)
            .execute(() -> statusesByToken.remove(token));
        testEnd.join();
      }
      throw new HttpError(status == 0 ? 503 : status, "the test's fault");
    }
    byte[] bytes = files.get(call.getPathParameter("path"));
    ByteRange range = ByteRange.parseHeader(call.findRequestHeader("Range"), bytes.length);
    range.writeHeaders(call::setResponseHeader);
    call.sendHeaders(range.status(), range.length());
    call.getResponseBody().write(bytes, (int) range.offset(), (int) range.length());
  }
}
