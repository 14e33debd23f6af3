package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The part of an exchange that says how to reach its sender.
 *
 * @param mappingCookie that of the latest {@link Mapping} from this shard, or 0
 * @param isRendezvousRequested a path has not opened, so the sender's sources need a notice again
 * @param localEndpoint the sender's private IPv4 endpoint, for viewers behind the same router
 * @param keyFingerprint the key with which the sender serves pieces
 * @param relaySlotCount the transfers that the sender can forward at once; 0 if it is no relay
 */
public record Connectivity(
    Reachability reachability,
    long mappingCookie,
    boolean isRendezvousRequested,
    @OptionalField @Nullable Endpoint localEndpoint,
    @OptionalField @Nullable KeyFingerprint keyFingerprint,
    @OptionalField(omitsDefault = true) int relaySlotCount) {
  public static final int MAX_RELAY_SLOT_COUNT = 255;

  public static final Connectivity NONE =
      new Connectivity(Reachability.UNKNOWN, 0, false, null, null);

  public Connectivity {
    checkLocalEndpoint(localEndpoint);
    Arguments.checkRange("relaySlotCount", relaySlotCount, 0, MAX_RELAY_SLOT_COUNT);
  }

  /** Describes a client that is no relay. */
  public Connectivity(
      Reachability reachability,
      long mappingCookie,
      boolean isRendezvousRequested,
      @Nullable Endpoint localEndpoint,
      @Nullable KeyFingerprint keyFingerprint) {
    this(reachability, mappingCookie, isRendezvousRequested, localEndpoint, keyFingerprint, 0);
  }

  /** Returns whether {@code endpoint} may be a {@code localEndpoint}. No such one is public. */
  public static boolean isLocalEndpoint(Endpoint endpoint) {
    int address = (int) endpoint.addressLow();
    return endpoint.getFamily() == AddressFamily.IPV4
        && endpoint.port() != 0
        && (address >>> 24 == 10
            || address >>> 20 == (172 << 4 | 1)
            || address >>> 16 == (192 << 8 | 168)
            || address >>> 22 == (100 << 2 | 1));
  }

  static void checkLocalEndpoint(@Nullable Endpoint endpoint) {
    if (endpoint != null && !isLocalEndpoint(endpoint)) {
      throw new IllegalArgumentException(
          "localEndpoint is " + endpoint + "; expected an RFC 1918 or RFC 6598 address and a port");
    }
  }
}
