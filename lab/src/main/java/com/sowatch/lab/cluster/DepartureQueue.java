package com.sowatch.lab.cluster;

import com.sowatch.lab.network.TimerWheel;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.Datagrams;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds sealed datagrams for their modelled delay. Those with the same tracker, length and
 * departure time form a batch, which the kernel sends for little more than the cost of one.
 */
final class DepartureQueue {
  /** Sends batches. */
  interface Sender {
    /** {@code datagrams} are concatenated, and valid only during the call. */
    void sendBatch(ByteBuffer datagrams, int datagramBytes, InetSocketAddress tracker, long nowMs);
  }

  /** Datagrams are padded to a multiple of this length, so that most of them have the same. */
  static final int LENGTH_MULTIPLE = 256;

  /** A departure moves by at most this time, as often earlier as later. */
  static final int MAX_ROUNDING_MS = 2;

  private static final int INTERVAL_MS = 2 * MAX_ROUNDING_MS + 1;
  private static final int BATCH_BYTES = 32 * LENGTH_MULTIPLE;

  private static final class Destination {
    final InetSocketAddress address;
    final int phaseMs;

    /** By length class, the unsent batch that was started last. */
    final @Nullable Batch[] openBatches = new Batch[getLengthClass(Datagrams.MAX_BYTES) + 1];

    Destination(InetSocketAddress address, int phaseMs) {
      this.address = address;
      this.phaseMs = phaseMs;
    }
  }

  private final class Batch implements TimerWheel.Task {
    final Destination destination;
    final int datagramBytes;
    final long departureMs;
    final ByteBuffer datagrams =
        freeBuffers.isEmpty() ? ByteBuffer.allocate(BATCH_BYTES) : freeBuffers.pop();

    Batch(Destination destination, int datagramBytes, long departureMs) {
      this.destination = destination;
      this.datagramBytes = datagramBytes;
      this.departureMs = departureMs;
    }

    boolean canAppend(int length, long timeMs) {
      return length == datagramBytes && timeMs == departureMs && length <= datagrams.remaining();
    }

    @Override
    public void run(long nowMs) {
      int lengthClass = getLengthClass(datagramBytes);
      if (destination.openBatches[lengthClass] == this) {
        destination.openBatches[lengthClass] = null;
      }
      sender.sendBatch(datagrams.flip(), datagramBytes, destination.address, nowMs);
      freeBuffers.push(datagrams.clear());
    }
  }

  private final Sender sender;
  private final TimerWheel wheel = new TimerWheel();
  private final Map<Endpoint, Destination> destinations = new HashMap<>();
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private final int groupIndex;

  /** {@code groupIndex} staggers the queues, so that a tracker's arrivals stay evenly spread. */
  DepartureQueue(int groupIndex, Sender sender) {
    this.groupIndex = groupIndex;
    this.sender = sender;
  }

  /** Copies {@code datagram}. It never departs before {@code nowMs}. */
  void addDatagram(ByteBuffer datagram, Endpoint tracker, long nowMs, int delayMs) {
    Destination destination = destinations.get(tracker);
    if (destination == null) {
      destination = new Destination(tracker.toSocketAddress(), groupIndex + tracker.port());
      destinations.put(tracker, destination);
    }
    long departureMs = nowMs + delayMs;
    if (delayMs >= MAX_ROUNDING_MS) {
      departureMs += MAX_ROUNDING_MS - (departureMs + destination.phaseMs) % INTERVAL_MS;
    }
    int length = datagram.remaining();
    Batch batch = destination.openBatches[getLengthClass(length)];
    if (batch == null || !batch.canAppend(length, departureMs)) {
      batch = new Batch(destination, length, departureMs);
      destination.openBatches[getLengthClass(length)] = batch;
      wheel.schedule(departureMs, batch);
    }
    batch.datagrams.put(datagram);
  }

  /** Sends the datagrams that depart before {@code endMs}. */
  void sendUntil(long endMs) {
    wheel.runUntil(endMs);
  }

  private static int getLengthClass(int length) {
    return (length - 1) / LENGTH_MULTIPLE;
  }
}
