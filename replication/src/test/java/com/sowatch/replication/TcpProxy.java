package com.sowatch.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Forwards loopback connections to a target that a test can withdraw. */
final class TcpProxy implements AutoCloseable {
  private final Supplier<@Nullable InetSocketAddress> target;
  private final ServerSocket listener;
  private final List<Socket> sockets = new ArrayList<>();
  private volatile Duration delay = Duration.ZERO;

  TcpProxy(Supplier<@Nullable InetSocketAddress> target) {
    this.target = target;
    try {
      listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.startVirtualThread(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** Delays each direction by at least {@code newDelay}. */
  void setDelay(Duration newDelay) {
    delay = newDelay;
  }

  /** Closes every connection if the target has been withdrawn. */
  synchronized void closeStaleConnections() {
    if (target.get() == null) {
      sockets.forEach(IOUtils::closeQuietly);
      sockets.clear();
    }
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(listener);
  }

  private void acceptConnections() {
    try {
      while (true) {
        forwardConnection(listener.accept());
      }
    } catch (IOException e) {
      close();
    }
  }

  private synchronized void forwardConnection(Socket client) throws IOException {
    InetSocketAddress address = target.get();
    if (address == null) {
      client.close();
      return;
    }
    var server = new Socket();
    sockets.addAll(List.of(client, server));
    try {
      server.connect(address);
    } catch (IOException e) {
      client.close();
      return;
    }
    Thread.startVirtualThread(() -> copyBytes(client, server));
    Thread.startVirtualThread(() -> copyBytes(server, client));
  }

  private void copyBytes(Socket source, Socket sink) {
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      var buffer = new byte[1 << 16];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        if (!delay.isZero()) {
          Thread.sleep(delay);
        }
        sink.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException e) {
      // Either end has closed the connection.
    }
  }
}
