package com.sowatch.tracker.control;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Json;
import com.sowatch.replication.ReplicationException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes one admin request take effect at most once, and never after a later write to the same
 * subject. Each subject has a key in the control table with the ids of its latest requests. A
 * request may change the subject only while that key is not newer than its base revision, which was
 * current when the request was first sent. Not thread-safe.
 */
public final class WriteGuard {
  public static final String BASE_PATH = "/v1/revision";

  static final String KEY_PREFIX = "guards/";
  private static final int RETAINED_ID_COUNT = 8;

  private final String requestId;
  private final long baseRevision;
  private boolean mayHaveCommitted;

  /** A request that wrote a subject's key, and the key's previous revision. */
  private record Claim(String requestId, long previousRevision) {}

  private WriteGuard(String requestId, long baseRevision) {
    this.requestId = requestId;
    this.baseRevision = baseRevision;
  }

  /** Returns the guard of a request that was sent at {@code baseRevision}. */
  public static WriteGuard fromBase(String requestId, long baseRevision) {
    return new WriteGuard(requestId, baseRevision);
  }

  /** Returns the number that a client sends as its base, after waiting as a write does. */
  public static long readBase(ControlStore store) throws InterruptedException {
    store.readLatestRevision();
    return TermHistory.fromTable(store.getCopy()).getPosition();
  }

  /** Returns the guard of {@code call}; status 428 if it lacks a header. */
  public static WriteGuard fromCall(HttpCall call, ControlStore store)
      throws HttpError, InterruptedException {
    WriteGuard guard = fromMembershipCall(call, store);
    try {
      store.getFeatureVersion().completeUpgrade();
    } catch (ReplicationException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    }
    return guard;
  }

  /** Like {@link #fromCall}, also during an upgrade, which may need a tracker's removal. */
  public static WriteGuard fromMembershipCall(HttpCall call, ControlStore store)
      throws HttpError, InterruptedException {
    return fromHeaders(WriteHeaders.fromCall(call, BASE_PATH), store);
  }

  static WriteGuard fromHeaders(WriteHeaders headers, ControlStore store)
      throws HttpError, InterruptedException {
    Long revision = TermHistory.fromTable(store.getCopy()).findRevision(headers.base());
    if (revision == null) {
      store.readLatestRevision();
      revision = TermHistory.fromTable(store.getCopy()).findRevision(headers.base());
    }
    if (revision == null) {
      throw new HttpError(
          409,
          ("%s is %d, which is not in this cluster's recent history; check the state, and repeat"
                  + " the write with a new number from GET %s if it still applies")
              .formatted(AdminClient.BASE_REVISION_HEADER, headers.base(), BASE_PATH));
    }
    return fromBase(headers.requestId(), revision);
  }

  public String getRequestId() {
    return requestId;
  }

  /** See {@link ControlStore.Draft#claimSubject}. */
  boolean claimSubject(ControlStore.Draft draft, String subject) {
    ControlTable.Entry entry = draft.getEntry(KEY_PREFIX + subject);
    List<Claim> claims = parseClaims(entry);
    if (claims.stream().anyMatch(this::isOwnClaim)) {
      return false;
    }
    HttpError refusal = OtherFounding.findRefusal(draft);
    if (refusal != null) {
      throw new UncheckedIOException(refusal);
    }
    // The claim of an attempt with a lost response may have been evicted by later ones.
    boolean isUncommitted = claims.isEmpty() || claims.getLast().previousRevision <= baseRevision;
    if (checkRevision(draft, subject, entry.revision(), isUncommitted)
        && checkRevision(
            draft, "the cluster", draft.getEntry(Transaction.EPOCH_KEY).revision(), true)) {
      draft.putGuardValue(
          entry.key(),
          Json.toText(
              Stream.concat(Stream.of(new Claim(requestId, entry.revision())), claims.stream())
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

  private static UncheckedIOException describeConflict(String subject, boolean isUncommitted) {
    return new UncheckedIOException(
        new HttpError(
            409,
            "another write changed %s after this request was sent; check the state, and repeat the command if it still applies"
                .formatted(subject),
            isUncommitted));
  }
}
