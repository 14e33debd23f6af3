package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.ClusterStatus;
import com.sowatch.cli.CommandRunner;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerListener;
import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.server.publishing.Publisher;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes a cluster of real processes while one viewer and one server keep running. */
@Timeout(300)
class OperationsTest {
  private static final int PIECE_BYTES = 1_000;
  private static final int PIECE_COUNT = 3_000;

  @TempDir Path directory;
  private final Semaphore assignedPieces = new Semaphore(0);
  private final Random random = new Random(1);
  private LocalCluster cluster;
  private OpenTitle title;

  @Test
  void clientsKeepGettingListsWhileEveryTrackerIsRestartedAndReplaced() throws Exception {
    cluster = LocalCluster.start(new LocalCluster.Settings(directory.resolve("cluster"), 3, 2));
    try (var _ = cluster;
        Viewer viewer = startViewer()) {
      title = viewer.openTitle("movie");
      assertListsAreServed();

      // The restarts below also show that the founding shard_count stays valid.
      CommandRunner.forCluster(cluster).runCommand("shard", "grow", 4);
      cluster.waitForStatus(s -> s.isReady() && s.groups().size() == 5);

      // The restarts prove the rotation: a restarted tracker presents only the new key.
      rotateKey();
      var logs = new StringBuilder();
      for (LocalTracker tracker : cluster.getTrackers()) {
        tracker.stop();
        logs.append(Files.readString(tracker.getLogFile()));
        tracker.start();
        cluster.waitForStatus(ClusterStatus::isReady);
      }
      assertThat(logs).containsSubsequence("handing over", "transferring leadership");
      assertListsAreServed();

      assertThat(CommandRunner.forCluster(cluster).tryCommand("node", "remove", 1).errors())
          .contains("start its replacement first");
      replaceTracker(1);
      cluster.getTracker(1).kill();
      cluster.getTracker(2).kill();
      replaceTracker(2);
      assertListsAreServed();

      CommandRunner.forCluster(cluster).runCommand("node", "drain", 3);
      ClusterStatus status = cluster.waitUntilReady();
      assertThat(status.nodes()).extracting(ClusterStatus.Node::id).containsExactly(3, 4, 5);
      assertThat(status.nodes())
          .extracting(ClusterStatus.Node::leaderCount)
          .containsExactly(0, 2, 2);
      assertListsAreServed();
      assertThat(cluster.getAdminClient().getDirectory().getShardCount()).isEqualTo(4);
    }
  }

  private Viewer startViewer() throws Exception {
    var delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 20);
    Path file = Files.write(directory.resolve("movie"), new byte[PIECE_BYTES * PIECE_COUNT]);
    Publisher.publishFile(
        cluster.getAdminClient(),
        file,
        delivery.getContentDirectory(),
        "movie",
        PIECE_BYTES,
        16_000);
    var listener =
        new ViewerListener() {
          @Override
          public void onTransferEnded(TransferReport transfer) {
            if (transfer.outcome() == Outcome.VERIFIED && !transfer.isDirect()) {
              assignedPieces.release();
            }
          }
        };
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() ->
            !cluster
                .getAdminClient()
                .locateTitle("movie", InetAddress.getLoopbackAddress())
                .servers()
                .isEmpty());
    return Viewer.createBuilder(
            new HttpAccountClient(delivery.getAccountUri()), directory.resolve("viewer"))
        .setLocalAddress(InetAddress.getLoopbackAddress())
        .setListener(listener)
        .start();
  }

  /** A seek needs a new list, since the old one does not cover the piece. */
  private void assertListsAreServed() throws InterruptedException {
    title.playByClock(random.nextInt(PIECE_COUNT - 200));
    assignedPieces.drainPermits();
    assertThat(assignedPieces.tryAcquire(3, 60, TimeUnit.SECONDS)).isTrue();
  }

  private void rotateKey() throws Exception {
    runLocal("keys", "add", "--key-file", cluster.getKeyFile());
    cluster.waitForStatus(s -> s.nodes().stream().allMatch(n -> n.keyIds().equals(List.of(1, 2))));
    runLocal(
        "keys",
        "access",
        "--key-file",
        cluster.getKeyFile(),
        "--output",
        cluster.getDirectory().resolve("access.keys"));
    runLocal("keys", "activate", 2, "--key-file", cluster.getKeyFile());
    cluster.waitForStatus(s -> s.nodes().stream().allMatch(n -> n.keyIds().equals(List.of(2, 1))));
    Path accountKeysFile = cluster.getDirectory().resolve("account.keys");
    runLocal("keys", "account", "--key-file", cluster.getKeyFile(), "--output", accountKeysFile);
  }

  private void replaceTracker(int nodeId) throws Exception {
    int newId = cluster.addTracker().getConfig().nodeId();
    cluster.waitForStatus(status -> status.nodes().getLast().id() == newId);
    CommandRunner.forCluster(cluster).runCommand("node", "remove", nodeId, "--wait", 90);
  }
}
