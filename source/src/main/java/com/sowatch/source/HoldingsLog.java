package com.sowatch.source;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/** The holdings that a source registers with one shard, in the order of their last change. */
final class HoldingsLog {
  private record Change(Holding holding, long sequence) {}

  private final List<Change> changes = new ArrayList<>(1);
  private final SequenceCounter counter;

  /** Numbers below this one belong to an earlier registration with the same shard. */
  private long firstSequence;

  private long latestSequence;
  private long acknowledgedSequence;

  HoldingsLog(SequenceCounter counter) {
    this.counter = counter;
    restartRegistration();
  }

  void putHolding(Holding holding) {
    int index = findIndex(holding.scope());
    if (index < 0 ? holding.items().isEmpty() : changes.get(index).holding().equals(holding)) {
      return;
    }
    if (index >= 0) {
      changes.remove(index);
    }
    latestSequence = counter.takeNext();
    changes.add(new Change(holding, latestSequence));
  }

  boolean containsScope(int scope) {
    int index = findIndex(scope);
    return index >= 0 && !changes.get(index).holding().items().isEmpty();
  }

  List<Integer> getScopes() {
    return changes.stream()
        .map(Change::holding)
        .filter(holding -> !holding.items().isEmpty())
        .map(Holding::scope)
        .toList();
  }

  /** Returns whether there is no holding, and no eviction left to report. */
  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Returns the oldest unacknowledged changes that fit in one exchange. */
  HoldingsUpdate buildUpdate() {
    int firstIndex = changes.size();
    while (firstIndex > 0 && changes.get(firstIndex - 1).sequence() > acknowledgedSequence) {
      firstIndex--;
    }
    List<Holding> holdings = new ArrayList<>(1);
    int byteCount = 0;
    for (int i = firstIndex; i < changes.size(); i++) {
      byteCount += changes.get(i).holding().getEncodedLength();
      if (byteCount > Limits.MAX_HOLDINGS_BYTES) {
        return new HoldingsUpdate(
            acknowledgedSequence, changes.get(i - 1).sequence(), false, holdings);
      }
      holdings.add(changes.get(i).holding());
    }
    return new HoldingsUpdate(acknowledgedSequence, latestSequence, true, holdings);
  }

  void onAcknowledged(long storedSequence) {
    if (storedSequence < acknowledgedSequence) {
      // The shard has expired the record after a long silence.
      restartRegistration();
    } else if (storedSequence >= firstSequence) {
      acknowledgedSequence = storedSequence;
      changes.removeIf(
          change -> change.sequence() <= storedSequence && change.holding().items().isEmpty());
    }
  }

  /** Renumbers everything above any number that the shard may have stored. */
  private void restartRegistration() {
    acknowledgedSequence = 0;
    firstSequence = counter.takeNext();
    changes.replaceAll(change -> new Change(change.holding(), counter.takeNext()));
    latestSequence = counter.takeNext();
  }

  private int findIndex(int scope) {
    int index = changes.size() - 1;
    while (index >= 0 && changes.get(index).holding().scope() != scope) {
      index--;
    }
    return index;
  }
}
