package com.sowatch.tracker.shard;

import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.TrackerCodec;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Holds a few received datagrams, so that their senders' state can be prefetched together. */
final class DatagramQueue {
  private static final int CAPACITY = 64;

  /** An oversized datagram is truncated to this length, which the codec rejects. */
  private static final int BUFFER_BYTES = Datagrams.MAX_BYTES + 1;

  private final ByteBuffer[] datagrams =
      Stream.generate(() -> ByteBuffer.allocate(BUFFER_BYTES))
          .limit(CAPACITY)
          .toArray(ByteBuffer[]::new);
  private final InetSocketAddress[] origins = new InetSocketAddress[CAPACITY];
  private final long[] peerIds = new long[CAPACITY];
  private final ObjIntConsumer<long[]> prefetcher;
  private final BiConsumer<ByteBuffer, InetSocketAddress> handler;
  private int count;

  /** {@code prefetcher} gets the claimed peer ids and their count, before {@code handler} runs. */
  DatagramQueue(
      ObjIntConsumer<long[]> prefetcher, BiConsumer<ByteBuffer, InetSocketAddress> handler) {
    this.prefetcher = prefetcher;
    this.handler = handler;
  }

  /** Copies {@code datagram}, and drains the queue if it is then full. */
  void addDatagram(ByteBuffer datagram, InetSocketAddress origin) {
    int length = Math.min(datagram.remaining(), BUFFER_BYTES);
    datagram.get(datagram.position(), datagrams[count].clear().limit(length).array(), 0, length);
    peerIds[count] = TrackerCodec.readClaimedPeerId(datagram);
    origins[count] = origin;
    if (++count == CAPACITY) {
      drainDatagrams();
    }
  }

  void drainDatagrams() {
    int drainedCount = count;
    count = 0;
    prefetcher.accept(peerIds, drainedCount);
    for (int i = 0; i < drainedCount; i++) {
      handler.accept(datagrams[i], origins[i]);
    }
  }
}
