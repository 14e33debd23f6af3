package com.sowatch.protocol;

/** What a token allows its bearer to do. */
public enum Role {
  VIEWER,
  SERVER,
  OPERATOR,
  /** The account service: it reads the catalogue, and sends no exchanges. */
  ACCOUNT,
  /** A web gateway: it reads the trackers' directory, and attests the addresses of browsers. */
  GATEWAY
}
