package com.sowatch.tracker.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.cache.CacheBuilder;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.MetadataFile;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.metadata.FilePlacement.Host;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeerReaderTest {
  private static final MetadataFile TREE = MetadataFile.forTree("digest");

  @Test
  void silentPeerIsAskedInTheNextBatchOnlyIfItNoLongerCountsAsFailed() throws IOException {
    var requestCount = new AtomicInteger();
    try (var hung = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://127.0.0.1:" + hung.getLocalPort());
      var settings = new AdminSettings(List.of(url), null);
      try (var client = new AdminClient(settings, () -> "" + requestCount.incrementAndGet())) {
        PeerReader first = createReader(client, url, Set.of(url));
        assertThat(first.readFile(TREE, "", InputStream::readAllBytes)).isNull();

        PeerReader second = createReader(client, url, Set.of(url));
        second.copySilentPeers(first);
        assertThat(second.readFile(TREE, "", InputStream::readAllBytes)).isNull();
        assertThat(requestCount).hasValue(1);

        PeerReader third = createReader(client, url, Set.of());
        third.copySilentPeers(second);
        assertThatThrownBy(() -> third.readFile(TREE, "", InputStream::readAllBytes))
            .isInstanceOf(HttpError.class);
        assertThat(requestCount).hasValue(2);
      }
    }
  }

  private static PeerReader createReader(AdminClient client, URI url, Set<URI> failedUrls) {
    return new PeerReader(
        client,
        List.of(new Host(1, url, "a")),
        failedUrls,
        Duration.ofMillis(100),
        CacheBuilder.newBuilder().build());
  }
}
