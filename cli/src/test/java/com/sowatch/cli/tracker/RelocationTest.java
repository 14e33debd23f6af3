package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.cli.CommandRunner;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerListener;
import com.sowatch.client.ViewerListener.Outcome;
import com.sowatch.client.ViewerListener.TransferReport;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.protocol.Timing;
import com.sowatch.server.publishing.Publisher;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Moves the prefix of a playing viewer, with a tracker and two servers in real processes. */
@Timeout(120)
class RelocationTest {
  private static final InetAddress EAST_SERVER = InetAddress.ofLiteral("127.0.1.1");
  private static final InetAddress WEST_SERVER = InetAddress.ofLiteral("127.0.2.1");
  private static final InetAddress VIEWER = InetAddress.ofLiteral("127.0.3.1");

  @TempDir Path directory;
  private final BlockingQueue<TransferReport> transfers = new LinkedBlockingQueue<>();

  @Test
  void viewerWhosePrefixMovesGetsTheServerOfItsNewGroup() throws Exception {
    try (var cluster =
        LocalCluster.start(new LocalCluster.Settings(directory.resolve("cluster"), 1, 1))) {
      pushMaps(cluster, "127.0.3.0/24,east,east,east");
      var delivery = LocalDelivery.start(cluster, List.of(EAST_SERVER, WEST_SERVER), 20);
      Path file = Files.write(directory.resolve("movie"), new byte[3_000_000]);
      Publisher.publishFile(
          cluster.getAdminClient(), file, delivery.getContentDirectory(), "movie", 1_000, 16_000);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> cluster.getAdminClient().locateTitle("movie", VIEWER).servers().size() >= 2);
      try (Viewer viewer = startViewer(delivery)) {
        viewer.openTitle("movie").playByClock(0);
        assertThat(takeAssignedSource()).isEqualTo(EAST_SERVER);

        // The added PID sorts first, so every group also gets another index.
        pushMaps(cluster, "127.0.3.0/24,west,west,west\n127.0.4.0/24,added,added,added");

        // The viewer keeps its source until its next refresh, which is due within one lease.
        Instant deadline = Instant.now().plusMillis(2 * Timing.LEASE_MS);
        while (!takeAssignedSource().equals(WEST_SERVER)) {
          assertThat(Instant.now()).isBefore(deadline);
        }
      }
    }
  }

  private void pushMaps(LocalCluster cluster, String viewerRows) throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("prefixes.csv"),
            """
            prefix,group,metro,isp
            127.0.1.0/24,east,east,east
            127.0.2.0/24,west,west,west
            """
                + viewerRows);
    Path maps = Files.createTempDirectory(directory, "maps");
    CommandRunner.runLocal("map", "import", table, "--output-directory", maps);
    CommandRunner.forCluster(cluster)
        .runCommand("map", "push", maps.resolve("network-map.json"), maps.resolve("cost-map.json"));
  }

  private Viewer startViewer(LocalDelivery delivery) throws Exception {
    var listener =
        new ViewerListener() {
          @Override
          public void onTransferEnded(TransferReport transfer) {
            transfers.add(transfer);
          }
        };
    return Viewer.createBuilder(
            new HttpAccountClient(delivery.getAccountUri()), directory.resolve("viewer"))
        .setLocalAddress(VIEWER)
        .setListener(listener)
        .start();
  }

  /** Returns the source of the next piece that is fetched under a lease. */
  private InetAddress takeAssignedSource() throws InterruptedException {
    while (true) {
      TransferReport transfer = transfers.take();
      if (transfer.outcome() == Outcome.VERIFIED && !transfer.isDirect()) {
        return transfer.sourceEndpoint().toSocketAddress().getAddress();
      }
    }
  }
}
