package com.sowatch.client;

import com.sowatch.source.quic.QuicLibrary;
import com.sowatch.source.quic.QuicSocket;
import com.sowatch.source.tls.PinnedTls;
import com.sowatch.source.tls.SourceIdentity;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A viewer's sockets, and the parts of its transport that are slow to load. Those load on other
 * threads while the viewer waits for its credential, descriptor and manifest.
 *
 * @param identity new at each start, so that the key does not identify the device
 * @param quic completes on the event loop; empty on a platform without the native library
 */
record PeerNetwork(
    PeerSockets sockets,
    CompletableFuture<SourceIdentity> identity,
    CompletableFuture<Optional<QuicSocket>> quic) {
  static PeerNetwork startLoading(PeerSockets sockets) {
    CompletableFuture<Optional<QuicSocket>> quic =
        CompletableFuture.runAsync(PinnedTls::loadLibrary, PeerNetwork::startThread)
            .thenApplyAsync(ignored -> QuicLibrary.tryLoad(), PeerNetwork::startThread)
            .thenApplyAsync(
                isLoaded ->
                    isLoaded && sockets.udp().getChannel().isOpen()
                        ? Optional.of(new QuicSocket(sockets.udp().getChannel()))
                        : Optional.empty(),
                sockets.eventLoop());
    return new PeerNetwork(
        sockets,
        CompletableFuture.supplyAsync(SourceIdentity::generate, PeerNetwork::startThread),
        quic);
  }

  /** Loading would hold up a disk thread, or the application's tasks in the common pool. */
  static void startThread(Runnable task) {
    var thread = new Thread(task, "sowatch-loader");
    thread.setDaemon(true);
    thread.start();
  }
}
