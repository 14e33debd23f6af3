package com.sowatch.server.catalogue;

import com.google.common.hash.Hashing;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceProtocol;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one title on other servers' direct path, which gives it only idle slots. It keeps to one
 * server until that fails.
 */
final class TitleDownload implements AutoCloseable {
  private static final int MAX_MANIFEST_BYTES = 64 << 20;

  private final DirectClient client;
  private final Duration timeout;
  private final CatalogueEntry entry;
  private final List<ServerAddress> servers;
  private final Supplier<String> accessPass;
  private int serverIndex;

  /** {@code timeout} limits connecting, and each interval without a byte. */
  TitleDownload(
      CatalogueEntry entry,
      List<ServerAddress> servers,
      Supplier<String> accessPass,
      Duration timeout) {
    this.timeout = timeout;
    client = new DirectClient(timeout);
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
        manifest.getPieceLength(piece),
        body -> manifest.matchesPiece(piece, ByteBuffer.wrap(body)));
  }

  @Override
  public void close() {
    client.close();
  }

  private boolean matchesDigest(byte[] body) {
    return Hashing.sha256().hashBytes(body).toString().equals(entry.manifestDigest());
  }

  /** A server ends a direct upload after 30 s, so a transfer that has advanced is resumed. */
  private byte[] fetchBody(String path, int maxBytes, Predicate<byte[]> isIntact)
      throws IOException, InterruptedException {
    String failure = "no other server has reported it";
    byte[] prefix = {};
    for (int failureCount = 0; failureCount < servers.size(); ) {
      ServerAddress server = servers.get(serverIndex);
      var received = new ByteArrayOutputStream();
      String error = receiveBody(server, path, maxBytes, prefix, received);
      byte[] body = received.toByteArray();
      if (isIntact.test(body)) {
        return body;
      }
      if (error != null && body.length > prefix.length && body.length < maxBytes) {
        prefix = body;
      } else {
        failure = server.endpoint() + path + ": " + Objects.requireNonNullElse(error, "wrong hash");
        prefix = new byte[0];
        failureCount++;
        serverIndex = (serverIndex + 1) % servers.size();
      }
    }
    throw new IOException(failure);
  }

  /** Writes the resource from its start, as far as it arrives. Returns the error, or null. */
  private @Nullable String receiveBody(
      ServerAddress server, String path, int maxBytes, byte[] prefix, ByteArrayOutputStream output)
      throws InterruptedException {
    HttpRequest.Builder request = DirectClient.createRequest(server, path, accessPass.get());
    if (prefix.length > 0) {
      request.header("Range", "bytes=" + prefix.length + "-");
    }
    HttpResponse.BodyHandler<Void> handler =
        response -> {
          if (response.statusCode() == 206) {
            output.writeBytes(prefix);
          } else if (response.statusCode() != 200) {
            return BodySubscribers.discarding();
          }
          return BodySubscribers.limiting(
              BodySubscribers.ofByteArrayConsumer(chunk -> chunk.ifPresent(output::writeBytes)),
              maxBytes - output.size());
        };
    Future<HttpResponse<Void>> pending = client.sendRequest(server, request.build(), handler);
    try {
      for (int checkedBytes = -1; output.size() > checkedBytes; ) {
        checkedBytes = output.size();
        try {
          int status = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS).statusCode();
          return status == 200 || status == 206 ? null : "status " + status;
        } catch (TimeoutException _) {
          // It continues while bytes arrive.
        }
      }
      return "no byte in " + timeout.toMillis() + " ms";
    } catch (ExecutionException e) {
      return String.valueOf(e.getCause());
    } finally {
      pending.cancel(true);
    }
  }
}
