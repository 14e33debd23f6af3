package com.sowatch.tracker.map;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.WriteGuard;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the map service needs from the control group and the other trackers. */
public interface MapCluster {
  /** The control table in a transaction, which commits only if what it read is still current. */
  interface Table {
    @Nullable String getValue(String key);

    /** Null deletes {@code key}. */
    void putValue(String key, @Nullable String value);

    /** See {@link ControlStore.Draft#claimSubject}. */
    boolean claimSource(WriteGuard guard, String sourceName);

    /** Like {@link #claimSource}, also for the sources that no version has yet. */
    void claimAllSources(WriteGuard guard);

    /** Throws status 503 unless this tracker is a member, since its own copy counts too. */
    List<URI> getPeerUrls() throws HttpError;
  }

  /** One attempt at a transaction. */
  @FunctionalInterface
  interface TransactionBody<T> {
    T runAttempt(Table table) throws IOException;
  }

  /** Returns the admin URL of every member except this tracker. */
  List<URI> getPeerUrls();

  URI getOwnUrl();

  /** Returns null while this tracker is empty. */
  @Nullable String findFoundingId();

  /** Identifies the latest control leader's term that this tracker knows of. */
  long getTermId();

  /** Returns false for a term of another history, and for one that this tracker has yet to see. */
  boolean hasTerm(long termId);

  boolean isControlLeader();

  /** Returns whether a majority of the members answer on the replication port. */
  boolean hasRunningMajority() throws InterruptedException;

  /**
   * Returns the entries of the local replica whose keys start with {@code prefix}; may be stale.
   */
  Map<String, String> readLocalValues(String prefix);

  /** {@code listener} runs after each change of the local replica, and must not block. */
  void addListener(Runnable listener);

  /** Returns a value that reflects every write completed before the call. */
  @Nullable String readLatestValue(String key) throws IOException;

  /** Waits until the local replica has every write completed before the call; 503 otherwise. */
  void confirmLocalValues() throws IOException;

  /** Returns whether a leader has confirmed the local replica since this tracker started. */
  boolean hasConfirmedLocalValues();

  /** Returns whether the local replica is following a leader's changes now. */
  boolean isFollowingLeader();

  /** Throws status 503 while this tracker's disk counts as failed. */
  void checkDisk() throws HttpError;

  WriteGuard createGuard(HttpCall call) throws IOException;

  /** See {@link ControlStore#runTransaction}. After status 503, the outcome is unknown. */
  <T> T runTransaction(TransactionBody<T> body) throws IOException;

  /** Says why this tracker lacks the committed map version; empty once it has that version. */
  void reportProblem(String problem);
}
