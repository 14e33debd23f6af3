package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What one end of a lease needs to open a WebRTC connection to the other. Each end sends its own to
 * the lease's shard, which forwards it. No field can carry other text into a session description.
 *
 * @param viewerId the lease's viewer, in both directions
 * @param endpoint the server-reflexive candidate, with port 0 if there is none. The shard replaces
 *     the address by the sender's origin
 * @param localCandidate the shard removes it unless both ends have one origin address
 * @param fingerprint the SHA-256 of the sender's DTLS certificate
 */
public record Signal(
    long leaseId,
    long viewerId,
    Endpoint endpoint,
    @Nullable LocalCandidate localCandidate,
    KeyFingerprint fingerprint,
    String usernameFragment,
    String password)
    implements Notice {
  public static final int MAX_USERNAME_FRAGMENT_LENGTH = 32;
  public static final int MAX_PASSWORD_LENGTH = 64;

  /** A host candidate: an mDNS name's UUID or, if {@code high} is 0, a private IPv4 address. */
  public record LocalCandidate(long high, long low, int port) {
    public LocalCandidate {
      Arguments.checkRange("port", port, 1, 65_535);
      if (high == 0) {
        Connectivity.checkLocalEndpoint(new Endpoint(high, low, port));
      }
    }
  }

  public Signal {
    checkIceText("usernameFragment", usernameFragment, 4, MAX_USERNAME_FRAGMENT_LENGTH);
    checkIceText("password", password, 22, MAX_PASSWORD_LENGTH);
  }

  /** Returns the shard that granted the lease. */
  public int getShardId() {
    return (int) (leaseId >>> Ticket.SHARD_ID_SHIFT);
  }

  public Signal withCandidates(Endpoint newEndpoint, @Nullable LocalCandidate newLocalCandidate) {
    return new Signal(
        leaseId, viewerId, newEndpoint, newLocalCandidate, fingerprint, usernameFragment, password);
  }

  /** Checks the grammar of RFC 8839, section 5.4. */
  private static void checkIceText(String name, String text, int minLength, int maxLength) {
    Arguments.checkRange(name + " length", text.length(), minLength, maxLength);
    for (int i = 0; i < text.length(); i++) {
      char symbol = text.charAt(i);
      boolean isLetter = (symbol >= 'A' && symbol <= 'Z') || (symbol >= 'a' && symbol <= 'z');
      if (!isLetter && symbol != '+' && symbol != '/' && (symbol < '0' || symbol > '9')) {
        throw new IllegalArgumentException(
            name + " has the character code " + (int) symbol + "; expected [A-Za-z0-9+/]");
      }
    }
  }
}
