package com.sowatch.source.net;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TrackerMessage;

/** Receives a client's authenticated replies, on its transport's event loop. */
public interface ReplyListener {
  void onReply(Reply reply);

  /** A tracker no longer accepts the credential. Called for each exchange until it is renewed. */
  void onCredentialRejected();

  /** An authenticated message that is not a reply. */
  default void onTraversalMessage(TrackerMessage message) {}

  /** A peer's punch, which is not authenticated. */
  default void onPunch(long leaseId, Endpoint origin) {}
}
