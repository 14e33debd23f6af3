package com.sowatch.client;

import java.io.IOException;

/** The operator has withdrawn the title, so it can be neither opened nor read. */
public final class TitleWithdrawnException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isStale;

  public TitleWithdrawnException(String message) {
    this(message, false);
  }

  TitleWithdrawnException(String message, boolean isStale) {
    super(message);
    this.isStale = isStale;
  }

  /** Returns whether the account service said that it may have missed an undo. */
  boolean isStale() {
    return isStale;
  }
}
