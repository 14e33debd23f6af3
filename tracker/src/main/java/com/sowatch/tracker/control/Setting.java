package com.sowatch.tracker.control;

import com.sowatch.protocol.io.Json;
import com.sowatch.replication.ReplicationException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A record that is stored as JSON under one key of the control table. Thread-safe. */
public final class Setting<T> {
  private final ControlStore store;
  private final String key;
  private final Class<T> type;
  private final @Nullable T initialValue;
  private volatile @Nullable Revision<T> cached;

  /** A value, and the revision that wrote it. */
  public record Revision<T>(T value, long number) {}

  Setting(ControlStore store, String key, Class<T> type, @Nullable T initialValue) {
    this.store = store;
    this.key = key;
    this.type = type;
    this.initialValue = initialValue;
  }

  public boolean hasValue() {
    return initialValue != null || store.getValue(key) != null;
  }

  /** Returns the local copy's value; throws {@link ReplicationException} if there is none yet. */
  public T getValue() {
    return getRevision().value;
  }

  /** Like {@link #getValue}, with the revision. */
  public Revision<T> getRevision() {
    ControlTable.Entry entry = store.getCopy().getEntry(key);
    Revision<T> revision = cached;
    if (revision == null || revision.number != entry.revision()) {
      revision = new Revision<>(parseValue(entry.value()), entry.revision());
      cached = revision;
    }
    return revision;
  }

  /** Commits an idempotent change of the current value, and returns the result. */
  public T updateValue(UnaryOperator<T> change) throws InterruptedException {
    return store.runTransaction(draft -> applyChange(draft, change));
  }

  /** Commits a request's change of {@code subject} at most once, and returns the current value. */
  public T updateValue(WriteGuard guard, String subject, UnaryOperator<T> change)
      throws InterruptedException {
    return store.runTransaction(
        draft -> applyChange(draft, draft.claimSubject(guard, subject) ? change : value -> value));
  }

  /**
   * Returns whether an earlier attempt of the request has committed its change of {@code subject}.
   */
  public boolean hasCommitted(WriteGuard guard, String subject) throws InterruptedException {
    return store.runTransaction(draft -> guard.hasClaimed(draft, subject));
  }

  /** Adds a change of the current value to {@code draft}, and returns the result. */
  public T applyChange(ControlStore.Draft draft, UnaryOperator<T> change) {
    T oldValue = parseValue(draft.getValue(key));
    T newValue = change.apply(oldValue);
    if (!newValue.equals(oldValue)) {
      draft.putValue(key, Json.toText(newValue));
    }
    return newValue;
  }

  /** Commits a change as the first write of a new epoch. */
  void updateInNewEpoch(UnaryOperator<T> change) throws InterruptedException {
    updateInNewEpoch(change, 0);
  }

  void updateInNewEpoch(UnaryOperator<T> change, long minEpoch) throws InterruptedException {
    store.runTransaction(draft -> {
      draft.putValue(key, Json.toText(change.apply(parseValue(draft.getValue(key)))));
      RoutingVersion.planRecovery(store.getCopy()).forEach(draft::putValue);
      draft.startEpoch(minEpoch);
      return true;
    });
  }

  private T parseValue(@Nullable String text) {
    if (text != null) {
      return Json.MAPPER.readValue(text, type);
    }
    if (initialValue == null) {
      throw new ReplicationException(ControlPlane.UNINITIALIZED_PROBLEM);
    }
    return initialValue;
  }
}
