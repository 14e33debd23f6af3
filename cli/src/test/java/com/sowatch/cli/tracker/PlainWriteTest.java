package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes without a request id or a base revision, as scripts and earlier releases send them. */
@Timeout(120)
class PlainWriteTest {
  @Test
  void writesOfConnectedClientsSucceedAcrossBriefPauses(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1));
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      LocalTracker tracker = cluster.getTracker(1);
      assertThat(sendPrice(client, cluster, 1).get()).isEqualTo(200);
      tracker.pause();
      var first = sendPrice(client, cluster, 2);
      var second = sendPrice(client, cluster, 3);
      Thread.sleep(600);
      tracker.resume();

      assertThat(first.get()).isEqualTo(200);
      assertThat(second.get()).isEqualTo(200);
      assertThat(sendPrice(client, cluster, 4).get()).isEqualTo(200);
    }
  }

  private static CompletableFuture<Integer> sendPrice(
      HttpClient client, LocalCluster cluster, int price) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(
                cluster.getTracker(1).getAdminUrl().resolve("/v1/policy/server-price"))
            .header(
                "Authorization", "Bearer " + Files.readString(cluster.getCredentialFile()).strip())
            .PUT(BodyPublishers.ofString("{\"server_price\": %d}".formatted(price)))
            .build();
    return client.sendAsync(request, BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
  }
}
