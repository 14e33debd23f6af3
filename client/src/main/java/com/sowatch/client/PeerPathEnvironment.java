package com.sowatch.client;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.PathEnvironment;
import com.sowatch.client.transfer.PeerPaths;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Ticket;
import org.jspecify.annotations.Nullable;

/** Does the agent's I/O with other peers: punches, paths and relays. */
interface PeerPathEnvironment extends PathEnvironment {
  /** The parts of a viewer that do it. */
  record PathParts(
      PeerSockets sockets,
      LocalDiscovery discovery,
      PeerPaths paths,
      Uploader uploader,
      ViewerInterceptor interceptor) {}

  PathParts getPathParts();

  @Override
  default void sendPunch(Endpoint target, long leaseId, boolean isHopLimited) {
    getPathParts().sockets().sendPunch(target, leaseId, isHopLimited);
  }

  @Override
  default void sendLocalQuery(long sourceId, long nonce) {
    getPathParts().discovery().sendQuery(sourceId, nonce);
  }

  @Override
  default void answerLocalQueries(@Nullable Endpoint localEndpoint) {
    getPathParts().discovery().setLocalEndpoint(localEndpoint);
  }

  @Override
  default boolean openPath(Path path) {
    getPathParts().interceptor().onPathDialed(path);
    getPathParts().paths().openPath(path);
    return false;
  }

  @Override
  default void renewPath(Path path) {
    getPathParts().paths().renewPath(path);
  }

  @Override
  default void dialRelay(Endpoint relay, Ticket ticket) {
    getPathParts().uploader().dialRelay(relay, ticket);
  }

  @Override
  default void closePath(Path path) {
    getPathParts().interceptor().onPathClosed(path);
    getPathParts().paths().closePath(path);
  }
}
