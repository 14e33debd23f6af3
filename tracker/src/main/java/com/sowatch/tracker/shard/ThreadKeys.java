package com.sowatch.tracker.shard;

import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.wire.GatewayTrailer;
import com.sowatch.protocol.wire.TrackerCodec;

/** The ciphers of one thread, for its tracker's current key ring. Not thread-safe. */
final class ThreadKeys {
  private final NodeState node;
  private KeyRing keyRing;
  private TrackerCodec codec;
  private GrantChecker grants;
  private GatewayTrailer.Reader trailers;

  ThreadKeys(NodeState node) {
    this.node = node;
    keyRing = node.keyRing;
    codec = new TrackerCodec(keyRing);
    trailers = new GatewayTrailer.Reader(keyRing);
    grants = new GrantChecker(keyRing);
  }

  /** Adopts a new key ring, if there is one. Call before each request. */
  @SuppressWarnings("ReferenceEquality")
  void refreshKeyRing() {
    if (keyRing != node.keyRing) {
      keyRing = node.keyRing;
      codec = new TrackerCodec(keyRing);
      trailers = new GatewayTrailer.Reader(keyRing);
      grants = new GrantChecker(keyRing);
    }
  }

  KeyRing getKeyRing() {
    return keyRing;
  }

  TrackerCodec getCodec() {
    return codec;
  }

  GrantChecker getGrantChecker() {
    return grants;
  }

  GatewayTrailer.Reader getTrailerReader() {
    return trailers;
  }
}
