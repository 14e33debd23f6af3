package com.sowatch.js.browser;

import com.sowatch.source.UploadGate;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSProperty;

/** A request's passage through the {@link UploadGate}. */
public final class UploadHandle implements UploadGate.Upload {
  private final UploadGate gate;
  private final Host.AbortCallback callback;
  UploadGate.Verdict verdict = UploadGate.Verdict.INVALID_TICKET;
  long endMs;

  UploadHandle(UploadGate gate, Host.AbortCallback callback) {
    this.gate = gate;
    this.callback = callback;
  }

  @Override
  public void abort() {
    callback.abortUpload();
  }

  @JSExport
  @JSProperty
  public String getVerdict() {
    return verdict.name();
  }

  /** Returns when an admitted upload must have ended. */
  @JSExport
  @JSProperty
  public double getEndMs() {
    return (double) endMs;
  }

  @JSExport
  public void releaseSlot() {
    gate.releaseSlot(this);
  }
}
