package com.sowatch.protocol;

/**
 * The bits of {@link Exchange#capabilities}. A tracker uses an optional feature only with a client
 * that declares it, and ignores the bits that it does not know.
 */
public final class Capabilities {
  public static final int NONE = 0;

  /** The client answers a hint with an exchange, so it need not poll for better sources. */
  public static final int HINTS = 1;

  /** As a viewer or as a source, the client can dial a {@link Relay}. */
  public static final int RELAYED_PATHS = 2;

  /** The peer follows a {@link TitleMove}. */
  public static final int TITLE_MOVES = 4;

  /** The demanded title has an origin, so the client takes {@link RefusalReason#USE_ORIGIN}. */
  public static final int ORIGIN = 128;

  private Capabilities() {}
}
