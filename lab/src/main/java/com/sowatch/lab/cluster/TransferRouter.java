package com.sowatch.lab.cluster;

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
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages of modelled transfers between host groups: through a queue within a process,
 * and through the {@link HostMesh} to other hosts. Host {@code h} runs the groups from {@code h *
 * threadCount}.
 */
final class TransferRouter {
  /** Many seconds of one group's messages. */
  private static final int QUEUE_CAPACITY = 1 << 19;

  /** Limits a group's socket writes, which otherwise approach one a message with many hosts. */
  private static final int MAX_WRITES_PER_MS = 5;

  /** One group's end. Not thread-safe. */
  final class Port {
    private final int thread;
    private final @Nullable IntObjConsumer<ByteBuf> sender;
    private final Int2ObjectHashMap<ByteBuf> batchesByHost = new Int2ObjectHashMap<>();
    private long flushedMs;

    private Port(int thread, @Nullable IntObjConsumer<ByteBuf> sender) {
      this.thread = thread;
      this.sender = sender;
    }

    int getGroupIndex() {
      return hostIndex * inboxes.size() + thread;
    }

    int getGroupCount() {
      return hostCount * inboxes.size();
    }

    void sendMessage(int groupIndex, TransferMessage message) {
      int host = groupIndex / inboxes.size();
      if (host == hostIndex) {
        deliverMessage(message);
      } else {
        TransferCodec.writeFrame(
            message, batchesByHost.computeIfAbsent(host, _ -> ByteBufAllocator.DEFAULT.ioBuffer()));
      }
    }

    /** Sends batches round-robin: each host's every {@code hostCount / MAX_WRITES_PER_MS} ms. */
    void flush(long nowMs) {
      long writeCount = Math.min(hostCount, (nowMs - flushedMs) * MAX_WRITES_PER_MS);
      for (int write = 0; sender != null && write < writeCount; write++) {
        int host = (int) ((flushedMs * MAX_WRITES_PER_MS + hostIndex + write) % hostCount);
        ByteBuf batch = batchesByHost.remove(host);
        if (batch != null) {
          sender.accept(host, batch);
        }
      }
      flushedMs = nowMs;
    }

    void receiveMessages(Consumer<TransferMessage> consumer) {
      inboxes.get(thread).drain(consumer);
    }
  }

  private final int hostIndex;
  private final int hostCount;
  private final RunState state;
  private final List<ManyToOneConcurrentArrayQueue<TransferMessage>> inboxes;

  TransferRouter(int hostIndex, int hostCount, int threadCount, RunState state) {
    this.hostIndex = hostIndex;
    this.hostCount = hostCount;
    this.state = state;
    inboxes =
        Stream.generate(() -> new ManyToOneConcurrentArrayQueue<TransferMessage>(QUEUE_CAPACITY))
            .limit(threadCount)
            .toList();
  }

  /** {@code sender} takes a host index and its frames; it is null if there is one host. */
  Port openPort(int thread, @Nullable IntObjConsumer<ByteBuf> sender) {
    return new Port(thread, sender);
  }

  /** Queues a message for one of this host's groups, from any thread. */
  void deliverMessage(TransferMessage message) {
    int groupIndex = PeerIds.findHostGroup(message.recipientId(), hostCount * inboxes.size());
    if (!inboxes.get(groupIndex % inboxes.size()).offer(message)) {
      state.voidReasons.add("host " + hostIndex + " dropped transfer messages at a full queue");
    }
  }
}
