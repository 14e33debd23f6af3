package com.sowatch.protocol;

/** What a token allows its bearer to do. */
public enum Role {
  VIEWER,
  SERVER,
  OPERATOR
}
