package com.sowatch.client;

import java.io.IOException;

/** The operator has withdrawn the title, so it can be neither opened nor read. */
public final class TitleWithdrawnException extends IOException {
  private static final long serialVersionUID = 1;

  public TitleWithdrawnException(String message) {
    super(message);
  }
}
