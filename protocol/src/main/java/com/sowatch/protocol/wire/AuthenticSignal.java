package com.sowatch.protocol.wire;

import com.sowatch.protocol.Signal;
import com.sowatch.protocol.auth.Credential;

/** A signal whose sender has proved {@code credential}. */
public record AuthenticSignal(Credential credential, Signal signal) implements AuthenticRequest {}
