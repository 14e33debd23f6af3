package com.sowatch.tracker.shard;

import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.wire.TrackerCodec.KeyCache;
import com.sowatch.tracker.udp.BatchSocket;
import com.sowatch.tracker.udp.SocketLoop;
import java.io.IOException;

/** Receives and opens a port's datagrams for serving threads that are busy, or that share it. */
final class ReceiverThread implements SocketLoop.Reader, AutoCloseable {
  /** A pause collects about this many datagrams, which then cost five times their wake-up. */
  private static final int TARGET_READ_COUNT = 128;

  // A pause adds half of its length to a request's latency.
  private static final int MIN_PAUSE_MS = 2;
  private static final int MAX_PAUSE_MS = 10;

  private static final int MAX_READ_COUNT = ShardRuntime.MAX_READ_COUNT / 4;

  private final RequestReceiver receiver;
  private final SocketLoop loop;
  private int pauseMs = MAX_PAUSE_MS;

  /** Since the previous pause. */
  private long readCount;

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
      pauseMs =
          Math.clamp(
              (long) pauseMs * TARGET_READ_COUNT / Math.max(1, readCount),
              MIN_PAUSE_MS,
              MAX_PAUSE_MS);
      readCount = 0;
      loop.setReading(false);
      loop.scheduleTask(() -> loop.setReading(true), pauseMs);
    }
  }

  /** Call once, from another thread. */
  @Override
  public void close() {
    loop.close();
  }

  private void forwardDatagram(SealedRequest datagram) {
    readCount++;
    OpenedRequest request = receiver.openRequest(datagram, KeyCache.EMPTY);
    if (request != null) {
      receiver.forwardRequest(request, null);
    }
    receiver.releaseRequest(datagram);
  }
}
