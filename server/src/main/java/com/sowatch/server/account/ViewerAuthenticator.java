package com.sowatch.server.account;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccountKeys;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.Token;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies viewers' credentials, by asking a tracker about those that account keys do not cover.
 */
final class ViewerAuthenticator {
  /** Anyone can send a credential that needs a query. */
  private static final int MAX_CONCURRENT_QUERY_COUNT = 32;

  private final Supplier<AccountKeys> keys;
  private final AdminClient admin;
  private final Semaphore queryPermits = new Semaphore(MAX_CONCURRENT_QUERY_COUNT);

  ViewerAuthenticator(Supplier<AccountKeys> keys, AdminClient admin) {
    this.keys = keys;
    this.admin = admin;
  }

  /**
   * Returns the token of a viewer's credential that was valid at {@code time}, or null.
   *
   * @throws HttpError 503 if that cannot be decided now; a new identity would empty the viewer's
   *     cache
   */
  @Nullable Token findViewerToken(@Nullable String text, Instant time) throws HttpError {
    if (text == null) {
      return null;
    }
    try {
      Token token = Credential.parse(text).token();
      if (token.role() != Role.VIEWER) {
        return null;
      }
      token.checkExpiry(time.getEpochSecond());
      if (token.usesAccountSecret()) {
        return keys.get().verifyCredential(text, time).token();
      }
      return verifyAtTracker(text) ? token : null;
    } catch (IllegalArgumentException | RejectedException _) {
      return null;
    }
  }

  private boolean verifyAtTracker(String text) throws HttpError {
    if (!queryPermits.tryAcquire()) {
      throw new HttpError(503, "too many credentials are waiting for the trackers' verification");
    }
    try {
      return admin.verifyViewerCredential(text);
    } catch (IOException _) {
      throw new HttpError(503, "the trackers cannot verify this credential now");
    } finally {
      queryPermits.release();
    }
  }
}
