package com.sowatch.replication;

import java.util.List;
import javax.net.ssl.SSLContext;

/** The TLS identity that every holder of the cluster secret shares. */
@SuppressWarnings("DoNotCallSuggester")
public final class ClusterIdentity {
  public static final int MIN_SECRET_BYTES = 32;

  private ClusterIdentity() {}

  /** Presents the key derived from the first secret, and trusts the keys of all of them. */
  public static ClusterIdentity deriveFromSecrets(List<byte[]> secrets) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /**
   * Returns a TLS 1.3 context for clients and servers. It trusts the cluster's keys under any host
   * name. A server must call {@code setNeedClientAuth(true)}.
   */
  public SSLContext getSslContext() {
    throw new UnsupportedOperationException("not implemented yet");
  }
}
