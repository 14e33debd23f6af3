package com.sowatch.tracker.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Json;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one admin request take effect at most once, and never after a later write to the same
 * subject. Each subject has a key in the control table with the ids of its latest requests. A
 * request may change the subject only while that key is not newer than its base revision, which was
 * current when the request was first sent. Not thread-safe.
 */
public final class WriteGuard {
  static final String KEY_PREFIX = "guards/";
  private static final int RETAINED_ID_COUNT = 8;

  /** For this long, a request without a base revision is concurrent with other writes. */
  private static final Duration ARRIVAL_WINDOW = Duration.ofSeconds(3);

  private static final Duration CLOSE_DETECTION_DELAY = Duration.ofMillis(20);

  private final String requestId;
  private final boolean hasClientBase;
  private final BooleanSupplier isInArrivalWindow;
  private long baseRevision;
  private boolean mayHaveCommitted;

  /** A request that wrote a subject's key, and the key's previous revision. */
  private record Claim(String requestId, long previousRevision, @Nullable Long timeMs) {}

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
    WriteGuard guard = fromBriefCall(call, store);
    if (!guard.hasClientBase) {
      // The copy may lack a write that the same client has just made through another tracker.
      var _ = store.getBarrier().awaitConfirmation(ARRIVAL_WINDOW.dividedBy(3));
      guard.advanceBase(store.getCopy().getRevision());
    }
    return guard;
  }

  /** Like {@link #fromCall}, for a handler that commits at once, within the arrival window. */
  public static WriteGuard fromBriefCall(HttpCall call, ControlStore store)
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
    long baseRevision = parseBaseRevision(baseText);
    if (baseRevision > store.getCopy().getRevision() && baseRevision > store.readLatestRevision()) {
      throw new HttpError(
          409, "this cluster has not reached the request's base revision " + baseRevision);
    }
    return fromBase(requestId, baseRevision);
  }

  static long parseBaseRevision(String baseText) {
    checkArgument(
        baseText.matches("\\d{1,18}"),
        "%s must be the number that GET /v1/revision returned",
        AdminClient.BASE_REVISION_HEADER);
    return Long.parseLong(baseText);
  }

  /**
   * The request may have waited in a socket during a pause of this process, so its base is a
   * revision from before any recent pause. The base advances only while the request is provably new
   * and its client still waits.
   */
  private static WriteGuard fromArrival(HttpCall call, ControlStore store)
      throws InterruptedException {
    // The network may deliver a request long after its client has given up, followed by its FIN.
    Thread.sleep(CLOSE_DETECTION_DELAY);
    PauseMonitor monitor = store.getPauseMonitor();
    PauseMonitor.Arrival arrival =
        call.isInputClosed() ? monitor.getOldestSample() : monitor.boundArrival(call.getStartNs());
    long windowEndNs = arrival.earliestNs() + ARRIVAL_WINDOW.toNanos();
    var guard =
        new WriteGuard(
            AdminClient.createRequestId(),
            arrival.revision(),
            false,
            () -> {
              if (System.nanoTime() - windowEndNs < 0
                  && monitor.hasPausedSince(arrival.earliestNs(), System.nanoTime())) {
                // The listener may not have read yet that the client closed during the pause.
                Uninterruptibles.sleepUninterruptibly(CLOSE_DETECTION_DELAY);
              }
              return !call.isInputClosed() && System.nanoTime() - windowEndNs < 0;
            });
    guard.advanceBase(store.getCopy().getRevision());
    return guard;
  }

  /** For a write that can have no base revision: throws status 503 if its client has given up. */
  public static void checkClientWaits(HttpCall call) {
    Uninterruptibles.sleepUninterruptibly(CLOSE_DETECTION_DELAY);
    if (call.isInputClosed()) {
      throw new UncheckedIOException(
          new HttpError(503, "the client has closed its connection, so the request was abandoned"));
    }
  }

  public String getRequestId() {
    return requestId;
  }

  /**
   * Returns the guard for the later steps of a request that has committed its claim of {@code
   * subject}. Throws status 409 if another request has claimed it since.
   */
  public WriteGuard rebaseOnSubject(ControlStore store, String subject) {
    ControlTable.Entry entry = store.getCopy().getEntry(KEY_PREFIX + subject);
    if (parseClaims(entry).stream().limit(1).noneMatch(this::isOwnClaim)) {
      throw describeConflict(subject, false);
    }
    WriteGuard guard = fromBase(requestId, entry.revision());
    guard.mayHaveCommitted = true;
    return guard;
  }

  /** See {@link ControlStore.Draft#claimSubject}. */
  boolean claimSubject(ControlStore.Draft draft, String subject) {
    ControlTable.Entry entry = draft.getEntry(KEY_PREFIX + subject);
    List<Claim> claims = parseClaims(entry);
    if (claims.stream().anyMatch(this::isOwnClaim)) {
      return false;
    }
    // The claim of an attempt with a lost response may have been evicted by later ones.
    boolean isUncommitted =
        (!hasClientBase && !draft.followsUnknownOutcome)
            || claims.isEmpty()
            || claims.getLast().previousRevision <= baseRevision;
    if (checkRevision(draft, subject, entry.revision(), isUncommitted)
        && checkRevision(
            draft, "the cluster", draft.getEntry(Transaction.EPOCH_KEY).revision(), true)) {
      draft.putGuardValue(
          entry.key(),
          Json.toText(
              Stream.concat(
                      Stream.of(new Claim(requestId, entry.revision(), System.currentTimeMillis())),
                      claims.stream())
                  .limit(RETAINED_ID_COUNT)
                  .toList()));
      int separatorIndex = subject.indexOf('/');
      if (separatorIndex > 0) {
        draft.putGuardValue(KEY_PREFIX + subject.substring(0, separatorIndex + 1), "");
      }
    }
    return true;
  }

  /** Refuses the draft's writes if any subject {@code category/...} is newer than the base. */
  void checkCategory(ControlStore.Draft draft, String category) {
    checkData(
        draft,
        "the " + category.replace('-', ' '),
        draft.getEntry(KEY_PREFIX + category + "/").revision());
  }

  /** After a claim, also refuses the draft's writes if {@code revision} is newer than the base. */
  void checkData(ControlStore.Draft draft, String description, long revision) {
    var _ = checkRevision(draft, description, revision, true);
  }

  boolean hasClaimed(ControlStore.Draft draft, String subject) {
    return parseClaims(draft.getEntry(KEY_PREFIX + subject)).stream().anyMatch(this::isOwnClaim);
  }

  private boolean checkRevision(
      ControlStore.Draft draft, String subject, long revision, boolean isUncommitted) {
    mayHaveCommitted |= !isUncommitted;
    advanceBase(revision);
    if (revision > baseRevision) {
      draft.refuseWrites(describeConflict(subject, !mayHaveCommitted));
    }
    return revision <= baseRevision;
  }

  private boolean isOwnClaim(Claim claim) {
    return claim.requestId.equals(requestId);
  }

  /** Returns the newest first. */
  private static List<Claim> parseClaims(ControlTable.Entry entry) {
    return entry.value() == null
        ? List.of()
        : List.of(Json.MAPPER.readValue(entry.value(), Claim[].class));
  }

  /** {@code revision} must have been read before this call. */
  private void advanceBase(long revision) {
    if (revision > baseRevision && !mayHaveCommitted && isInArrivalWindow.getAsBoolean()) {
      baseRevision = revision;
    }
  }

  private UncheckedIOException describeConflict(String subject, boolean isUncommitted) {
    // Status 503 invites a repetition, which without the headers is a new request.
    return new UncheckedIOException(
        new HttpError(
            isUncommitted && !hasClientBase ? 503 : 409,
            "another write changed %s after this request was sent; check the state, and repeat the command if it still applies"
                .formatted(subject),
            isUncommitted));
  }
}
