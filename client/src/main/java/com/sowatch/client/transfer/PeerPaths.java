package com.sowatch.client.transfer;

import com.sowatch.client.logic.Path;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Ticket;
import com.sowatch.source.quic.QuicSocket;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and closes the connections to peers that the viewer's logic asks for. */
public final class PeerPaths {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerPaths.class);

  private final EventLoop eventLoop;
  private final Downloader downloader;
  private final CompletableFuture<Optional<QuicSocket>> quic;
  private final Consumer<Path> onOpened;
  private final Consumer<Path> onFailed;
  private final Map<Path, Future<?>> handshakes = new HashMap<>();
  private final Map<Path, QuicConnection> connections = new HashMap<>();
  private final Map<Path, RelayedConnection> relayedConnections = new HashMap<>();

  /**
   * The callbacks may run within {@link #openPath}, but never after {@link #closePath}.
   *
   * @param quic complete before the first path is opened; empty on a platform without QUIC
   */
  public PeerPaths(
      EventLoop eventLoop,
      Downloader downloader,
      CompletableFuture<Optional<QuicSocket>> quic,
      Consumer<Path> onOpened,
      Consumer<Path> onFailed) {
    this.eventLoop = eventLoop;
    this.downloader = downloader;
    this.quic = quic;
    this.onOpened = onOpened;
    this.onFailed = onFailed;
  }

  public void openPath(Path path) {
    KeyFingerprint fingerprint = path.getKeyFingerprint();
    if (path.getRelay() != null && fingerprint != null) {
      openRelayedPath(path, path.getRelay().ticket(), fingerprint);
      return;
    }
    Future<?> handshake;
    if (fingerprint == null) {
      handshake = eventLoop.newFailedFuture(new IOException("the source has reported no key"));
    } else if (path.isTcp()) {
      handshake = downloader.connectInAdvance(getAddress(path), fingerprint);
    } else if (quic.join().isEmpty()) {
      handshake = eventLoop.newFailedFuture(new IOException("QUIC is unavailable"));
    } else {
      handshake = quic.join().get().connect(path.getEndpoint(), fingerprint);
    }
    handshakes.put(path, handshake);
    var unused = handshake.addListener(ignored -> onHandshakeEnded(path, handshake));
  }

  public void renewPath(Path path) {
    RelayedConnection connection = relayedConnections.get(path);
    if (connection != null && path.getRelay() != null) {
      connection.renewTicket(path.getRelay().ticket());
    }
  }

  public void closePath(Path path) {
    RelayedConnection relayed = relayedConnections.remove(path);
    if (relayed != null) {
      relayed.close();
    }
    Future<?> handshake = handshakes.remove(path);
    if (handshake != null) {
      handshake.cancel(false);
    }
    QuicConnection connection = connections.remove(path);
    if (connection != null) {
      connection.release();
    }
  }

  /** Starts {@code download} from the source at {@link #getAddress} of {@code path}. */
  public void startDownload(Path path, Download download) {
    QuicConnection connection = connections.get(path);
    RelayedConnection relayed = relayedConnections.get(path);
    if (relayed != null) {
      relayed.startDownload(download);
    } else if (path.isTcp() && path.getRelay() == null) {
      downloader.startDownload(download);
    } else if (connection != null) {
      connection.startDownload(download);
    } else {
      download.end(FailureKind.UNREACHABLE);
    }
  }

  public void closePaths() {
    List.copyOf(handshakes.keySet()).forEach(this::closePath);
    List.copyOf(connections.keySet()).forEach(this::closePath);
    List.copyOf(relayedConnections.keySet()).forEach(this::closePath);
  }

  public static SourceAddress getAddress(Path path) {
    return new SourceAddress(path.getEndpoint(), path.getKeyFingerprint());
  }

  private void openRelayedPath(Path path, Ticket relayTicket, KeyFingerprint fingerprint) {
    var connection =
        new RelayedConnection(downloader, path.getEndpoint(), relayTicket, fingerprint);
    relayedConnections.put(path, connection);
    connection.addListeners(
        () -> onOpened.accept(path),
        () -> {
          if (relayedConnections.remove(path) != null) {
            onFailed.accept(path);
          }
        });
  }

  private void onHandshakeEnded(Path path, Future<?> handshake) {
    boolean isAwaited = handshakes.remove(path) != null;
    if (handshake.getNow() instanceof QuicChannel channel) {
      connections.put(path, new QuicConnection(channel));
      var unused =
          channel
              .closeFuture()
              .addListener(ignored -> {
                if (connections.remove(path) != null) {
                  onFailed.accept(path);
                }
              });
    }
    if (isAwaited && handshake.isSuccess()) {
      onOpened.accept(path);
    } else if (isAwaited) {
      LOGGER.debug("Cannot connect to {}", path.getEndpoint(), handshake.cause());
      onFailed.accept(path);
    }
  }
}
