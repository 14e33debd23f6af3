package com.sowatch.protocol.wire;

/** A datagram whose sender has proved its credential. */
public sealed interface AuthenticRequest
    permits AuthorizedExchange, AuthenticProbe, AuthenticSignal, AuthorizedQuery {}
