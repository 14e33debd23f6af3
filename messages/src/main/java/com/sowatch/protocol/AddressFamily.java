package com.sowatch.protocol;

/** The IP version of an {@link Endpoint}. */
public enum AddressFamily {
  IPV4,
  IPV6;

  public AddressFamily getOtherFamily() {
    return this == IPV4 ? IPV6 : IPV4;
  }
}
