package com.sowatch.source.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.UploadGate;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.storage.PieceVerifier;
import com.sowatch.source.storage.StoredPiece;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a server shares its direct path among addresses and slow links. */
class DirectPathTest {
  private static final int SLOT_COUNT = 20;

  private final KeyRing keyRing = KeyRing.generate();
  private final Instant expiry = Instant.now().plusSeconds(3_600);
  private final UploadAdmission admission =
      new UploadAdmission(
          1, SLOT_COUNT, keyRing.issueCredential(Role.SERVER, 1, expiry, null).sessionKey());
  private final List<Long> abortedViewerIds = new ArrayList<>();
  private long nextViewerId;
  private long deliveredBytes;

  @ParameterizedTest
  @CsvSource({"192.0.2.1, 192.0.2.2", "2001:db8:0:%x::1, 2001:db8:0:100::1"})
  void identitiesOfOneNetworkYieldHalfOfTheSlotsToAnother(String greedyFormat, String other)
      throws RefusedException {
    for (int i = 0; i < SLOT_COUNT; i++) {
      admitUpload(greedyFormat.formatted(i));
    }
    for (int i = 0; i < SLOT_COUNT / 2; i++) {
      admitUpload(other);
    }

    assertThat(abortedViewerIds).hasSize(SLOT_COUNT / 2).startsWith(SLOT_COUNT - 1L);
    assertThat(admission.getStatistics().activeCount()).isEqualTo(SLOT_COUNT);
    assertThatThrownBy(() -> admitUpload(other)).hasMessage("no slot is free");
    assertThatThrownBy(() -> admitUpload(greedyFormat.formatted(0))).hasMessage("no slot is free");
  }

  @Test
  void addressWithEightUploadsLosesNone() throws RefusedException {
    for (int i = 0; i < SLOT_COUNT; i++) {
      admitUpload("192.0.2." + i / 8);
    }

    assertThatThrownBy(() -> admitUpload("192.0.2.9")).hasMessage("no slot is free");
    assertThat(abortedViewerIds).isEmpty();
  }

  @Test
  void manifestIsSentForAsLongAsItAdvances() {
    Manifest manifest = Manifest.fromHashes(30_000, 1, new byte[30_000 * Manifest.HASH_BYTES]);
    EmbeddedChannel channel = requestManifest(manifest, new ConnectionLimiter(1));

    for (int second = 0; second < 120; second++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(deliveredBytes).isEqualTo(manifest.getEncoding().remaining());
  }

  @Test
  void manifestsKeepAtMostHalfOfTheConnectionsFromEviction() {
    Manifest manifest = Manifest.fromHashes(30, 1, new byte[30 * Manifest.HASH_BYTES]);
    var limiter = new ConnectionLimiter(2);
    EmbeddedChannel first = requestManifest(manifest, limiter);
    EmbeddedChannel second = requestManifest(manifest, limiter);

    limiter.addConnection(new EmbeddedChannel());
    assertThat(first.isOpen()).isTrue();
    assertThat(second.isOpen()).isFalse();

    first.advanceTimeBy(1, TimeUnit.SECONDS);
    first.runPendingTasks();
    EmbeddedChannel third = requestManifest(manifest, limiter);
    limiter.addConnection(new EmbeddedChannel());
    limiter.addConnection(new EmbeddedChannel());
    assertThat(first.isOpen()).isFalse();
    assertThat(third.isOpen()).isTrue();
  }

  private EmbeddedChannel requestManifest(Manifest manifest, ConnectionLimiter limiter) {
    var channel = new EmbeddedChannel(new SlowLink());
    channel.freezeTime();
    limiter.addConnection(channel);
    admission.setAccessKeys(keyRing.deriveAccessKeys());
    var context =
        new PieceServer.Context(
            new ManifestStore(manifest),
            admission,
            new PieceVerifier(),
            Runnable::run,
            limiter,
            SourceInterceptor.NONE);
    channel
        .pipeline()
        .addLast(new UploadConnection(context, channel, channel, PieceProtocol.IDLE_TIMEOUT_MS));
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.GET, PieceProtocol.formatManifestPath(7));
    String pass = keyRing.deriveAccessKeys().issuePass(2, 7, expiry);
    request.headers().set("Authorization", PieceProtocol.PASS_PREFIX + pass);
    channel.writeInbound(request);
    return channel;
  }

  private void admitUpload(String address) throws RefusedException {
    long viewerId = nextViewerId++;
    UploadGate.Upload upload = () -> abortedViewerIds.add(viewerId);
    var requester = new UploadAdmission.Requester(viewerId, null, null);
    admission.admitUpload(upload, requester, 7, new InetSocketAddress(address, 1));
  }

  /** Carries 10 kB a second. */
  private final class SlowLink extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      int length = message instanceof HttpContent chunk ? chunk.content().readableBytes() : 0;
      Runnable delivery =
          () -> {
            deliveredBytes += length;
            promise.setSuccess();
          };
      var unused = context.executor().schedule(delivery, length / 10, TimeUnit.MILLISECONDS);
    }
  }

  private record ManifestStore(Manifest manifest) implements PieceStore {
    @Override
    public String findDigest(int titleId) {
      return findManifest(titleId).getDigest();
    }

    @Override
    public Manifest findManifest(int titleId) {
      return manifest;
    }

    @Override
    public StoredPiece findPiece(int titleId, int piece) {
      return null;
    }

    @Override
    public void onPieceDamaged(int titleId, int piece) {}
  }
}
