package com.sowatch.tracker.shard;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.TrackerCodec;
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

  /** The parts are allocated together, so they share cache lines when the entry is handled. */
  private record Entry(ByteBuffer datagram, Endpoint origin, long receivedMs) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final long[] peerIds = new long[GROUP_SIZE];
  private final ObjIntConsumer<long[]> prefetcher;
  private final BiConsumer<ByteBuffer, Endpoint> handler;
  private final Runnable discardListener;

  /** {@code prefetcher} gets the claimed peer ids and their count, before {@code handler} runs. */
  DatagramQueue(
      ObjIntConsumer<long[]> prefetcher,
      BiConsumer<ByteBuffer, Endpoint> handler,
      Runnable discardListener) {
    this.prefetcher = prefetcher;
    this.handler = handler;
    this.discardListener = discardListener;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isFull() {
    return entries.size() == CAPACITY;
  }

  /** Copies {@code datagram}. A full queue discards its oldest one. */
  void addDatagram(ByteBuffer datagram, Endpoint origin, long nowMs) {
    if (isFull()) {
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
    Entry[] group = new Entry[count];
    for (int i = 0; i < count; i++) {
      group[isFifo ? i : count - 1 - i] = isFifo ? entries.removeFirst() : entries.removeLast();
    }
    for (int i = 0; i < count; i++) {
      peerIds[i] = TrackerCodec.readClaimedPeerId(group[i].datagram());
    }
    prefetcher.accept(peerIds, count);
    for (Entry entry : group) {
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
