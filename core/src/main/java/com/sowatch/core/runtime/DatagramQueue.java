package com.sowatch.core.runtime;

import com.sowatch.protocol.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Received datagrams that wait for their serving thread, in adaptive LIFO order.
 *
 * <p>A long FIFO queue delays every request beyond its timeout, and the retransmissions then keep
 * it long. Serving the newest first answers most requests before they are retransmitted, and leaves
 * the old ones to spare capacity. See journal/admission.md.
 */
final class DatagramQueue<D extends ReceivedDatagram> {
  /** Half of a client's shortest timeout. While the oldest datagram is younger, order is kept. */
  static final int MAX_FIFO_DELAY_MS = 50;

  /** Bounds the memory to about 45 MB of the largest datagrams. */
  static final int CAPACITY = 32_768;

  /** The senders' state is prefetched for this many datagrams together. */
  static final int GROUP_SIZE = 64;

  private final Deque<D> entries = new ArrayDeque<>();
  private final List<D> group = new ArrayList<>(GROUP_SIZE);
  private final long[] peerIds = new long[GROUP_SIZE];
  private final ObjIntConsumer<long[]> prefetcher;
  private final Consumer<D> handler;
  private final Consumer<D> discardListener;

  /** {@code prefetcher} gets the claimed peer ids and their count, before {@code handler} runs. */
  DatagramQueue(
      ObjIntConsumer<long[]> prefetcher, Consumer<D> handler, Consumer<D> discardListener) {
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

  /** A full queue discards its oldest datagram. */
  void addDatagram(D datagram) {
    if (isFull()) {
      discardOldest();
    }
    entries.addLast(datagram);
  }

  /**
   * Handles up to {@code maxCount} of a group, and discards datagrams whose reply would be late.
   */
  void handleGroup(int maxCount, long nowMs) {
    while (getOldestAgeMs(nowMs) >= Timing.REPLY_TIMEOUT_MS) {
      discardOldest();
    }
    boolean isFifo = getOldestAgeMs(nowMs) <= MAX_FIFO_DELAY_MS;
    int count = Math.min(Math.min(maxCount, GROUP_SIZE), entries.size());
    for (int i = 0; i < count; i++) {
      D datagram = isFifo ? entries.removeFirst() : entries.removeLast();
      group.add(datagram);
      peerIds[i] = datagram.getClaimedPeerId();
    }
    prefetcher.accept(peerIds, count);
    try {
      (isFifo ? group : group.reversed()).forEach(handler);
    } finally {
      group.clear();
    }
  }

  private long getOldestAgeMs(long nowMs) {
    return entries.isEmpty() ? 0 : nowMs - entries.getFirst().getReceivedMs();
  }

  private void discardOldest() {
    discardListener.accept(entries.removeFirst());
  }
}
