package com.sowatch.http;

import com.sowatch.protocol.Role;

/** Who may call a route. */
public enum Access {
  /** Anyone who can connect. */
  PUBLIC,
  /** The bearer of a server's or an operator's credential. */
  SERVER,
  /** The bearer of an operator's credential. */
  OPERATOR;

  boolean allowsRole(Role role) {
    return this == PUBLIC || role == Role.OPERATOR || (this == SERVER && role == Role.SERVER);
  }
}
