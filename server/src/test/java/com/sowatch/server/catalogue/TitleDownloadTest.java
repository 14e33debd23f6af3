package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteStreams;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.StagedTitle;
import com.sowatch.server.media.TitleSource;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.tls.SourceIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Copies from a real piece server, through a proxy that limits each connection. */
@Timeout(60)
class TitleDownloadTest {
  private static final int PIECE_BYTES = 1_000_000;

  private final CloseStack resources = new CloseStack();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final KeyRing keyRing = KeyRing.generate();
  private final Instant expiry = Instant.now().plusSeconds(600);
  private final SourceIdentity identity = SourceIdentity.derive(new byte[32]);
  private final byte[] content = new byte[PIECE_BYTES];
  private Manifest manifest;
  private TcpListener listener;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    new Random(1).nextBytes(content);
    var source = TitleSource.readPath(Files.write(directory.resolve("film"), content), PIECE_BYTES);
    try (var staged = StagedTitle.stageTitle(source, directory, "")) {
      staged.commitUnsynced(0);
      manifest = staged.getManifest();
    }
    var store = new ContentDirectory(directory, Runnable::run);
    store.scanFiles();
    var admission =
        new UploadAdmission(
            1, 8, keyRing.issueCredential(Role.SERVER, 1, expiry, null).sessionKey());
    admission.setAccessKeys(keyRing.deriveAccessKeys());
    IoThreads threads = resources.push(new IoThreads(1, 1));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    listener = resources.push(new TcpListener(threads.getEventLoops(), address));
    resources
        .push(
            new PieceServer(8, store, admission, threads.getDiskExecutor(), SourceInterceptor.NONE))
        .serveTcp(listener, identity.createServerContext());
  }

  @AfterEach
  void closeResources() {
    executor.shutdownNow();
    resources.close();
  }

  @Test
  void pieceThatNoConnectionCompletesIsResumed() throws Exception {
    TitleDownload download = createDownload(PIECE_BYTES / 3, 0, Duration.ofSeconds(20));

    assertThat(download.fetchPiece(download.fetchManifest(), 0)).isEqualTo(content);
  }

  @Test
  void silentServerFailsAfterTheTimeout() throws Exception {
    TitleDownload download = createDownload(PIECE_BYTES, 50_000, Duration.ofMillis(200));

    assertThatThrownBy(() -> download.fetchPiece(manifest, 0)).isInstanceOf(IOException.class);
  }

  private TitleDownload createDownload(int connectionBytes, int delayMs, Duration timeout)
      throws IOException {
    var proxy = resources.push(new ServerSocket(0, 8, InetAddress.getLoopbackAddress()));
    var _ =
        executor.submit(() -> {
          while (true) {
            relayConnection(proxy.accept(), connectionBytes, delayMs);
          }
        });
    var server =
        new ServerAddress(
            1,
            Endpoint.fromAddress(proxy.getInetAddress(), proxy.getLocalPort()),
            identity.getFingerprint());
    var entry =
        new CatalogueEntry(
            "film", new Title(0, PIECE_BYTES, PIECE_BYTES, 1_000), manifest.getDigest());
    String pass = keyRing.deriveAccessKeys().issuePass(2, 0, expiry);
    return resources.push(new TitleDownload(entry, List.of(server), () -> pass, timeout));
  }

  private void relayConnection(Socket client, int connectionBytes, int delayMs)
      throws IOException, InterruptedException {
    try (client;
        var server = new Socket()) {
      Thread.sleep(delayMs);
      server.connect(listener.getAddress());
      var _ = executor.submit(() -> client.getInputStream().transferTo(server.getOutputStream()));
      ByteStreams.limit(server.getInputStream(), connectionBytes)
          .transferTo(client.getOutputStream());
    }
  }
}
