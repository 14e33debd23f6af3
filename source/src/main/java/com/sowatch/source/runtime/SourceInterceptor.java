package com.sowatch.source.runtime;

import com.sowatch.protocol.Reply;
import com.sowatch.source.TrackerTransport;
import com.sowatch.source.http.PieceStore;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/**
 * Lets the lab record a running server or viewer, and inject faults into it. Methods are called on
 * event loops, and must not block.
 */
public interface SourceInterceptor {
  SourceInterceptor NONE = new SourceInterceptor() {};

  /** Returns what the agent sends through. Both transports are for {@code eventLoop} only. */
  default TrackerTransport wrapTransport(TrackerTransport network, EventLoop eventLoop) {
    return network;
  }

  /** Passes {@code reply} to {@code agent}: now, later or never. */
  default void interceptReply(Reply reply, Consumer<Reply> agent) {
    agent.accept(reply);
  }

  /** Returns what uploads are read from. */
  default PieceStore wrapStore(PieceStore store) {
    return store;
  }

  /** Called after the upload that this one preempts, if any, has ended. */
  default void onUploadStarted(int titleId, int piece) {}

  /** The same for bytes that a relay forwards. */
  default void onForwardingStarted() {}

  /** Called once for each upload, before another can start in its slot. */
  default void onUploadEnded() {}
}
