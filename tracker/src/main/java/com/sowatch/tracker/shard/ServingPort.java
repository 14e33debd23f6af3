package com.sowatch.tracker.shard;

import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import com.sowatch.tracker.udp.BatchSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * The sockets of one port: its own, and two more on the same address for the NAT tests of RFC 5780.
 *
 * @param alternate the mapping test's second destination, if the cluster has no other
 * @param unsolicited sends the filter test's reflection. No client sends to it
 */
record ServingPort(BatchSocket main, BatchSocket alternate, BatchSocket unsolicited)
    implements AutoCloseable {
  private static final int BATCH_SIZE = 64;

  /** Covers a garbage collection pause at full load. */
  private static final int BUFFER_BYTES = 16 << 20;

  private static final int PROBE_BATCH_SIZE = 16;
  private static final int PROBE_BUFFER_BYTES = 256 << 10;

  static ServingPort bindSockets(InetSocketAddress address) throws IOException {
    var anyPort = new InetSocketAddress(address.getAddress(), 0);
    List<BatchSocket> sockets = new ArrayList<>();
    try {
      sockets.add(new BatchSocket(address, BATCH_SIZE, BUFFER_BYTES));
      sockets.add(new BatchSocket(anyPort, PROBE_BATCH_SIZE, PROBE_BUFFER_BYTES));
      sockets.add(new BatchSocket(anyPort, PROBE_BATCH_SIZE, PROBE_BUFFER_BYTES));
    } catch (IOException e) {
      sockets.forEach(BatchSocket::close);
      throw e;
    }
    return new ServingPort(sockets.get(0), sockets.get(1), sockets.get(2));
  }

  List<BatchSocket> getReadSockets() {
    return List.of(main, alternate);
  }

  /** Counts the datagrams that a full buffer has dropped since the previous call. */
  void recordDrops(DataPlaneMetrics metrics) {
    for (BatchSocket socket : List.of(main, alternate, unsolicited)) {
      synchronized (socket) {
        metrics.drops.addCount(DropCause.RECEIVE_BUFFER_FULL, socket.takeDropCount());
      }
      metrics.drops.addCount(DropCause.SEND_QUEUE_FULL, socket.takeUnsentCount());
    }
  }

  @Override
  public void close() {
    List.of(main, alternate, unsolicited).forEach(BatchSocket::close);
  }
}
