package com.sowatch.server.catalogue;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.net.BoundedBody;
import com.sowatch.source.tls.PinnedTls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Fetches one title on other servers' direct path, which gives it only idle slots. It keeps to one
 * server until that fails.
 */
final class TitleDownload implements AutoCloseable {
  /** A server ends a direct upload after 30 s. */
  private static final int TIMEOUT_SECONDS = 35;

  private static final int MAX_MANIFEST_BYTES = 64 << 20;

  private final Map<KeyFingerprint, HttpClient> clients = new HashMap<>();
  private final CatalogueEntry entry;
  private final List<ServerAddress> servers;
  private final Supplier<String> accessPass;
  private int serverIndex;

  TitleDownload(CatalogueEntry entry, List<ServerAddress> servers, Supplier<String> accessPass) {
    this.entry = entry;
    this.servers = servers.stream().filter(server -> server.keyFingerprint() != null).toList();
    this.accessPass = accessPass;
  }

  Manifest fetchManifest() throws IOException, InterruptedException {
    String path = PieceProtocol.formatManifestPath(entry.title().id());
    return Manifest.decode(fetchBody(path, MAX_MANIFEST_BYTES, this::matchesDigest));
  }

  byte[] fetchPiece(Manifest manifest, int piece) throws IOException, InterruptedException {
    return fetchBody(
        PieceProtocol.formatPiecePath(entry.title().id(), piece),
        manifest.getPieceLength(piece) + 1_024, // An error's body may be longer than a short piece.
        body -> manifest.matchesPiece(piece, ByteBuffer.wrap(body)));
  }

  @Override
  public void close() {
    clients.values().forEach(HttpClient::shutdownNow);
  }

  private static HttpClient createClient(KeyFingerprint fingerprint) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(Duration.ofSeconds(3))
        .sslContext(PinnedTls.createJdkContext(fingerprint))
        .build();
  }

  private boolean matchesDigest(byte[] body) {
    try {
      return Manifest.decode(body).getDigest().equals(entry.manifestDigest());
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private byte[] fetchBody(String path, int maxBytes, Predicate<byte[]> isIntact)
      throws IOException, InterruptedException {
    String failure = "no other server has reported it";
    for (int attempt = 0; attempt < servers.size(); attempt++) {
      ServerAddress server = servers.get(serverIndex);
      HttpClient client =
          clients.computeIfAbsent(server.keyFingerprint(), TitleDownload::createClient);
      URI url = URI.create("https://" + server.endpoint() + path);
      HttpRequest request =
          HttpRequest.newBuilder(url)
              .header("Authorization", PieceProtocol.PASS_PREFIX + accessPass.get())
              .build();
      Future<HttpResponse<byte[]>> pending =
          client.sendAsync(request, BoundedBody.createHandler(maxBytes));
      try {
        HttpResponse<byte[]> response = pending.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (response.statusCode() == 200 && isIntact.test(response.body())) {
          return response.body();
        }
        failure =
            url
                + (response.statusCode() == 200
                    ? " has a wrong hash"
                    : " has status " + response.statusCode());
      } catch (ExecutionException | TimeoutException e) {
        failure = url + ": " + e;
      } finally {
        pending.cancel(true);
      }
      serverIndex = (serverIndex + 1) % servers.size();
    }
    throw new IOException(failure);
  }
}
