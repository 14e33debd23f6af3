package com.sowatch.tracker.shard;

import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.wire.TrackerCodec.KeyCache;
import com.sowatch.tracker.udp.BatchSocket;
import com.sowatch.tracker.udp.SocketLoop;
import java.io.IOException;

/** Receives and opens a port's datagrams for serving threads that are busy, or that share it. */
final class ReceiverThread implements SocketLoop.Reader, AutoCloseable {
  /** Adds half as much to a request's latency, for about 1% of a core in wake-ups. */
  private static final int READ_PAUSE_MS = 3;

  private static final int MAX_READ_COUNT = ShardRuntime.MAX_READ_COUNT / 4;

  private final RequestReceiver receiver;
  private final SocketLoop loop;

  /** The thread reads nothing until {@link #setSocketReader}. */
  ReceiverThread(NodeState node, String name, PortThreads port) throws IOException {
    var keys = new ThreadKeys(node);
    receiver = new RequestReceiver(node, keys, port, new DatagramWriter(node, keys, port.sockets));
    loop = new SocketLoop(name, port.sockets.getReadSockets(), this);
    loop.setSocketReader(false);
    loop.setReading(true);
  }

  /** Call once, from a serving thread, whose nice value the new thread inherits. */
  void start() {
    loop.start();
  }

  /** May be called from any thread. */
  void setSocketReader(boolean isSocketReader) {
    loop.setSocketReader(isSocketReader);
  }

  @Override
  public boolean readSocket(BatchSocket socket) {
    return receiver.readSocket(socket, MAX_READ_COUNT, this::forwardDatagram);
  }

  @Override
  public void finishRead(boolean areSocketsEmpty) {
    receiver.flush();
    if (areSocketsEmpty) {
      loop.setReading(false);
      loop.scheduleTask(() -> loop.setReading(true), READ_PAUSE_MS);
    }
  }

  /** Call once, from another thread. */
  @Override
  public void close() {
    loop.close();
  }

  private void forwardDatagram(SealedRequest datagram) {
    OpenedRequest request = receiver.openRequest(datagram, KeyCache.EMPTY);
    if (request != null) {
      receiver.forwardRequest(request, null);
    }
    receiver.releaseRequest(datagram);
  }
}
