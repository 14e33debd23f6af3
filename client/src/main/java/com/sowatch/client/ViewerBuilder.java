package com.sowatch.client;

import com.sowatch.client.logic.SharingMode;
import com.sowatch.client.transfer.OriginConnections;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.runtime.IoThreads;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The options of a {@link Viewer}. */
public final class ViewerBuilder {
  public static final int DEFAULT_SLOT_COUNT = 2;
  public static final long DEFAULT_CACHE_BYTES = 1_000_000_000;

  final AccountClient account;
  final Path stateDirectory;
  @Nullable InetAddress localAddress;
  int uploadPort;
  boolean isStartFromServer = true;
  int slotCount = DEFAULT_SLOT_COUNT;
  long uplinkBitsPerSecond;
  SharingMode sharingMode = SharingMode.FULL;
  long uploadQuotaBytes = Long.MAX_VALUE;
  long cacheBytes = DEFAULT_CACHE_BYTES;
  long copyBytesPerHour;
  Duration readTimeout = Duration.ofSeconds(60);
  @Nullable IoThreads threads;
  Supplier<SSLContext> originTls = ClientTls::createDefaultContext;
  UnaryOperator<URI> originSigner = UnaryOperator.identity();
  ViewerListener listener = new ViewerListener() {};
  ViewerInterceptor interceptor = new ViewerInterceptor() {};

  LongSupplier wallClockMs = System::currentTimeMillis;

  /** For a start and a close, which cannot do without the disk. */
  int diskTimeoutMs = 20_000;

  ViewerBuilder(AccountClient account, Path stateDirectory) {
    this.account = account;
    this.stateDirectory = stateDirectory;
  }

  /** Sends from, and serves peers on, only {@code address}; by default, all addresses. */
  public ViewerBuilder setLocalAddress(InetAddress address) {
    localAddress = address;
    return this;
  }

  /**
   * Sets the UDP and TCP port, as for a router that forwards one. By default the kernel chooses.
   */
  public ViewerBuilder setUploadPort(int port) {
    Arguments.checkRange("uploadPort", port, 0, 65_535);
    uploadPort = port;
    return this;
  }

  /** Sets the first value of {@link Viewer#setSharingMode}; by default, full. */
  public ViewerBuilder setSharingMode(SharingMode mode) {
    sharingMode = mode;
    return this;
  }

  /** Sets the first value of {@link Viewer#setUploadQuotaBytes}; by default, no limit. */
  public ViewerBuilder setUploadQuotaBytes(long byteCount) {
    Arguments.checkRange("uploadQuotaBytes", byteCount, 0, Long.MAX_VALUE);
    uploadQuotaBytes = byteCount;
    return this;
  }

  /** Sets the concurrent uploads. The uplink must carry 8 Mbit/s for each. */
  public ViewerBuilder setSlotCount(int count) {
    Arguments.checkRange("slotCount", count, 0, Limits.MAX_SLOT_COUNT);
    slotCount = count;
    return this;
  }

  /**
   * Sets the uplink's rate, so that more viewers share each slot. Without it, or if it is lower, a
   * slot is taken to carry 8 Mbit/s. Set it if you know it.
   */
  public ViewerBuilder setUplinkBitsPerSecond(long bitsPerSecond) {
    Arguments.checkRange("uplinkBitsPerSecond", bitsPerSecond, 0, Long.MAX_VALUE);
    uplinkBitsPerSecond = bitsPerSecond;
    return this;
  }

  /**
   * Bounds the cached pieces, and the manifests of all but the open title. The cache always has
   * room for one piece.
   */
  public ViewerBuilder setCacheBytes(long byteCount) {
    Arguments.checkRange("cacheBytes", byteCount, 1, Long.MAX_VALUE);
    cacheBytes = byteCount;
    return this;
  }

  /**
   * Lets the viewer download this much, while it plays, of other titles that are rare in its ISP,
   * from peers there. That lowers the operator's cost, who must allow it too. The default is 0,
   * because it spends the user's data; set it on unmetered links, with the user's consent. See
   * journal/isp-copies.md.
   */
  public ViewerBuilder setCopyBytesPerHour(long byteCount) {
    Arguments.checkRange("copyBytesPerHour", byteCount, 0, Long.MAX_VALUE);
    copyBytesPerHour = byteCount;
    return this;
  }

  /** Sets how long a read waits for a piece before it throws; 60 s by default. */
  public ViewerBuilder setReadTimeout(Duration timeout) {
    Arguments.checkRange("readTimeout in ms", timeout.toMillis(), 1, Long.MAX_VALUE);
    readTimeout = timeout;
    return this;
  }

  /**
   * Sets whether the first piece after a join or a seek comes from a server, as it does by default.
   * Without that, servers send slightly less, and a start waits for a peer's uplink.
   */
  public ViewerBuilder setStartFromServer(boolean isFromServer) {
    isStartFromServer = isFromServer;
    return this;
  }

  /** Sets the certificates that origins must have; by default, those that the JDK trusts. */
  public ViewerBuilder setOriginSslContext(SSLContext context) {
    originTls = () -> context;
    return this;
  }

  /**
   * Lets the application sign the URL of each request to an origin, on the same host. {@code
   * signer} must be thread-safe, and may block. Without it, only the account service's signatures
   * are used.
   */
  public ViewerBuilder setOriginSigner(UnaryOperator<URI> signer) {
    originSigner = signer;
    return this;
  }

  /** Runs on shared threads, which the caller closes after its viewers. */
  public ViewerBuilder setThreads(IoThreads sharedThreads) {
    threads = sharedThreads;
    return this;
  }

  public ViewerBuilder setListener(ViewerListener newListener) {
    listener = newListener;
    return this;
  }

  public ViewerBuilder setInterceptor(ViewerInterceptor newInterceptor) {
    interceptor = newInterceptor;
    return this;
  }

  /** Locks the state directory, gets a credential and verifies the cache. */
  public Viewer start() throws IOException {
    return Viewer.start(this);
  }

  /** Returns the account client for the local address's family, if the viewer is bound to one. */
  AccountClient selectAccount() {
    return localAddress == null || localAddress.isAnyLocalAddress()
        ? account
        : account.selectFamily(Endpoint.fromAddress(localAddress, 0).getFamily());
  }

  OriginConnections createOriginConnections(EventLoop eventLoop) {
    return new OriginConnections(
        eventLoop,
        new OriginClient.Settings(originTls, localAddress),
        new OriginClient.Settings(() -> account.getHttpClient().sslContext(), localAddress),
        originSigner);
  }
}
