package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/** Decides where a job gets its next transfer: from the selector, or else from a direct server. */
final class SourceChooser {
  /** A source, or null and the time at which to choose again. */
  record Choice(@Nullable Source source, long retryMs) {
    static Choice useSource(Source source) {
      return new Choice(source, Long.MAX_VALUE);
    }

    static Choice waitUntil(long retryMs) {
      return new Choice(null, retryMs);
    }
  }

  /** A piece without a source becomes due this long before its playback time. */
  static final int DUE_MS = 1_000;

  /** With less slack than this beyond a slot's time, one more failure would make the piece late. */
  private static final int CRITICAL_SLACK_MS = 900;

  /** The slack that remains when the job gives up on the selector. */
  private static final int DIRECT_SLACK_MS = 1_200;

  /** The selector always gets this long, enough for one repair request. */
  private static final int MIN_WAIT_MS = 300;

  /** How long after its playback time a piece of the default size waits for a list. */
  private static final int PREFETCH_WAIT_MS = 800;

  /** After this many attempts at a late piece, lists alternate with the direct path. */
  private static final int MAX_LATE_ATTEMPT_COUNT = 4;

  private final SourceSelector selector;
  private final DirectServers directServers;
  private final LinkEstimator link;
  private final TransferEnvironment environment;

  SourceChooser(
      SourceSelector selector,
      DirectServers directServers,
      LinkEstimator link,
      TransferEnvironment environment) {
    this.selector = selector;
    this.directServers = directServers;
    this.link = link;
    this.environment = environment;
  }

  /** The caller must start a transfer from the source that it gets. */
  Choice chooseSource(JobQueue queue, PieceJob job, long nowMs) {
    Source source =
        job.takeStartMark() && selector.isStartDirect() ? directServers.selectServer(nowMs) : null;
    if (source != null) {
      selector.onDirectStart();
      return Choice.useSource(source);
    }
    Attempt attempt = job.getAttempt();
    int receivedBytes = attempt == null ? 0 : environment.getReceivedBytes(attempt.getTransfer());
    long latestStartMs =
        job.getDeadlineMs() - link.estimateTimeMs(job.getMissingBytes() - receivedBytes);
    SourceSelector.Urgency urgency = computeUrgency(job, latestStartMs, nowMs);
    source = acquireListedSource(queue, job, urgency, nowMs);
    if (source == null && (isListUseless(job) || isOriginDue(job, urgency))) {
      source = directServers.selectServer(nowMs);
    }
    if (source != null) {
      return Choice.useSource(source);
    }
    return switch (urgency) {
      case SPECULATIVE -> Choice.waitUntil(job.getPlaybackTimeMs() - Assignment.DEFAULT_LEAD_MS);
      case OPTIONAL -> Choice.waitUntil(job.getPlaybackTimeMs() - DUE_MS);
      case DUE, CRITICAL ->
          job.isSearching()
              ? Choice.waitUntil(Long.MAX_VALUE)
              : chooseDirectServer(job, latestStartMs, nowMs);
    };
  }

  /** An origin stands for a listed server, so it gets a server's lead, and every critical piece. */
  private boolean isOriginDue(PieceJob job, SourceSelector.Urgency urgency) {
    return directServers.hasOrigin()
        && urgency != SourceSelector.Urgency.SPECULATIVE
        && !job.isSearching()
        && (urgency == SourceSelector.Urgency.CRITICAL || selector.isOriginAdvised());
  }

  /** A player counts a wait as a slow link, and the wait would only bring another server. */
  private boolean isListUseless(PieceJob job) {
    return job.isOnDemand()
        && job.getAttemptCount() == 0
        && selector.isStartDirect()
        && !selector.needsPrefetches();
  }

  private static SourceSelector.Urgency computeUrgency(
      PieceJob job, long latestStartMs, long nowMs) {
    return job.getEvidence().hasFailedVerification()
        ? SourceSelector.Urgency.CRITICAL
        : computeUrgency(job.getAttemptCount(), job.getPlaybackTimeMs(), latestStartMs, nowMs);
  }

  static SourceSelector.Urgency computeUrgency(
      int attemptCount, long playbackTimeMs, long latestStartMs, long nowMs) {
    if (attemptCount == 0 && nowMs < playbackTimeMs - DUE_MS) {
      return nowMs < playbackTimeMs - Assignment.DEFAULT_LEAD_MS
          ? SourceSelector.Urgency.SPECULATIVE
          : SourceSelector.Urgency.OPTIONAL;
    }
    boolean isCritical =
        attemptCount >= 2 || (attemptCount == 1 && latestStartMs - nowMs < CRITICAL_SLACK_MS);
    return isCritical ? SourceSelector.Urgency.CRITICAL : SourceSelector.Urgency.DUE;
  }

  /** Returns the latest time at which a job without a source asks a server directly. */
  static long computeDirectMs(long waitingSinceMs, long latestStartMs) {
    return Math.max(waitingSinceMs + MIN_WAIT_MS, latestStartMs - DIRECT_SLACK_MS);
  }

  /**
   * Returns the selector's source, or null if there is none or a server is to be asked directly.
   */
  private @Nullable Source acquireListedSource(
      JobQueue queue, PieceJob job, SourceSelector.Urgency urgency, long nowMs) {
    if (job.getAttemptCount() >= MAX_LATE_ATTEMPT_COUNT
        && nowMs > job.getDeadlineMs()
        && !job.isSearching()
        && directServers.selectServer(nowMs) != null) {
      return null;
    }
    int titleId = job.getTitle().id();
    boolean isRetry = job.getAttemptCount() > 0;
    long neededMs = isRetry ? job.getWaitingSinceMs() : job.getPlaybackTimeMs();
    Source source = selector.acquireSource(titleId, job.getPiece(), urgency, neededMs, nowMs);
    if (source == null) {
      return null;
    }
    // A shard that has no other server lists an unreachable one again.
    if (isRetry && directServers.hasBetterServer(source, nowMs)) {
      selector.releaseSource(source, 0, nowMs);
      return null;
    }
    // Another shard, which has not had the failure report, may list the corrupt peer again.
    Source corruptPeer = job.getEvidence().corruptPeer();
    boolean isCorrupt = corruptPeer != null && source.getSourceId() == corruptPeer.getSourceId();
    if (!isCorrupt && !hasEndedCorruptCopy(source, queue, job)) {
      return source;
    }
    selector.discardSource(source, isCorrupt ? FailureKind.CORRUPT : FailureKind.SUSPECTED, nowMs);
    selector.releaseSource(source, 0, nowMs);
    return selector.acquireSource(titleId, job.getPiece(), urgency, neededMs, nowMs);
  }

  /**
   * Returns whether a peer ended a corrupt stitched copy of another piece than that of {@code job}.
   */
  private static boolean hasEndedCorruptCopy(Source source, JobQueue queue, PieceJob job) {
    for (PieceJob other : queue.jobs) {
      for (Transfer copy : other.getEvidence().corruptCopies()) {
        if (other != job
            && !source.isServer()
            && copy.getSource().getSourceId() == source.getSourceId()) {
          return true;
        }
      }
    }
    return false;
  }

  private Choice chooseDirectServer(PieceJob job, long latestStartMs, long nowMs) {
    long playbackTimeMs = job.getPlaybackTimeMs();
    long listTimeoutMs = selector.findListTimeoutMs(job.getTitle().id(), job.getPiece(), nowMs);
    // A prefetch may wait for a list a little past its playback time, but once that list is
    // overdue, the same wait by every piece would stall playback.
    long earliestMs =
        job.getWaitingSinceMs() < playbackTimeMs
            ? Math.max(playbackTimeMs, Math.min(playbackTimeMs, listTimeoutMs) + PREFETCH_WAIT_MS)
            : playbackTimeMs;
    long directMs =
        Math.min(
            computeDirectMs(job.getWaitingSinceMs(), latestStartMs),
            Math.max(earliestMs, listTimeoutMs));
    if (nowMs < directMs) {
      return Choice.waitUntil(directMs);
    }
    Source server = directServers.selectServer(nowMs);
    if (server != null) {
      return Choice.useSource(server);
    }
    if (directServers.tryRequestDescriptor(nowMs)) {
      environment.requestDescriptor();
    }
    return Choice.waitUntil(nowMs + MIN_WAIT_MS);
  }
}
