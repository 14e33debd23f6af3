package com.sowatch.core.runtime;

import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.Collections;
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
 *
 * <p>A shard ignores an exchange that a later one has overtaken. So what one viewer sends beyond a
 * round of retransmissions keeps its order, and waits behind the other viewers.
 */
final class DatagramQueue<D extends ReceivedDatagram> {
  /** Half of a client's shortest timeout. While the oldest datagram is younger, order is kept. */
  static final int MAX_FIFO_DELAY_MS = 50;

  /** Bounds the memory to about 45 MB of the largest datagrams. */
  static final int CAPACITY = 32_768;

  /** The senders' state is prefetched for this many datagrams together. */
  static final int GROUP_SIZE = 64;

  /** A viewer that has this many datagrams waiting is not merely retransmitting. */
  static final int MAX_COUNT_PER_VIEWER = 8;

  private final CountingDeque<D> serverEntries = new CountingDeque<>();
  private final CountingDeque<D> viewerEntries = new CountingDeque<>();
  private final CountingDeque<D> burstEntries = new CountingDeque<>();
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

  /** A full queue discards the oldest datagram of a burst, or else of its longer part. */
  void addDatagram(D datagram) {
    if (isFull()) {
      CountingDeque<D> longerEntries =
          serverEntries.getSize() > viewerEntries.getSize() ? serverEntries : viewerEntries;
      discardListener.accept((burstEntries.isEmpty() ? longerEntries : burstEntries).removeFirst());
    }
    selectEntries(datagram).addLast(datagram);
  }

  /**
   * Handles up to {@code maxCount} of a group, and discards datagrams whose reply would be late.
   */
  void handleGroup(int maxCount, long nowMs) {
    int count = Math.min(maxCount, GROUP_SIZE);
    discardExpired(serverEntries, nowMs);
    discardExpired(viewerEntries, nowMs);
    discardExpired(burstEntries, nowMs);
    isServersTurn = !isServersTurn;
    int serverShare = (count + (isServersTurn ? 1 : 0)) / 2;
    moveToGroup(serverEntries, Math.max(serverShare, count - viewerEntries.getSize()), nowMs);
    moveToGroup(viewerEntries, count - group.size(), nowMs);
    while (group.size() < count && !burstEntries.isEmpty()) {
      group.add(burstEntries.removeFirst());
    }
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
    while (!burstEntries.isEmpty()) {
      discardListener.accept(burstEntries.removeFirst());
    }
  }

  private CountingDeque<D> selectEntries(D datagram) {
    if (datagram.claimsServerRole()) {
      return serverEntries;
    }
    boolean isBurst =
        viewerEntries.countSameSender(datagram) >= MAX_COUNT_PER_VIEWER
            || (!burstEntries.isEmpty() && burstEntries.countSameSender(datagram) > 0);
    return isBurst ? burstEntries : viewerEntries;
  }

  private int getSize() {
    return serverEntries.getSize() + viewerEntries.getSize() + burstEntries.getSize();
  }

  private void discardExpired(CountingDeque<D> entries, long nowMs) {
    while (getOldestAgeMs(entries, nowMs) >= Timing.REPLY_TIMEOUT_MS) {
      discardListener.accept(entries.removeFirst());
    }
  }

  /** The datagrams keep their order within the group. */
  private void moveToGroup(CountingDeque<D> entries, int maxCount, long nowMs) {
    boolean isFifo = getOldestAgeMs(entries, nowMs) <= MAX_FIFO_DELAY_MS;
    int startIndex = group.size();
    for (int count = Math.min(maxCount, entries.getSize()); count > 0; count--) {
      group.add(isFifo ? entries.removeFirst() : entries.removeLast());
    }
    if (!isFifo) {
      Collections.reverse(group.subList(startIndex, group.size()));
    }
  }

  private long getOldestAgeMs(CountingDeque<D> entries, long nowMs) {
    return entries.isEmpty() ? 0 : nowMs - entries.getFirst().getReceivedMs();
  }
}
