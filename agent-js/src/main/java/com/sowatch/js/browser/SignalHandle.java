package com.sowatch.js.browser;

import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Signal;
import java.nio.ByteBuffer;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSProperty;

/** Another peer's {@link Signal} as the page sees it. */
public final class SignalHandle {
  final Signal signal;

  SignalHandle(Signal signal) {
    this.signal = signal;
  }

  /** Converts the page's own description. Its ids and its public address are filled in later. */
  static Signal createSignal(Host.Description description) {
    ByteBuffer address = ByteBuffer.wrap(description.getLocalAddress());
    var local = new Endpoint(address.getLong(), address.getLong(), description.getLocalPort());
    boolean hasLocalCandidate =
        local.addressHigh() == 0 ? Connectivity.isLocalEndpoint(local) : local.port() != 0;
    return new Signal(
        0,
        0,
        new Endpoint(0, 0, description.getPort()),
        hasLocalCandidate
            ? new Signal.LocalCandidate(local.addressHigh(), local.addressLow(), local.port())
            : null,
        KeyFingerprint.fromDigest(description.getFingerprint()),
        description.getUsernameFragment(),
        description.getPassword());
  }

  /** Returns the text form of the server-reflexive candidate, whose port is 0 if there is none. */
  @JSExport
  @JSProperty
  public String getEndpoint() {
    return signal.endpoint().toString();
  }

  /** Returns the host candidate as the 18 bytes of an endpoint, whose port is 0 if it is absent. */
  @JSExport
  @JSProperty
  public byte[] getLocalCandidate() {
    Signal.LocalCandidate local = signal.localCandidate();
    return Endpoints.encodeEndpoint(
        local == null
            ? new Endpoint(0, 0, 0)
            : new Endpoint(local.high(), local.low(), local.port()));
  }

  /** Returns the fingerprint in base64. */
  @JSExport
  @JSProperty
  public String getFingerprint() {
    return signal.fingerprint().toString();
  }

  @JSExport
  @JSProperty
  public String getUsernameFragment() {
    return signal.usernameFragment();
  }

  @JSExport
  @JSProperty
  public String getPassword() {
    return signal.password();
  }
}
