package com.sowatch.tracker.control;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.ReplicationException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one admin request take effect at most once, and never after a later write to the same
 * subject. Each subject has a key in the control table with the ids of its latest requests. A
 * request may change the subject only while that key is not newer than its base revision, which was
 * current when the request was first sent. Not thread-safe.
 */
public final class WriteGuard {
  public static final String BASE_PATH = "/v1/revision";
  public static final String REUSED_ID_CODE = "request_id_reused";

  static final String KEY_PREFIX = "guards/";
  private static final int RETAINED_ID_COUNT = 8;

  private final String requestId;
  private final long baseRevision;

  /** The base, the method and the target, which a retry repeats. */
  private final String description;

  private final LongSupplier bodyChecksum;
  private boolean mayHaveCommitted;

  /**
   * A request that wrote a subject's key, and the key's previous revision.
   *
   * @param fingerprint tells a retry from another request with its id; null from dc6fd203
   */
  private record Claim(String requestId, long previousRevision, @Nullable Long fingerprint) {}

  /** {@code requestId} is null if the claim was evicted, or if {@code revision} is 0 for none. */
  record PastWrite(long revision, @Nullable String requestId) {}

  private WriteGuard(
      String requestId, long baseRevision, String description, LongSupplier bodyChecksum) {
    this.requestId = requestId;
    this.baseRevision = baseRevision;
    this.description = description;
    this.bodyChecksum = bodyChecksum;
  }

  /** Returns the guard of a request that was sent at {@code baseRevision}. */
  public static WriteGuard fromBase(String requestId, long baseRevision) {
    return new WriteGuard(requestId, baseRevision, "", () -> 0);
  }

  /** Returns the number that a client sends as its base, after waiting as a write does. */
  public static long readBase(ControlStore store) throws InterruptedException {
    store.readLatestRevision();
    return WriteBases.createBase(store.getCopy());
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
    WriteHeaders headers = WriteHeaders.fromCall(call, BASE_PATH);
    Long revision = WriteBases.findRevision(store.getCopy(), headers.base());
    if (revision == null) {
      store.readLatestRevision();
      revision = WriteBases.findRevision(store.getCopy(), headers.base());
    }
    if (revision == null) {
      throw new HttpError(
          409,
          ("%s is %d, which is not in this cluster's recent history; check the state, and repeat"
                  + " the write with a new number from GET %s if it still applies")
              .formatted(AdminClient.BASE_REVISION_HEADER, headers.base(), BASE_PATH));
    }
    String description = headers.base() + " " + call.getMethod() + " " + call.getRequestTarget();
    return new WriteGuard(headers.requestId(), revision, description, call::getBodyChecksum);
  }

  /** Returns whether {@code entry} is the key of a subject. That of a category is empty. */
  static boolean hasClaims(ControlTable.Entry entry) {
    return entry.key().startsWith(KEY_PREFIX) && entry.value() != null && !entry.value().isEmpty();
  }

  /** Returns a subject's last write up to {@code maxRevision}, or a later one that was evicted. */
  static PastWrite findLastWrite(ControlTable.Entry entry, long maxRevision) {
    long revision = entry.revision();
    for (Claim claim : parseClaims(entry.value())) {
      if (revision <= maxRevision) {
        return new PastWrite(revision, claim.requestId);
      }
      revision = claim.previousRevision;
    }
    return new PastWrite(revision, null);
  }

  public String getRequestId() {
    return requestId;
  }

  /** Returns a number that only this request and its retries have, whatever their bodies. */
  public long hashRequest() {
    return TermHistory.hashText(requestId + " " + description);
  }

  /**
   * Throws if another request with this id has claimed {@code subject}. It is for a handler that
   * finds an earlier result before it has read the body.
   *
   * @param table returns the current entries whose keys have a prefix
   */
  public void checkRetry(Function<String, Map<String, String>> table, String subject) {
    String key = KEY_PREFIX + subject;
    var _ = parseClaims(table.apply(key).get(key)).stream().anyMatch(this::isOwnClaim);
  }

  /** See {@link ControlStore.Draft#claimSubject}. */
  boolean claimSubject(ControlStore.Draft draft, String subject) {
    ControlTable.Entry entry = draft.getEntry(KEY_PREFIX + subject);
    List<Claim> claims = parseClaims(entry.value());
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
              Stream.concat(
                      Stream.of(new Claim(requestId, entry.revision(), computeFingerprint())),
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
    return parseClaims(draft.getValue(KEY_PREFIX + subject)).stream().anyMatch(this::isOwnClaim);
  }

  private boolean checkRevision(
      ControlStore.Draft draft, String subject, long revision, boolean isUncommitted) {
    mayHaveCommitted |= !isUncommitted;
    if (revision > baseRevision) {
      draft.refuseWrites(describeConflict(subject, !mayHaveCommitted));
    }
    return revision <= baseRevision;
  }

  /** Throws if the claim has this id and is of another request, which would pass for a retry. */
  private boolean isOwnClaim(Claim claim) {
    if (!claim.requestId.equals(requestId)) {
      return false;
    }
    if (claim.fingerprint != null && claim.fingerprint != computeFingerprint()) {
      throw new UncheckedIOException(
          new HttpError(
                  409,
                  "an earlier write had the %s %s; use a new id for each write, and repeat one only with the same base and body"
                      .formatted(AdminClient.REQUEST_ID_HEADER, requestId))
              .withCode(REUSED_ID_CODE));
    }
    return true;
  }

  private long computeFingerprint() {
    return TermHistory.hashText(description + " " + bodyChecksum.getAsLong());
  }

  /** Returns the newest first. */
  private static List<Claim> parseClaims(@Nullable String text) {
    return text == null ? List.of() : List.of(Json.MAPPER.readValue(text, Claim[].class));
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
