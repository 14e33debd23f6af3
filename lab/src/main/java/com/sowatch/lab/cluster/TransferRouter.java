package com.sowatch.lab.cluster;

import com.sowatch.lab.network.SourceConditions;
import com.sowatch.lab.network.TransferMessage;
import com.sowatch.lab.workload.PeerIds;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntObjConsumer;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;

/**
 * Carries the messages of modelled transfers between host groups: through a queue within a process,
 * and through the {@link HostMesh} to other hosts. Host {@code h} runs the groups from {@code h *
 * threadCount}.
 */
final class TransferRouter {
  /** Many seconds of one group's messages. */
  private static final int QUEUE_CAPACITY = 1 << 19;

  /** One group's end. Not thread-safe. */
  final class Port {
    private final int thread;

    private Port(int thread) {
      this.thread = thread;
    }

    int getGroupIndex() {
      return hostIndex * inboxes.size() + thread;
    }

    int getGroupCount() {
      return hostCount * inboxes.size();
    }

    SourceConditions getSourceConditions() {
      return sourceConditions;
    }

    void sendMessage(int groupIndex, TransferMessage message) {
      queueMessage(groupIndex, message);
    }

    void receiveMessages(Consumer<TransferMessage> consumer) {
      inboxes.get(thread).drain(consumer);
    }
  }

  private final int hostIndex;
  private final int hostCount;
  private final RunState state;
  private final List<ManyToOneConcurrentArrayQueue<TransferMessage>> inboxes;
  private final ManyToOneConcurrentArrayQueue<TransferMessage> outbox =
      new ManyToOneConcurrentArrayQueue<>(QUEUE_CAPACITY);
  private final HostGrid grid;
  private final SourceConditions sourceConditions;

  TransferRouter(int hostIndex, int hostCount, int threadCount, RunState state) {
    this.hostIndex = hostIndex;
    this.hostCount = hostCount;
    this.state = state;
    grid = new HostGrid(hostCount);
    sourceConditions = new SourceConditions(threadCount);
    inboxes =
        Stream.generate(() -> new ManyToOneConcurrentArrayQueue<TransferMessage>(QUEUE_CAPACITY))
            .limit(threadCount)
            .toList();
  }

  Port openPort(int thread) {
    return new Port(thread);
  }

  /** Queues a message from another host for its group or for its next hop, from any thread. */
  void routeMessage(TransferMessage message) {
    queueMessage(findGroup(message), message);
  }

  int getFlushIntervalMs() {
    return grid.getFlushIntervalMs();
  }

  /** Passes each next hop's index and frames to {@code sender}. Only one thread may call it. */
  void flushMessages(IntObjConsumer<ByteBuf> sender) {
    var batchesByHost = new Int2ObjectHashMap<ByteBuf>();
    outbox.drain(message -> {
      int nextHop = grid.findNextHop(hostIndex, findGroup(message) / inboxes.size());
      TransferCodec.writeFrame(
          message,
          batchesByHost.computeIfAbsent(nextHop, _ -> ByteBufAllocator.DEFAULT.ioBuffer()));
    });
    batchesByHost.forEachInt(sender);
  }

  private int findGroup(TransferMessage message) {
    return PeerIds.findHostGroup(message.recipientId(), hostCount * inboxes.size());
  }

  private void queueMessage(int groupIndex, TransferMessage message) {
    boolean isLocal = groupIndex / inboxes.size() == hostIndex;
    if (!(isLocal ? inboxes.get(groupIndex % inboxes.size()) : outbox).offer(message)) {
      state.voidReasons.add("host " + hostIndex + " dropped transfer messages at a full queue");
    }
  }
}
