package com.sowatch.core.runtime;

import com.sowatch.protocol.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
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
 *
 * <p>Every list may need a server, so servers have a queue of their own. Their role is not
 * authenticated yet, so that queue gets only every second turn while viewers wait.
 */
final class DatagramQueue<D extends ReceivedDatagram> {
  /** Half of a client's shortest timeout. While the oldest datagram is younger, order is kept. */
  static final int MAX_FIFO_DELAY_MS = 50;

  /** Bounds the memory to about 45 MB of the largest datagrams. */
  static final int CAPACITY = 32_768;

  /** The senders' state is prefetched for this many datagrams together. */
  static final int GROUP_SIZE = 64;

  private final Deque<D> viewerEntries = new ArrayDeque<>();
  private final Deque<D> serverEntries = new ArrayDeque<>();
  private final List<D> group = new ArrayList<>(GROUP_SIZE);
  private final long[] peerIds = new long[GROUP_SIZE];
  private final ObjIntConsumer<long[]> prefetcher;
  private final Consumer<D> handler;
  private final Consumer<D> discardListener;
  private boolean isServersTurn;

  /** {@code prefetcher} gets the claimed peer ids and their count, before {@code handler} runs. */
  DatagramQueue(
      ObjIntConsumer<long[]> prefetcher, Consumer<D> handler, Consumer<D> discardListener) {
    this.prefetcher = prefetcher;
    this.handler = handler;
    this.discardListener = discardListener;
  }

  boolean isEmpty() {
    return getSize() == 0;
  }

  boolean isFull() {
    return getSize() == CAPACITY;
  }

  /** A full queue discards the oldest datagram of its longer part. */
  void addDatagram(D datagram) {
    if (isFull()) {
      discardListener.accept(
          (serverEntries.size() > viewerEntries.size() ? serverEntries : viewerEntries)
              .removeFirst());
    }
    (datagram.claimsServerRole() ? serverEntries : viewerEntries).addLast(datagram);
  }

  /**
   * Handles up to {@code maxCount} of a group, and discards datagrams whose reply would be late.
   */
  void handleGroup(int maxCount, long nowMs) {
    int count = Math.min(maxCount, GROUP_SIZE);
    discardExpired(serverEntries, nowMs);
    discardExpired(viewerEntries, nowMs);
    isServersTurn = !isServersTurn;
    int serverShare = (count + (isServersTurn ? 1 : 0)) / 2;
    moveToGroup(serverEntries, Math.max(serverShare, count - viewerEntries.size()), nowMs);
    moveToGroup(viewerEntries, count - group.size(), nowMs);
    for (int i = 0; i < group.size(); i++) {
      peerIds[i] = group.get(i).getClaimedPeerId();
    }
    prefetcher.accept(peerIds, group.size());
    try {
      group.forEach(handler);
    } finally {
      group.clear();
    }
  }

  /** Leaves the datagrams that claim to be servers', which must find a new leader at once. */
  void discardViewers() {
    while (!viewerEntries.isEmpty()) {
      discardListener.accept(viewerEntries.removeFirst());
    }
  }

  private int getSize() {
    return viewerEntries.size() + serverEntries.size();
  }

  private void discardExpired(Deque<D> entries, long nowMs) {
    while (getOldestAgeMs(entries, nowMs) >= Timing.REPLY_TIMEOUT_MS) {
      discardListener.accept(entries.removeFirst());
    }
  }

  /** The datagrams keep their order within the group. */
  private void moveToGroup(Deque<D> entries, int maxCount, long nowMs) {
    boolean isFifo = getOldestAgeMs(entries, nowMs) <= MAX_FIFO_DELAY_MS;
    int startIndex = group.size();
    for (int count = Math.min(maxCount, entries.size()); count > 0; count--) {
      group.add(isFifo ? entries.removeFirst() : entries.removeLast());
    }
    if (!isFifo) {
      Collections.reverse(group.subList(startIndex, group.size()));
    }
  }

  private long getOldestAgeMs(Deque<D> entries, long nowMs) {
    return entries.isEmpty() ? 0 : nowMs - entries.getFirst().getReceivedMs();
  }
}
