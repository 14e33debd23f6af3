package com.sowatch.core.runtime;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Reply;
import java.util.ArrayList;
import java.util.List;

/** Holds the replies of one batch until it commits. A buffer that is dropped sends nothing. */
public interface ReplyBuffer {
  void addReply(Sender recipient, Reply reply);

  /** Sends the replies by the transport's next flush. The buffer must not be used again. */
  void sendReplies();

  /** Returns a buffer for a transport that does not encode its replies. */
  static ReplyBuffer createUnencoded(ClientTransport<?> transport) {
    List<Runnable> sendTasks = new ArrayList<>();
    return new ReplyBuffer() {
      @Override
      public void addReply(Sender recipient, Reply reply) {
        sendTasks.add(() -> transport.sendReply(recipient, reply));
      }

      @Override
      public void sendReplies() {
        sendTasks.forEach(Runnable::run);
      }
    };
  }
}
