package com.sowatch.tracker.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes one admin request take effect at most once, and never after a later write to the same
 * subject. Each subject has a key in the control table with the ids of its latest requests. A
 * request may change the subject only while that key is not newer than its base revision, which was
 * current when the request was first sent. Not thread-safe.
 */
public final class WriteGuard {
  /** Written by every request, so it is the subject of one that replaces everything. */
  static final String ALL_SUBJECTS = "all";

  private static final String KEY_PREFIX = "guards/";
  private static final int RETAINED_ID_COUNT = 8;

  /** For this long, a request without a base revision is concurrent with other writes. */
  private static final Duration ARRIVAL_WINDOW = Duration.ofMillis(500);

  private final String requestId;
  private final boolean hasClientBase;
  private final BooleanSupplier isInArrivalWindow;
  private long baseRevision;
  private boolean mayHaveCommitted;

  private WriteGuard(
      String requestId,
      long baseRevision,
      boolean hasClientBase,
      BooleanSupplier isInArrivalWindow) {
    this.requestId = requestId;
    this.baseRevision = baseRevision;
    this.hasClientBase = hasClientBase;
    this.isInArrivalWindow = isInArrivalWindow;
  }

  /** Returns the guard of a request whose sender read {@code baseRevision} before sending it. */
  public static WriteGuard fromBase(String requestId, long baseRevision) {
    return new WriteGuard(requestId, baseRevision, true, () -> false);
  }

  /** Returns the guard of {@code call}. A handler calls this before anything that takes time. */
  public static WriteGuard fromCall(HttpCall call, ControlStore store)
      throws HttpError, InterruptedException {
    String requestId = call.findRequestHeader(AdminClient.REQUEST_ID_HEADER);
    String baseText = call.findRequestHeader(AdminClient.BASE_REVISION_HEADER);
    if (requestId == null && baseText == null) {
      return fromArrival(call, store);
    }
    if (requestId == null || baseText == null) {
      throw new IllegalArgumentException(
          "expected both or neither of the headers %s and %s"
              .formatted(AdminClient.REQUEST_ID_HEADER, AdminClient.BASE_REVISION_HEADER));
    }
    checkArgument(
        requestId.matches("[\\w-]{1,64}"),
        "%s must have 1 to 64 letters, digits, hyphens or underscores",
        AdminClient.REQUEST_ID_HEADER);
    checkArgument(
        baseText.matches("\\d{1,18}"),
        "%s must be the number that GET /v1/revision returned",
        AdminClient.BASE_REVISION_HEADER);
    long baseRevision = Long.parseLong(baseText);
    if (baseRevision > store.getCopy().getRevision() && baseRevision > store.readLatestRevision()) {
      throw new HttpError(
          409, "this cluster has not reached the request's base revision " + baseRevision);
    }
    return fromBase(requestId, baseRevision);
  }

  /**
   * The request may have waited in a socket during a pause of this process, so its base is a
   * revision from before any recent pause. The base advances only while the request is provably new
   * and its client still waits.
   */
  private static WriteGuard fromArrival(HttpCall call, ControlStore store)
      throws InterruptedException {
    PauseMonitor.Arrival arrival = store.getPauseMonitor().boundArrival(call.getStartNs());
    long windowEndNs = arrival.earliestNs() + ARRIVAL_WINDOW.toNanos();
    var guard =
        new WriteGuard(
            AdminClient.createRequestId(),
            arrival.revision(),
            false,
            () -> System.nanoTime() - windowEndNs < 0 && !call.isInputClosed());
    // The copy may lack a write that the same client has just made through another tracker.
    var _ = store.getBarrier().awaitConfirmation(ARRIVAL_WINDOW);
    guard.advanceBase(store.getCopy().getRevision());
    return guard;
  }

  public String getRequestId() {
    return requestId;
  }

  /** Returns the guard for the later steps of a request that has started an epoch. */
  public WriteGuard rebaseOnEpoch(ControlStore store) {
    return fromBase(requestId, store.getCopy().getEntry(Transaction.EPOCH_KEY).revision());
  }

  /** See {@link ControlStore.Draft#claimSubject}. */
  boolean claimSubject(ControlStore.Draft draft, String subject) {
    ControlTable.Entry entry = draft.getEntry(KEY_PREFIX + subject);
    List<String> ids = entry.value() == null ? List.of() : List.of(entry.value().split(" "));
    if (ids.contains(requestId)) {
      return false;
    }
    long revision = Math.max(entry.revision(), draft.getEntry(Transaction.EPOCH_KEY).revision());
    advanceBase(revision);
    if (revision > baseRevision) {
      draft.refuseWrites(describeConflict(subject, ids.size() == RETAINED_ID_COUNT));
    } else {
      mayHaveCommitted = true;
      draft.putGuardValue(KEY_PREFIX + ALL_SUBJECTS, requestId);
      draft.putGuardValue(
          entry.key(),
          Stream.concat(Stream.of(requestId), ids.stream())
              .limit(RETAINED_ID_COUNT)
              .collect(Collectors.joining(" ")));
    }
    return true;
  }

  /** {@code revision} must have been read before this call. */
  private void advanceBase(long revision) {
    if (revision > baseRevision && isInArrivalWindow.getAsBoolean()) {
      baseRevision = revision;
    }
  }

  private UncheckedIOException describeConflict(String subject, boolean mayHaveDroppedId) {
    // Status 503 invites a repetition, which without the headers is a new request.
    boolean isRepeatable = !hasClientBase && !(mayHaveCommitted && mayHaveDroppedId);
    return new UncheckedIOException(
        new HttpError(
            isRepeatable ? 503 : 409,
            "another write changed %s after this request was sent; check the state, and repeat the command if it still applies"
                .formatted(subject.equals(ALL_SUBJECTS) ? "the cluster" : subject)));
  }
}
