package com.sowatch.client.transfer;

import com.sowatch.client.logic.DirectSource;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.OriginAccess;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.origin.HostPolicy;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.origin.OriginRequest;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's connections to origins, and to the service that has their titles' metadata.
 * Thread-safe.
 */
public final class OriginConnections {
  /** Stands for {@link OriginAccess#metadataUrl} among a descriptor's servers. */
  static final ServerAddress METADATA_SERVICE =
      new ServerAddress(-1, DirectSource.Origin.NO_ENDPOINT);

  /** The client of one policy, which is replaced when its hosts change. */
  private static final class ClientCache {
    private final OriginClient.Settings settings;
    private @Nullable OriginClient client;
    private @Nullable Object hosts;
    private boolean isClosed;

    ClientCache(OriginClient.Settings settings) {
      this.settings = settings;
    }

    synchronized OriginClient getClient(Object newHosts, Supplier<HostPolicy> policy)
        throws IOException {
      if (isClosed) {
        throw new ClosedChannelException();
      }
      if (client == null || !newHosts.equals(hosts)) {
        closeClient();
        client = new OriginClient(policy.get(), settings);
        hosts = newHosts;
      }
      return client;
    }

    synchronized void close() {
      isClosed = true;
      closeClient();
    }

    private void closeClient() {
      if (client != null) {
        OriginClient.EXECUTOR.execute(client::close);
      }
    }
  }

  final EventLoop eventLoop;
  final UnaryOperator<URI> signer;

  private final ClientCache originClients;
  private final ClientCache serviceClients;

  /** {@code signer} gets each URL of an origin before its request. */
  public OriginConnections(
      EventLoop eventLoop,
      OriginClient.Settings originSettings,
      OriginClient.Settings serviceSettings,
      UnaryOperator<URI> signer) {
    this.eventLoop = eventLoop;
    this.signer = signer;
    originClients = new ClientCache(originSettings);
    serviceClients = new ClientCache(serviceSettings);
  }

  /** Returns whether a {@link MetadataFetcher}'s download is for {@link #startMetadataDownload}. */
  public static boolean isForMetadataService(Download download) {
    return download.source.endpoint().equals(METADATA_SERVICE.endpoint());
  }

  /** Call it on the event loop. */
  public void startMetadataDownload(Download download, TitleDescriptor descriptor) {
    String name = download.path.substring(download.path.lastIndexOf('/') + 1);
    long offset = download.rangeOffset;
    int length = download.getRemainingBytes();
    int maxLength = download.getMaxLength();
    HttpFetch.startFetch(
        eventLoop,
        download,
        fetch -> {
          OriginRequest request = null;
          try {
            request = createServiceRequest(descriptor, name);
            request.setReuseListener(() -> download.isConnectionReused = true);
            fetch.attachRequest(request::close, request::getConnectedMs);
            if (offset >= 0) {
              request.openRange(offset, length);
              byte[] buffer = new byte[Math.min(length, Title.BLOCK_BYTES)];
              for (int count; (count = request.readBytes(buffer, 0, buffer.length)) > 0; ) {
                fetch.deliverBytes(buffer, count);
              }
              return null;
            }
            byte[] bytes =
                request.readFile(
                    maxLength,
                    count -> fetch.updateDownload(target -> target.bufferedBytes += count));
            fetch.updateDownload(target -> {
              if (target.acceptContentLength(bytes.length)) {
                target.appendBytes(Unpooled.wrappedBuffer(bytes));
              }
            });
            return null;
          } catch (IOException e) {
            fetch.reportError(String.valueOf(e.getMessage()));
            // No other host follows this one, so a reader should use the manifest at once.
            return FailureKind.REFUSED;
          } finally {
            if (request != null) {
              request.close();
            }
          }
        });
  }

  public void close() {
    originClients.close();
    serviceClients.close();
  }

  OriginClient getOriginClient(OriginAccess access) throws IOException {
    TitleOrigins origins = access.getOrigins();
    return originClients.getClient(
        origins.mapUrls(url -> url.resolve("/-")), () -> HostPolicy.forOrigins(origins));
  }

  /** {@code reference} is relative to the descriptor's metadata URL. */
  OriginRequest createServiceRequest(TitleDescriptor descriptor, String reference)
      throws IOException {
    OriginAccess access = descriptor.origins();
    if (access == null || !access.metadataUrl().isAbsolute()) {
      throw new IOException("the descriptor has no absolute metadata_url");
    }
    URI url = access.metadataUrl().resolve(reference);
    ServiceRequests.checkConfidential(url);
    return serviceClients
        .getClient(Urls.formatOrigin(url), () -> HostPolicy.forService(url))
        .createRequest(url)
        .setAuthorization(PieceProtocol.PASS_PREFIX + descriptor.accessPass());
  }
}
