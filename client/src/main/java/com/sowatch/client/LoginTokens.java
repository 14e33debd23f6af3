package com.sowatch.client;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls a {@link LoginTokenProvider}, and keeps its last token for an outage. Thread-safe. */
final class LoginTokens {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoginTokens.class);

  /** A renewal also checks for a withdrawal, so it must not wait long. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The first call may wait for the user to sign in. */
  private static final Duration FIRST_TIMEOUT = Duration.ofMinutes(10);

  /** The HTTP client's own error for an invalid header would quote the token. */
  private static final Pattern TOKEN = Pattern.compile("[!-~]+");

  private final LoginTokenProvider provider;
  private volatile @Nullable String lastToken;

  LoginTokens(LoginTokenProvider provider) {
    this.provider = provider;
  }

  String fetchToken(boolean isRejected) throws IOException {
    String previous = lastToken;
    var task = new FutureTask<>(() -> provider.getToken(isRejected));
    DaemonThreads.start("sowatch-login", task);
    try {
      String token = Futures.awaitResult(task, previous == null ? FIRST_TIMEOUT : TIMEOUT);
      if (token == null || !TOKEN.matcher(token).matches()) {
        throw new IOException("it is empty, or has characters that a JWT cannot have");
      }
      lastToken = token;
      return token;
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      if (previous == null) {
        throw new IOException("cannot get the login token: " + e.getMessage(), e);
      }
      LOGGER.warn("Cannot get a login token; using the previous one: {}", e.getMessage());
      return previous;
    }
  }
}
