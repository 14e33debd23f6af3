package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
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
      HttpRequest request =
          HttpRequest.newBuilder(tracker.getAdminUrl().resolve("/v1/policy/server-price"))
              .header(
                  "Authorization",
                  "Bearer " + Files.readString(cluster.getCredentialFile()).strip())
              .PUT(BodyPublishers.ofString("{\"server_price\": 3}"))
              .build();
      assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      for (int count = 0; count < 2; count++) {
        tracker.pause();
        var first = client.sendAsync(request, BodyHandlers.discarding());
        var second = client.sendAsync(request, BodyHandlers.discarding());
        Thread.sleep(600);
        tracker.resume();

        assertThat(first.get().statusCode()).isEqualTo(200);
        assertThat(second.get().statusCode()).isEqualTo(200);
        assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      }
    }
  }
}
