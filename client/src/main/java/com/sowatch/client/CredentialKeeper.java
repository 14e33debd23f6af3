package com.sowatch.client;

import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a viewer's credential, stores it, and renews it after a third of its validity. */
final class CredentialKeeper implements AutoCloseable {
  /** Receives each renewed credential, on the renewal thread. A failure is retried. */
  interface RenewalHandler {
    void onRenewed(Credential credential, boolean isNewPeerId) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialKeeper.class);

  /** A source accepts tickets under its previous key only, so a key must outlast a lease. */
  private static final long MIN_RENEWAL_SPACING_MS = Timing.LEASE_MS;

  private final AccountClient account;
  private final StateDirectory state;
  private final long storedPeerId;
  private final boolean isRestart;
  private final Semaphore renewalRequests = new Semaphore(0);
  private volatile CredentialGrant grant;
  private @Nullable Thread renewalThread;

  /** A new peer id empties {@code cache}, whose title ids may be another cluster's. */
  CredentialKeeper(AccountClient account, StateDirectory state, PieceCache cache)
      throws IOException {
    this.account = account;
    this.state = state;
    Credential previous = state.readCredential();
    grant = account.fetchCredential(previous);
    storedPeerId = getPeerId();
    isRestart = previous != null && previous.token().peerId() == storedPeerId;
    if (previous != null && !isRestart) {
      LOGGER.warn("The account service issued a new peer id; starting with an empty cache");
      cache.deleteAllTitles();
      state.writeMapVersion(0);
    }
    state.writeCredential(grant.credential());
  }

  Credential getCredential() {
    return grant.credential();
  }

  long getPeerId() {
    return grant.credential().token().peerId();
  }

  /** Returns whether an earlier process had this peer id. */
  boolean isRestart() {
    return isRestart;
  }

  void startRenewals(RenewalHandler handler) {
    renewalThread = DaemonThreads.start("sowatch-renewal", () -> renewUntilClosed(handler));
  }

  /** Does not block. */
  void requestRenewal() {
    if (renewalRequests.availablePermits() == 0) {
      renewalRequests.release();
    }
  }

  @Override
  public void close() {
    if (renewalThread != null) {
      renewalThread.interrupt();
      try {
        renewalThread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void renewUntilClosed(RenewalHandler handler) {
    try {
      while (true) {
        long intervalMs = grant.validitySeconds() * 1_000 / 3;
        long spacingMs = Math.min(MIN_RENEWAL_SPACING_MS, intervalMs);
        // The jitter spreads the viewers that joined together, or that were rejected together.
        long jitterMs = ThreadLocalRandom.current().nextLong(spacingMs / 2 + 1);
        Thread.sleep(spacingMs);
        var unused = renewalRequests.tryAcquire(intervalMs - spacingMs, TimeUnit.MILLISECONDS);
        Thread.sleep(jitterMs);
        try {
          renewCredential(handler);
        } catch (InterruptedIOException e) {
          return;
        } catch (IOException | RuntimeException e) {
          LOGGER.warn("Cannot renew the credential; retrying: {}", e.getMessage());
          requestRenewal();
        }
      }
    } catch (InterruptedException e) {
      LOGGER.debug("Renewals end because the viewer is closing");
    }
  }

  private void renewCredential(RenewalHandler handler) throws IOException {
    CredentialGrant renewed = account.fetchCredential(grant.credential());
    long peerId = renewed.credential().token().peerId();
    boolean isNewPeerId = peerId != getPeerId();
    if (isNewPeerId) {
      LOGGER.warn("The account service no longer knows peer id {}; using {}", getPeerId(), peerId);
    }
    grant = renewed;
    renewalRequests.drainPermits();
    try {
      handler.onRenewed(renewed.credential(), isNewPeerId);
    } finally {
      // A new id may be another cluster's. Without it, the next start resets the stored state.
      if (peerId == storedPeerId) {
        state.writeCredential(renewed.credential());
      }
    }
  }
}
