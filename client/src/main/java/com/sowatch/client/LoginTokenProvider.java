package com.sowatch.client;

import java.io.IOException;

/** Gives the signed-in user's JWT to an {@link HttpAccountClient}. It must be thread-safe. */
@FunctionalInterface
public interface LoginTokenProvider {
  /**
   * Returns an unexpired token. It is called before each request to the account service, and may
   * block. If it throws or takes over 5 s, the previous token is used, so playback continues.
   *
   * @param isRejected whether the service has just rejected the previous token
   */
  String getToken(boolean isRejected) throws IOException;
}
