package com.sowatch.cli.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.client.ViewerInterceptor;
import com.sowatch.client.logic.SharingMode;
import com.sowatch.client.logic.Transfer;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.server.publishing.Publisher;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A viewer with the SDK's defaults uploads to others, in a cluster of real processes. */
@Timeout(120)
class PeerUploadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private static final byte[] CONTENT = new byte[3_000_000];

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static URI accountUri;
  private static Viewer source;

  @BeforeAll
  static void startSource() throws Exception {
    new Random(1).nextBytes(CONTENT);
    cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1));
    var delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 20);
    accountUri = delivery.getAccountUri();
    Path file = Files.write(directory.resolve("film"), CONTENT);
    Publisher.publishFile(
        cluster.getAdminClient(), file, delivery.getContentDirectory(), "film", 100_000, 2e5);
    source = createBuilder().start();
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> source.openTitle("film") != null);
    readTitle(source);
  }

  @AfterAll
  static void stopSource() throws IOException {
    try (var _ = cluster) {
      source.close();
    }
  }

  @Test
  void uploadsOverQuicUntilTheApplicationTurnsThatOff() throws Exception {
    await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() > 0);

    source.setUploadsEnabled(false);
    await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() == 0);
    long uploadedBytes = source.getStatistics().uploads().byteCount();
    assertThat(countPiecesOverQuic()).isZero();
    assertThat(source.getStatistics().uploads().byteCount()).isEqualTo(uploadedBytes);

    source.setUploadsEnabled(true);
    await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() > 0);
  }

  @Test
  void uploadsStopAtTheQuotaAndInDownloadOnlyMode() throws Exception {
    await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() > 0);

    source.setUploadQuotaBytes(1);
    await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() == 0);
    assertThat(countPiecesOverQuic()).isZero();

    source.setSharingMode(SharingMode.DOWNLOAD_ONLY);
    source.setUploadQuotaBytes(Long.MAX_VALUE);
    source.setUploadsEnabled(true);
    assertThat(countPiecesOverQuic()).isZero();

    source.setSharingMode(SharingMode.FULL);
    await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() > 0);
  }

  @Test
  void viewerWithSharingOffFetchesNothingFromPeers() throws Exception {
    await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() > 0);

    try (Viewer viewer = createBuilder().setSharingMode(SharingMode.OFF).start()) {
      readTitle(viewer);
      assertThat(viewer.getStatistics().peerBytes()).isZero();
    }
  }

  @Test
  void viewerWithoutNativeLibrariesWarnsAndPlaysFromAnOpenPeer() {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(() -> !saveTitleWithoutNativeLibraries().contains("peerBytes=0"));
  }

  /** Returns the output of the SDK's example. */
  private static String saveTitleWithoutNativeLibraries() throws Exception {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.matches(".*netty.*-(linux|osx|windows)-.*\\.jar"))
            .collect(Collectors.joining(File.pathSeparator));
    Path runDirectory = Files.createTempDirectory(directory, "example");
    Process example =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                classPath,
                "../examples/SaveTitle.java",
                accountUri.toString(),
                runDirectory.resolve("state").toString(),
                "film",
                runDirectory.resolve("saved").toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(example.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(output).contains("QUIC is unavailable", "peerBytes=").doesNotContain("ERROR");
    assertThat(runDirectory.resolve("saved")).hasBinaryContent(CONTENT);
    return output;
  }

  /** Reads the title with a new viewer. */
  private static int countPiecesOverQuic() throws IOException {
    var pieceCount = new AtomicInteger();
    var interceptor =
        new ViewerInterceptor() {
          @Override
          public void onPieceAccepted(Transfer transfer) {
            var path = transfer.getSource().getPath();
            pieceCount.addAndGet(path != null && !path.isTcp() ? 1 : 0);
          }
        };
    try (Viewer viewer = createBuilder().setSlotCount(0).setInterceptor(interceptor).start()) {
      readTitle(viewer);
    }
    return pieceCount.get();
  }

  private static ViewerBuilder createBuilder() throws IOException {
    return Viewer.createBuilder(
        new HttpAccountClient(accountUri), Files.createTempDirectory(directory, "viewer"));
  }

  private static void readTitle(Viewer viewer) throws IOException {
    assertThat(Channels.newInputStream(viewer.openTitle("film").openChannel()).readAllBytes())
        .isEqualTo(CONTENT);
  }
}
