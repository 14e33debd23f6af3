package com.sowatch.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries messages between the tasks of consecutive windows, without locks. Each pair of sender and
 * receiver has its own queue, so the order of delivery does not depend on the timing of threads.
 */
final class Mailbox<T> {
  /** By sender, then by receiver. */
  private List<T>[][] outgoing;

  private List<T>[][] incoming;

  Mailbox(int senderCount, int receiverCount) {
    outgoing = createQueues(senderCount, receiverCount);
    incoming = createQueues(senderCount, receiverCount);
  }

  void send(int sender, int receiver, T message) {
    outgoing[sender][receiver].add(message);
  }

  /** Takes what was sent to {@code receiver} in the previous window. Call in every window. */
  void receive(int receiver, Consumer<T> consumer) {
    for (List<T>[] queues : incoming) {
      List<T> queue = queues[receiver];
      if (!queue.isEmpty()) {
        for (int i = 0; i < queue.size(); i++) {
          consumer.accept(queue.get(i));
        }
        queue.clear();
      }
    }
  }

  /** Call between windows. */
  void swapQueues() {
    List<T>[][] drained = incoming;
    incoming = outgoing;
    outgoing = drained;
  }

  @SuppressWarnings("unchecked")
  private static <T> List<T>[][] createQueues(int senderCount, int receiverCount) {
    var queues = (List<T>[][]) new List<?>[senderCount][receiverCount];
    for (List<T>[] row : queues) {
      for (int receiver = 0; receiver < receiverCount; receiver++) {
        row[receiver] = new ArrayList<>();
      }
    }
    return queues;
  }
}
