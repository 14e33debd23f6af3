package com.sowatch.tracker.crypto;

import com.sowatch.protocol.wire.AesGcm;

/** Selects the AES-GCM implementation. */
public final class Ciphers {
  private Ciphers() {}

  /**
   * Returns the JDK's implementation, or Nettle's with {@code -Dsowatch.nettle=true}.
   *
   * <p>Nettle saves 3 to 7% of a serving thread's CPU and half of its allocation
   * (journal/tracker-speed.md). It is off by default because it needs a system library; turn it on
   * for trackers and generators whose CPU limits the number of viewers.
   *
   * @throws IllegalStateException if Nettle is selected and cannot be used
   */
  public static AesGcm createConfigured() {
    if (!Boolean.getBoolean("sowatch.nettle")) {
      return AesGcm.createDefault();
    }
    Nettle.checkLibrary();
    return new NettleAesGcm();
  }
}
