package com.sowatch.http;

import com.sowatch.protocol.Role;

/** Who may call a route. */
public enum Access {
  /** Anyone who can connect. */
  PUBLIC,
  /** The bearer of any credential but a viewer's. */
  SERVICE,
  /** The account service, and the bearer of a server's or an operator's credential. */
  ACCOUNT,
  /** The bearer of a server's or an operator's credential. */
  SERVER,
  /** The bearer of an operator's credential. */
  OPERATOR;

  boolean allowsRole(Role role) {
    return switch (role) {
      case OPERATOR -> true;
      case SERVER -> this != OPERATOR;
      case ACCOUNT -> this == ACCOUNT || this == SERVICE || this == PUBLIC;
      case GATEWAY -> this == SERVICE || this == PUBLIC;
      case VIEWER -> this == PUBLIC;
    };
  }
}
