package com.sowatch.client;

import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a viewer's credential, stores it, and renews it after a third of its validity. */
final class CredentialRenewer extends RenewalTask {
  /** Receives each renewed credential. It must not block. */
  interface Listener {
    void onRenewed(Credential credential, boolean isNewPeerId);
  }

  /** A credential, with the time of its expiry on the viewer's clock. */
  record TimedCredential(Credential credential, long expiryMs) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialRenewer.class);

  /** A source accepts tickets under its previous key only, so a key must outlast a lease. */
  private static final long MIN_RENEWAL_SPACING_MS = Timing.LEASE_MS;

  private final AccountClient account;
  private final StateWriter stateWriter;
  private final long storedPeerId;
  private final boolean isRestart;
  private final ReentrantLock renewalLock = new ReentrantLock();
  private final Object applyLock = new Object();
  private volatile TimedCredential current;
  private volatile @Nullable Listener listener;
  private long earliestRenewalMs;
  private long dueMs;

  /** A new peer id empties {@code cache}, whose title ids may be another cluster's. */
  CredentialRenewer(
      AccountClient account,
      StateDirectory state,
      PieceCache cache,
      DiskCalls disk,
      LongSupplier clockMs)
      throws IOException {
    super("the credential", clockMs);
    this.account = account;
    stateWriter = new StateWriter(state);
    Credential previous = state.readCredential();
    current = fetchCredential(previous);
    storedPeerId = getPeerId();
    isRestart = previous != null && previous.token().peerId() == storedPeerId;
    if (previous != null && !isRestart) {
      LOGGER.warn("The account service issued a new peer id; starting with an empty cache");
      disk.runCall(
          () -> {
            cache.deleteAllTitles();
            state.writeMapVersion(0);
            return true;
          },
          cache::getProgressCount);
    }
    disk.runCall(() -> {
      state.writeCredential(getCredential());
      return true;
    });
  }

  Credential getCredential() {
    return current.credential();
  }

  /** Renews the credential first if it has expired, as after a suspension. */
  TimedCredential getUnexpiredCredential() throws IOException {
    TimedCredential known = current;
    if (clockMs.getAsLong() >= known.expiryMs()) {
      replaceCredential(known);
    }
    return current;
  }

  long getPeerId() {
    return getCredential().token().peerId();
  }

  /** Returns whether an earlier process had this peer id. */
  boolean isRestart() {
    return isRestart;
  }

  void startRenewals(Listener newListener) {
    listener = newListener;
    startThread();
  }

  /** Renews within 15 s: the jitter spreads the viewers that one outage affects together. */
  void requestRenewal() {
    scheduleRenewal(drawJitterMs(MIN_RENEWAL_SPACING_MS / 2));
  }

  /** Renews at once, unless the credential is new. */
  void recordRejection() {
    scheduleRenewal(0);
  }

  /** Waits for a write to the state directory, but not for the account service. */
  @Override
  public void close() {
    synchronized (applyLock) {
      super.close();
    }
  }

  @Override
  long getDueMs() {
    return dueMs;
  }

  @Override
  long getExpiryMs() {
    return current.expiryMs();
  }

  @Override
  void renew() throws IOException {
    replaceCredential(current);
  }

  private synchronized void scheduleRenewal(long delayMs) {
    dueMs = Math.min(dueMs, Math.max(earliestRenewalMs, clockMs.getAsLong()) + delayMs);
    notifyAll();
  }

  /** Blocks for a new credential, unless {@code previous} has already been replaced. */
  void replaceCredential(TimedCredential previous) throws IOException {
    try {
      renewalLock.lockInterruptibly();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while renewing the credential");
    }
    try {
      if (previous.equals(current)) {
        current = fetchCredential(previous.credential());
        synchronized (applyLock) {
          if (!isClosed()) {
            applyCredential(previous.credential().token().peerId());
          }
        }
      }
    } finally {
      renewalLock.unlock();
    }
  }

  private void applyCredential(long previousPeerId) {
    long peerId = getPeerId();
    if (peerId != previousPeerId) {
      LOGGER.warn(
          "The account service no longer knows peer id {}; using {}", previousPeerId, peerId);
    }
    Listener currentListener = listener;
    if (currentListener != null) {
      currentListener.onRenewed(getCredential(), peerId != previousPeerId);
    }
    // A new id may be another cluster's. Without it, the next start resets the stored state.
    if (peerId == storedPeerId) {
      stateWriter.writeCredential(getCredential());
    }
  }

  private TimedCredential fetchCredential(@Nullable Credential previous) throws IOException {
    long requestMs = clockMs.getAsLong();
    CredentialGrant grant = account.fetchCredential(previous);
    long validityMs = grant.validitySeconds() * 1_000;
    long spacingMs = Math.min(MIN_RENEWAL_SPACING_MS, validityMs / 3);
    synchronized (this) {
      earliestRenewalMs = clockMs.getAsLong() + spacingMs;
      dueMs = Math.max(earliestRenewalMs, requestMs + validityMs / 3) + drawJitterMs(spacingMs / 2);
    }
    return new TimedCredential(grant.credential(), requestMs + validityMs);
  }
}
