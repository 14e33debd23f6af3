package com.sowatch.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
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

  private static void copyBytes(Socket source, Socket sink) {
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      source.getInputStream().transferTo(sink.getOutputStream());
    } catch (IOException e) {
      // Either end has closed the connection.
    }
  }
}
