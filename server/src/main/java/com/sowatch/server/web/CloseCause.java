package com.sowatch.server.web;

import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import java.util.concurrent.ThreadLocalRandom;

/** Why a gateway ends a connection. A page cannot read an HTTP status, so each is a close frame. */
enum CloseCause {
  FULL(1_013, 10_000),
  ADDRESS_FULL(1_013, 30_000),
  /** No tracker is known or answers, or the trackers refuse the gateway's credential. */
  NOT_READY(1_013, 4_000),
  /** The queue of datagrams to trackers, or that of handshakes, is full. */
  OVERLOADED(1_013, 4_000),
  STOPPING(1_012, 500),
  RATE_LIMITED(1_008, 4_000),
  SLOW_READER(1_008, 1_000),
  MALFORMED(1_003, 10_000),
  IDLE(1_000, 0);

  private final int code;
  private final int meanRetryMs;

  CloseCause(int code, int meanRetryMs) {
    this.code = code;
    this.meanRetryMs = meanRetryMs;
  }

  /** The frame's reason is a jittered retry time in milliseconds. */
  CloseWebSocketFrame createFrame() {
    int retryMs = meanRetryMs / 2 + ThreadLocalRandom.current().nextInt(meanRetryMs + 1);
    return new CloseWebSocketFrame(code, Integer.toString(retryMs));
  }
}
