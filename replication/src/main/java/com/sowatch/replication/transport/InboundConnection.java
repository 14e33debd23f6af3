package com.sowatch.replication.transport;

import com.sowatch.replication.Messenger;
import com.sowatch.replication.ReplicationException;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a connection: checks the hello, then answers requests in any order. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class InboundConnection extends Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);
  private static final int UNKNOWN_SENDER = -1;

  private final String greeting;
  private final Map<String, Messenger.Handler> handlers;
  private int senderId = UNKNOWN_SENDER;

  InboundConnection(Context context, String greeting, Map<String, Messenger.Handler> handlers) {
    super(context);
    this.greeting = greeting;
    this.handlers = handlers;
  }

  /** Runs the handler named {@code name}, and reports every failure through the result. */
  static CompletableFuture<byte[]> invokeHandler(
      Map<String, Messenger.Handler> handlers, int senderId, String name, byte[] request) {
    try {
      Messenger.Handler handler = handlers.get(name);
      if (handler == null) {
        throw new ReplicationException(Transport.NO_HANDLER_PREFIX + name);
      }
      return handler.handleRequest(senderId, request).thenApply(Transport::checkMessageSize);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  String getGreeting() {
    return greeting;
  }

  @Override
  int readPeerId(Frame hello) {
    return Math.toIntExact(hello.id());
  }

  @Override
  boolean targetsRemovedNode(Frame hello) {
    return hello.greetsRemovedNode();
  }

  @Override
  void handleFrame(Channel channel, Frame frame) {
    if (frame.kind() == Frame.Kind.HELLO) {
      if (frame.text().equals(greeting)) {
        senderId = readPeerId(frame);
      }
      // The client compares the greetings too, and can name the mismatch in its log.
      writeFrame(channel, new Frame(Frame.Kind.HELLO, 0, greeting));
    } else if (frame.kind() == Frame.Kind.REQUEST && senderId != UNKNOWN_SENDER) {
      invokeHandler(handlers, senderId, frame.text(), frame.payload())
          .handle((response, failure) ->
              failure == null
                  ? new Frame(Frame.Kind.RESPONSE, frame.id(), "", response)
                  : new Frame(Frame.Kind.FAILURE, frame.id(), Transport.describeFailure(failure)))
          .thenAccept(response -> writeResponse(channel, response));
    }
  }

  private void writeResponse(Channel channel, Frame response) {
    if (channel.isWritable()) {
      writeFrame(channel, response);
    } else {
      channel.close(); // The client has left MAX_QUEUED_BYTES of responses unread.
    }
  }

  @Override
  void handleFailure(Channel channel, String reason) {
    // Anyone can connect, so only the client's end logs at a higher level.
    LOGGER.debug("Closing the connection from {}: {}", channel.remoteAddress(), reason);
  }
}
