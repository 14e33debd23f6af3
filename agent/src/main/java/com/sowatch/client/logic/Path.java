package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Relay;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one endpoint of a peer. It carries the transfers of all leases on that peer.
 */
public final class Path {
  private final long sourceId;
  private final Endpoint endpoint;
  private final @Nullable KeyFingerprint keyFingerprint;
  private final boolean isTcp;
  private @Nullable Relay relay;
  private @Nullable Object attachment;

  /** The peer's latest lease, whose shard forwards signals. */
  long leaseId;

  public Path(
      long sourceId, Endpoint endpoint, @Nullable KeyFingerprint keyFingerprint, boolean isTcp) {
    this.sourceId = sourceId;
    this.endpoint = endpoint;
    this.keyFingerprint = keyFingerprint;
    this.isTcp = isTcp;
  }

  public long getSourceId() {
    return sourceId;
  }

  public Endpoint getEndpoint() {
    return endpoint;
  }

  public @Nullable KeyFingerprint getKeyFingerprint() {
    return keyFingerprint;
  }

  /** Returns whether the path uses TCP, and not QUIC. */
  public boolean isTcp() {
    return isTcp;
  }

  /**
   * Returns the relay at {@link #getEndpoint} with its latest ticket, or null for a direct path.
   */
  public @Nullable Relay getRelay() {
    return relay;
  }

  public void setRelay(@Nullable Relay newRelay) {
    relay = newRelay;
  }

  /** Returns the environment's own state for this path. */
  public @Nullable Object getAttachment() {
    return attachment;
  }

  public void setAttachment(Object newAttachment) {
    attachment = newAttachment;
  }
}
