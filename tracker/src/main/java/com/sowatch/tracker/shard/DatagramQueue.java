package com.sowatch.tracker.shard;

import com.sowatch.protocol.Timing;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.TrackerCodec;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;

/**
 * Received datagrams that wait for their serving thread, in adaptive LIFO order.
 *
 * <p>A long FIFO queue delays every request beyond its timeout, and the retransmissions then keep
 * it long. Serving the newest first answers most requests before they are retransmitted, and leaves
 * the old ones to spare capacity. See journal/admission.md.
 */
final class DatagramQueue {
  /** Half of a client's shortest timeout. While the oldest datagram is younger, order is kept. */
  static final int MAX_FIFO_DELAY_MS = 50;

  /** Bounds the memory to about 45 MB of the largest datagrams. */
  static final int CAPACITY = 32_768;

  /** The senders' state is prefetched for this many datagrams together. */
  static final int GROUP_SIZE = 64;

  private record Entry(ByteBuffer datagram, InetSocketAddress origin, long receivedMs) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Deque<Entry> group = new ArrayDeque<>(GROUP_SIZE);
  private final long[] peerIds = new long[GROUP_SIZE];
  private final ObjIntConsumer<long[]> prefetcher;
  private final BiConsumer<ByteBuffer, InetSocketAddress> handler;
  private final Runnable discardListener;

  /** {@code prefetcher} gets the claimed peer ids and their count, before {@code handler} runs. */
  DatagramQueue(
      ObjIntConsumer<long[]> prefetcher,
      BiConsumer<ByteBuffer, InetSocketAddress> handler,
      Runnable discardListener) {
    this.prefetcher = prefetcher;
    this.handler = handler;
    this.discardListener = discardListener;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Copies {@code datagram}. A full queue discards its oldest one. */
  void addDatagram(ByteBuffer datagram, InetSocketAddress origin, long nowMs) {
    if (entries.size() == CAPACITY) {
      discardOldest();
    }
    // An oversized datagram is truncated to a length that the codec rejects.
    byte[] copy = new byte[Math.min(datagram.remaining(), Datagrams.MAX_BYTES + 1)];
    datagram.get(datagram.position(), copy);
    entries.addLast(new Entry(ByteBuffer.wrap(copy), origin, nowMs));
  }

  /** Handles up to {@link #GROUP_SIZE} datagrams, and discards those whose reply would be late. */
  void handleGroup(long nowMs) {
    while (getOldestAgeMs(nowMs) >= Timing.REPLY_TIMEOUT_MS) {
      discardOldest();
    }
    boolean isFifo = getOldestAgeMs(nowMs) <= MAX_FIFO_DELAY_MS;
    int count = Math.min(GROUP_SIZE, entries.size());
    for (int i = 0; i < count; i++) {
      Entry entry = isFifo ? entries.removeFirst() : entries.removeLast();
      peerIds[i] = TrackerCodec.readClaimedPeerId(entry.datagram());
      group.add(entry);
    }
    prefetcher.accept(peerIds, count);
    while (!group.isEmpty()) {
      Entry entry = isFifo ? group.removeFirst() : group.removeLast();
      handler.accept(entry.datagram(), entry.origin());
    }
  }

  private long getOldestAgeMs(long nowMs) {
    return entries.isEmpty() ? 0 : nowMs - entries.getFirst().receivedMs();
  }

  private void discardOldest() {
    entries.removeFirst();
    discardListener.run();
  }
}
