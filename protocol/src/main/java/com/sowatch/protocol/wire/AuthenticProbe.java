package com.sowatch.protocol.wire;

import com.sowatch.protocol.Probe;
import com.sowatch.protocol.auth.Credential;

/** A probe whose sender has proved {@code credential}. */
public record AuthenticProbe(Credential credential, Probe probe) implements AuthenticRequest {}
