package com.sowatch.core.runtime;

import com.sowatch.protocol.Hashing;
import java.util.ArrayDeque;
import java.util.Deque;

/** Up to {@link DatagramQueue#CAPACITY} datagrams, counted by a hash of their claimed sender. */
final class CountingDeque<D extends ReceivedDatagram> {
  private static final int BUCKET_COUNT = 2 * DatagramQueue.CAPACITY;

  private final Deque<D> entries = new ArrayDeque<>();
  private final char[] countsByBucket = new char[BUCKET_COUNT];

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int getSize() {
    return entries.size();
  }

  /** The result includes other senders with the same hash. */
  int countSameSender(D datagram) {
    return countsByBucket[findBucket(datagram)];
  }

  void addLast(D datagram) {
    entries.addLast(datagram);
    countsByBucket[findBucket(datagram)]++;
  }

  D getFirst() {
    return entries.getFirst();
  }

  D removeFirst() {
    return decrementCount(entries.removeFirst());
  }

  D removeLast() {
    return decrementCount(entries.removeLast());
  }

  private D decrementCount(D datagram) {
    countsByBucket[findBucket(datagram)]--;
    return datagram;
  }

  private int findBucket(D datagram) {
    return (int) Hashing.mixBits(datagram.getClaimedPeerId()) & (BUCKET_COUNT - 1);
  }
}
