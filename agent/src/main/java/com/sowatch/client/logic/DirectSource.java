package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.ServerAddress;
import org.jspecify.annotations.Nullable;

/** A source that a viewer asks without an assignment. */
public sealed interface DirectSource extends Source {
  @Override
  default boolean isServer() {
    return true;
  }

  /** One of Sowatch's servers. */
  record Server(ServerAddress address) implements DirectSource {
    @Override
    public long getSourceId() {
      return address.serverId();
    }

    @Override
    public Endpoint getEndpoint() {
      return address.endpoint();
    }

    @Override
    public @Nullable KeyFingerprint getKeyFingerprint() {
      return address.keyFingerprint();
    }
  }

  /**
   * An HTTP server outside Sowatch. The environment has its URL, which changes with each signature,
   * and maps a transfer to its files.
   *
   * @param index in the descriptor's origins
   */
  record Origin(int index) implements DirectSource {
    public static final Endpoint NO_ENDPOINT = Endpoint.fromIpv4(0, 0);

    /** No peer or server has a negative id. */
    @Override
    public long getSourceId() {
      return -1L - index;
    }

    @Override
    public Endpoint getEndpoint() {
      return NO_ENDPOINT;
    }

    @Override
    public Object getKey() {
      return this;
    }
  }
}
