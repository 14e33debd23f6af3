package com.sowatch.tracker.shard;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.wire.AuthenticRequest;
import com.sowatch.tracker.udp.LocalEndpoint;

/** An authentic exchange or signal on its way to the thread of its shard. */
final class OpenedRequest implements ClientRequest {
  final AuthenticRequest content;
  final Token token;
  final int shardId;

  /** The ring that authenticated the request. */
  final KeyRing keyRing;

  final Endpoint origin;
  final LocalEndpoint destination;

  /** Of the datagram, in bytes. */
  final int length;

  /** Set when the shard's thread reads the request from its inbox. */
  long receivedMs;

  OpenedRequest(
      AuthenticRequest content,
      Token token,
      int shardId,
      KeyRing keyRing,
      Endpoint origin,
      LocalEndpoint destination,
      int length) {
    this.content = content;
    this.token = token;
    this.shardId = shardId;
    this.keyRing = keyRing;
    this.origin = origin;
    this.destination = destination;
    this.length = length;
  }

  @Override
  public long getClaimedPeerId() {
    return token.peerId();
  }

  @Override
  public boolean claimsServerRole() {
    return token.role() == Role.SERVER;
  }

  @Override
  public long getReceivedMs() {
    return receivedMs;
  }
}
