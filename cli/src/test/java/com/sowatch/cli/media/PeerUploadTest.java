package com.sowatch.cli.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.AccountClient;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.client.ViewerInterceptor;
import com.sowatch.client.logic.Transfer;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.server.publishing.Publisher;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A viewer with the SDK's defaults uploads to others, in a cluster of real processes. */
@Timeout(120)
class PeerUploadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private final byte[] content = new byte[3_000_000];
  @TempDir private Path directory;
  private AccountClient account;

  @Test
  void uploadsOverQuicUntilTheApplicationTurnsThatOff() throws Exception {
    new Random(1).nextBytes(content);
    try (var cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1))) {
      var delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 20);
      account = new HttpAccountClient(delivery.getAccountUri());
      Path file = Files.write(directory.resolve("film"), content);
      Publisher.publishFile(
          cluster.getAdminClient(), file, delivery.getContentDirectory(), "film", 100_000, 2e5);
      try (Viewer source = createBuilder().start()) {
        await().atMost(TIMEOUT).ignoreExceptions().until(() -> source.openTitle("film") != null);
        readTitle(source);
        await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() > 0);

        source.setUploadsEnabled(false);
        await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() == 0);
        long uploadedBytes = source.getStatistics().uploads().byteCount();
        assertThat(countPiecesOverQuic()).isZero();
        assertThat(source.getStatistics().uploads().byteCount()).isEqualTo(uploadedBytes);

        source.setUploadsEnabled(true);
        await().atMost(TIMEOUT).pollInSameThread().until(() -> countPiecesOverQuic() > 0);
      }
    }
  }

  /** Reads the title with a new viewer. */
  private int countPiecesOverQuic() throws IOException {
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

  private ViewerBuilder createBuilder() throws IOException {
    return Viewer.createBuilder(account, Files.createTempDirectory(directory, "viewer"));
  }

  private void readTitle(Viewer viewer) throws IOException {
    assertThat(Channels.newInputStream(viewer.openTitle("film").openChannel()).readAllBytes())
        .isEqualTo(content);
  }
}
