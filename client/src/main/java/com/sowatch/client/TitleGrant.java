package com.sowatch.client;

import com.sowatch.client.transfer.TitleStatusProbe;
import com.sowatch.client.transfer.TitleStatusProbe.Availability;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.io.Urls;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A viewer's right to one open title. It renews the descriptor, and with it the access pass, and
 * holds back reads that the grant does not cover. Trackers' replies show that the title is not
 * withdrawn; without them, it asks the account service. Thread-safe.
 */
final class TitleGrant extends RenewalTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(TitleGrant.class);

  private static final int MIN_CHECK_INTERVAL_MS = 30_000;
  private static final int MAX_CHECK_INTERVAL_MS = 40_000;

  /** A running process checks more often, so a longer gap means that it was paused or suspended. */
  private static final int MAX_CHECK_GAP_MS = 50_000;

  /** How long reads wait for the first check after such a gap; within a piece's deadline. */
  private static final int HOLD_MS = 2_000;

  /** The time to reach a current tracker after a stale one's refusal, also across a failover. */
  private static final int STALE_WITHDRAWAL_DELAY_MS = 30_000;

  /** A viewer that was playing at a withdrawal must stop within 60 s of it. */
  private static final int MAX_WITHDRAWAL_AGE_MS = 50_000;

  /** A tracker that does not flag its catalogue as stale knows every withdrawal of this age. */
  private static final int MAX_CATALOGUE_LAG_MS = 11_000;

  /** The interval of checks while only servers contradict an account service's withdrawal. */
  private static final int DISPUTED_CHECK_INTERVAL_MS = 15_000;

  /** The time to get a new peer id, if a revoked subject only has the same hash as this one. */
  private static final int REVOCATION_DELAY_MS = 15_000;

  private static final int MIN_REQUEST_SPACING_MS = 5_000;
  private static final int URGENT_REQUEST_SPACING_MS = 2_000;

  private final AccountClient account;
  private final CredentialRenewer credentials;
  private final TitleStatusProbe statusProbe;
  private final long checkIntervalMs =
      MIN_CHECK_INTERVAL_MS + drawJitterMs(MAX_CHECK_INTERVAL_MS - MIN_CHECK_INTERVAL_MS);
  private final long openedMs;
  private volatile TitleDescriptor descriptor;
  private volatile AccessPass pass;
  private volatile boolean isWithdrawn;

  /** The account service's refusal, until a renewal succeeds. */
  private volatile @Nullable AccessRefusedException refusal;

  /** Whether a tracker's refusal of the subject binds. */
  private volatile boolean isRevoked;

  /** When it does, unless a tracker accepts the viewer first or its peer id changes. */
  private long revocationMs = Long.MAX_VALUE;

  /** A descriptor with a higher revocation version proves the undo. */
  private long refusedVersion;

  private Runnable descriptorListener = () -> {};
  private Runnable denialListener = () -> {};
  private boolean isRenewed;
  private long fetchedMs;
  private long expiryMs;
  private long dueMs;

  /** The latest confirmation that the title is not withdrawn, or attempt to get one. */
  private long checkedMs;

  /** When a stale tracker's withdrawal binds, unless a current tracker accepts the pass first. */
  private long staleWithdrawalMs = Long.MAX_VALUE;

  /** The highest record version among the withdrawals behind that deadline. */
  private long staleVersion;

  /** The highest record version at which a server has called the title available. */
  private long serverVersion;

  /** When the latest exchange that a current tracker accepted was first sent. */
  private long confirmedMs = Long.MIN_VALUE;

  private long sentSequence;
  private long sentMs;
  private long holdEndMs = Long.MIN_VALUE;
  private long requestCount;
  private @Nullable String lastFailure;

  /** Fetches the title's descriptor. */
  TitleGrant(
      AccountClient account,
      CredentialRenewer credentials,
      TitleStatusProbe statusProbe,
      String name)
      throws IOException {
    super("the grant of title \"" + name + "\"", credentials.clockMs);
    this.account = account;
    this.credentials = credentials;
    this.statusProbe = statusProbe;
    CredentialRenewer.TimedCredential credential = credentials.getUnexpiredCredential();
    long requestMs = clockMs.getAsLong();
    openedMs = requestMs;
    sentMs = requestMs;
    try {
      descriptor = account.fetchDescriptor(name, credential.credential());
    } catch (CredentialRejectedException e) {
      credentials.replaceCredential(credential);
      credential = credentials.getUnexpiredCredential();
      try {
        descriptor = account.fetchDescriptor(name, credential.credential());
      } catch (CredentialRejectedException repeated) {
        throw convertRepeatedRejection(repeated);
      }
    } catch (IOException e) {
      credentials.requestRenewal(); // An application's own client reports a rejection like this.
      throw e;
    }
    pass = parsePass(descriptor);
    scheduleRenewal(credential, requestMs);
  }

  TitleDescriptor getDescriptor() {
    return descriptor;
  }

  AccessPass getPass() {
    return pass;
  }

  /**
   * The listeners must not block. They also learn of an event before the call.
   *
   * @param onDenied runs when {@link #checkAccess} begins to throw, or throws for a new reason
   */
  synchronized void startRenewals(Runnable onRenewed, Runnable onDenied) {
    descriptorListener = onRenewed;
    denialListener = onDenied;
    startThread();
    if (isDenied()) {
      onDenied.run();
    } else if (isRenewed) {
      onRenewed.run();
    }
  }

  /** Renews at once, for a new credential. */
  synchronized void requestImmediateRenewal() {
    requestCount++;
    dueMs = Long.MIN_VALUE;
    notifyAll();
  }

  /** Renews as soon as the descriptor is a few seconds old. */
  synchronized void requestRenewal() {
    dueMs = Math.min(dueMs, fetchedMs + MIN_REQUEST_SPACING_MS);
    notifyAll();
  }

  /** Renews for a viewer that has no source, also if the previous attempt has failed. */
  synchronized void requestUrgentRenewal() {
    dueMs = Math.min(dueMs, fetchedMs + URGENT_REQUEST_SPACING_MS);
    limitBackoff(URGENT_REQUEST_SPACING_MS);
    notifyAll();
  }

  /** Call before each transmission of an exchange. */
  synchronized void recordExchange(long sequence) {
    if (sequence > sentSequence) {
      sentSequence = sequence;
      sentMs = clockMs.getAsLong();
    }
  }

  /** Handles the reply to an exchange that carried the pass. */
  synchronized void recordReply(Reply reply) {
    RefusalReason reason = reply.refusal() == null ? null : reply.refusal().reason();
    long nowMs = clockMs.getAsLong();
    if (isStaleWithdrawal(reply)) {
      Stamp stamp = Objects.requireNonNull(reply.refusal()).stamp();
      long version = stamp.cookie() == 0 ? Long.MAX_VALUE : stamp.cookie();
      recordStaleWithdrawal(version, nowMs - Timing.discountDrift(stamp.timeMs()), nowMs);
    } else if (reason == RefusalReason.TITLE_WITHDRAWN) {
      recordWithdrawal();
    } else if (reason == RefusalReason.NOT_GRANTED) {
      if (Objects.requireNonNull(reply.refusal()).marksRevocation() && !reply.isCatalogueStale()) {
        recordRevocation(reply.refusal().stamp().timeMs(), nowMs);
      }
      requestRenewal();
    } else if (reason != RefusalReason.NOT_LEADER
        && reason != RefusalReason.NO_QUORUM
        && !reply.isCatalogueStale()
        && !detectGap(nowMs)) {
      // A non-leader may be cut off from the cluster, and after a gap the reply may predate it.
      checkedMs = nowMs;
      confirmedMs = reply.sequence() >= sentSequence ? sentMs : confirmedMs;
      staleWithdrawalMs = Long.MAX_VALUE;
      clearRevocation();
    }
  }

  /** A restore repeats versions, so a descriptor from before the refusal must not overrule it. */
  private void recordRevocation(long version, long nowMs) {
    revocationMs = Math.min(revocationMs, nowMs + REVOCATION_DELAY_MS);
    refusedVersion =
        version == 0 ? Long.MAX_VALUE : Math.max(version, descriptor.revocationVersion());
  }

  private void clearRevocation() {
    revocationMs = Long.MAX_VALUE;
    isRevoked = false;
  }

  /** Handles a withdrawal from no later than {@code withdrawnMs}, which may have been undone. */
  private void recordStaleWithdrawal(long version, long withdrawnMs, long nowMs) {
    if (Math.max(descriptor.stateVersion(), serverVersion) > version
        || confirmedMs > withdrawnMs + MAX_CATALOGUE_LAG_MS) {
      return; // The account service, a server or a current tracker has proved the undo.
    }
    long deadlineMs = nowMs + STALE_WITHDRAWAL_DELAY_MS;
    if (openedMs <= withdrawnMs) {
      deadlineMs = Math.min(deadlineMs, withdrawnMs + MAX_WITHDRAWAL_AGE_MS);
    }
    staleVersion = staleWithdrawalMs == Long.MAX_VALUE ? version : Math.max(staleVersion, version);
    staleWithdrawalMs = Math.min(staleWithdrawalMs, deadlineMs);
    requestRenewal();
    limitBackoff(MIN_REQUEST_SPACING_MS);
  }

  private void enforceDeadlines(long nowMs) {
    if (nowMs >= revocationMs && !isRevoked) {
      isRevoked = true;
      denialListener.run();
    }
    if (nowMs >= staleWithdrawalMs) {
      recordWithdrawal();
    }
  }

  /** Returns whether {@code reply} is a withdrawal from a tracker that may have missed its undo. */
  static boolean isStaleWithdrawal(Reply reply) {
    return reply.isCatalogueStale()
        && reply.refusal() != null
        && reply.refusal().reason() == RefusalReason.TITLE_WITHDRAWN;
  }

  synchronized void recordWithdrawal() {
    if (!isWithdrawn) {
      LOGGER.warn("Playback stops, because title {} is withdrawn", descriptor.title().id());
      isWithdrawn = true;
      denialListener.run();
    }
  }

  private synchronized void recordRefusal(AccessRefusedException exception) {
    // The identity provider may be down, so a rejected login leaves the current pass in use.
    if (exception.isLoginRejected() && clockMs.getAsLong() < expiryMs) {
      return;
    }
    boolean isNew = refusal == null;
    dueMs = Long.MIN_VALUE;
    refusal = exception;
    if (isNew) {
      denialListener.run();
    }
  }

  boolean isWithdrawn() {
    return isWithdrawn;
  }

  /** Returns whether {@link #checkAccess} would throw. */
  boolean isDenied() {
    return isWithdrawn || isRevoked || refusal != null;
  }

  void checkAccess() throws TitleWithdrawnException, AccessRefusedException {
    checkNotWithdrawn();
    AccessRefusedException cause = refusal;
    if (cause != null || isRevoked) {
      String reason =
          cause == null
              ? "the trackers say that this user is revoked"
              : Urls.redactUrls(String.valueOf(cause.getMessage()));
      throw new AccessRefusedException(
          "access to title \"" + descriptor.name() + "\" is refused: " + reason,
          cause != null && cause.isLoginRejected());
    }
  }

  void checkNotWithdrawn() throws TitleWithdrawnException {
    if (isWithdrawn) {
      throw new TitleWithdrawnException("title \"" + descriptor.name() + "\" is withdrawn");
    }
  }

  /** Returns once the title's bytes may be delivered, or the grant is closed. */
  synchronized void awaitAccess(Duration timeout, Channel reader) throws IOException {
    long startNs = System.nanoTime();
    while (!isClosed()) {
      long nowMs = clockMs.getAsLong();
      enforceDeadlines(nowMs);
      checkAccess();
      detectGap(nowMs);
      if (nowMs < expiryMs && nowMs >= holdEndMs) {
        break;
      }
      if (nowMs >= expiryMs
          && Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
        throw new SocketTimeoutException(
            "the grant of title \"%s\" has expired, and its renewal failed: %s"
                .formatted(descriptor.name(), lastFailure == null ? "timed out" : lastFailure));
      }
      try {
        wait(MAX_WAIT_MS / 10);
        if (!isClosed() && !reader.isOpen()) {
          checkNotWithdrawn();
          throw new AsynchronousCloseException();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the title's grant");
      }
    }
    checkNotWithdrawn();
  }

  @Override
  synchronized long getDueMs() {
    long nowMs = clockMs.getAsLong();
    enforceDeadlines(nowMs);
    detectGap(nowMs);
    return Math.min(dueMs, checkedMs + checkIntervalMs);
  }

  @Override
  long getExpiryMs() {
    return refusal == null ? expiryMs : Long.MIN_VALUE;
  }

  @Override
  void renew() throws IOException {
    try {
      verifyStaleWithdrawal();
      renewDescriptorAndCredential();
    } catch (TitleWithdrawnException e) {
      if (e.isStale() && isConfirmedByAServer()) {
        scheduleDisputedCheck();
      } else {
        recordWithdrawal();
      }
    } catch (IOException e) {
      verifyStaleWithdrawal(); // It may have arrived during the request.
      synchronized (this) {
        lastFailure = Urls.redactUrls(String.valueOf(e.getMessage()));
        if (e instanceof AccessRefusedException refused) {
          recordRefusal(refused);
        }
        if (staleWithdrawalMs != Long.MAX_VALUE) {
          recordWithdrawal();
        }
      }
      credentials.requestRenewal(); // Its key may have been removed.
      throw e;
    } finally {
      synchronized (this) {
        checkedMs = clockMs.getAsLong();
        holdEndMs = Long.MIN_VALUE;
        notifyAll();
      }
    }
  }

  /** Drops a stale tracker's withdrawal if a server has a later version of the title's record. */
  private void verifyStaleWithdrawal() throws IOException {
    synchronized (this) {
      if (staleWithdrawalMs == Long.MAX_VALUE) {
        return;
      }
    }
    long version = probeServers().stream().mapToLong(Availability::version).max().orElse(0);
    synchronized (this) {
      serverVersion = Math.max(serverVersion, version);
      if (serverVersion > staleVersion) {
        staleWithdrawalMs = Long.MAX_VALUE;
      }
    }
  }

  /** An account service's 410 has no version, so only a recent confirmation overrules it. */
  private boolean isConfirmedByAServer() throws IOException {
    return probeServers().stream()
        .anyMatch(availability -> availability.ageSeconds() < MAX_CATALOGUE_LAG_MS / 1_000);
  }

  private synchronized void scheduleDisputedCheck() {
    lastFailure = "the account service calls the title withdrawn";
    dueMs = clockMs.getAsLong() + DISPUTED_CHECK_INTERVAL_MS;
  }

  private List<Availability> probeServers() throws IOException {
    return Futures.awaitResult(statusProbe.probeServers(descriptor), Duration.ofMinutes(1));
  }

  /** A 401 is a refusal only if a new credential gets one too. */
  private void renewDescriptorAndCredential() throws IOException {
    CredentialRenewer.TimedCredential credential = credentials.getUnexpiredCredential();
    try {
      renewDescriptor();
    } catch (CredentialRejectedException e) {
      if (e.isStale() || refusal != null) {
        throw e; // Such attempts repeat faster than credentials may be replaced.
      }
      credentials.replaceCredential(credential);
      try {
        renewDescriptor();
      } catch (CredentialRejectedException repeated) {
        throw convertRepeatedRejection(repeated);
      }
    }
  }

  private static IOException convertRepeatedRejection(CredentialRejectedException rejection) {
    return rejection.isStale()
        ? rejection
        : new AccessRefusedException(String.valueOf(rejection.getMessage()));
  }

  private void renewDescriptor() throws IOException {
    long servedRequestCount;
    synchronized (this) {
      checkedMs = clockMs.getAsLong();
      servedRequestCount = requestCount;
    }
    CredentialRenewer.TimedCredential credential = credentials.getUnexpiredCredential();
    long requestMs = clockMs.getAsLong();
    TitleDescriptor renewed = account.renewDescriptor(descriptor, credential.credential());
    if (!renewed.title().equals(descriptor.title())
        || !renewed.manifestDigest().equals(descriptor.manifestDigest())) {
      throw new IOException("the descriptor of title " + descriptor.title().id() + " has changed");
    }
    synchronized (this) {
      AccessPass renewedPass = parsePass(renewed);
      if (renewedPass.viewerId() != pass.viewerId()
          || renewed.revocationVersion() > refusedVersion) {
        clearRevocation();
      }
      pass = renewedPass;
      descriptor = renewed;
      isRenewed = true;
      lastFailure = null;
      refusal = null;
      if (renewed.stateVersion() > staleVersion) {
        staleWithdrawalMs = Long.MAX_VALUE;
      }
      scheduleRenewal(credential, requestMs);
      if (requestCount != servedRequestCount) {
        dueMs = Long.MIN_VALUE;
      }
    }
    descriptorListener.run();
  }

  /** The pass's expiry is read against the credential's, so the device's date does not matter. */
  private void scheduleRenewal(CredentialRenewer.TimedCredential credential, long requestMs) {
    long differenceSeconds =
        pass.expiryEpochSecond() - credential.credential().token().expiryEpochSecond();
    expiryMs =
        Math.min(
            credential.expiryMs() + differenceSeconds * 1_000,
            requestMs + AccessPass.MAX_VALIDITY.toMillis());
    fetchedMs = requestMs;
    checkedMs = Math.max(checkedMs, requestMs);
    dueMs = requestMs + Math.max(MIN_REQUEST_SPACING_MS, (expiryMs - requestMs) / 2);
  }

  /** Starts a check and holds reads if there was none for too long. Returns whether so. */
  private boolean detectGap(long nowMs) {
    if (nowMs - checkedMs <= MAX_CHECK_GAP_MS) {
      return false;
    }
    checkedMs = nowMs;
    holdEndMs = nowMs + HOLD_MS;
    dueMs = Long.MIN_VALUE;
    notifyAll();
    return true;
  }

  private static AccessPass parsePass(TitleDescriptor descriptor) throws IOException {
    try {
      return AccessPass.parse(descriptor.accessPass());
    } catch (IllegalArgumentException e) {
      throw new IOException("invalid descriptor: " + e.getMessage(), e);
    }
  }
}
