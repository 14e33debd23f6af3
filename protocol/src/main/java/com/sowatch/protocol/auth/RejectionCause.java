package com.sowatch.protocol.auth;

/** Why a message or a proof of identity was rejected before it reached any logic. */
public enum RejectionCause {
  /** It cannot be parsed, or a field is out of range. */
  MALFORMED,
  /** It has a protocol version that the receiver does not implement. */
  UNKNOWN_VERSION,
  /** Its key id is not in the receiver's key ring. */
  UNKNOWN_KEY,
  /** Its tag, MAC or session key is wrong. */
  FORGED,
  /** It is authentic, and past its expiry. */
  EXPIRED,
  /** It is authentic, and does not permit the request. */
  WRONG_ROLE
}
