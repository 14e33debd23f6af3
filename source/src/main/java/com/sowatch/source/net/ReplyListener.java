package com.sowatch.source.net;

import com.sowatch.protocol.Reply;

/** Receives a client's authenticated replies, on its transport's event loop. */
public interface ReplyListener {
  void onReply(Reply reply);

  /** A tracker no longer accepts the credential. Called for each exchange until it is renewed. */
  void onCredentialRejected();
}
