package com.sowatch.source;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import java.util.ArrayList;
import java.util.List;

/** The holdings that a source registers with one shard, in the order of their last change. */
final class HoldingsLog {
  /** A scope's latest value. It is overwritten, because a viewer changes it with every piece. */
  private static final class Change {
    final int scope;
    RangeSet items = RangeSet.EMPTY;
    long sequence;

    /** The most ranges of the scope that the shard may have stored. */
    int maxRangeCount;

    Change(int scope) {
      this.scope = scope;
    }
  }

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

  /**
   * Registers as much of a peer's holding as keeps each prefix of the changes within the limits.
   */
  void putHolding(Holding holding) {
    int otherScopeCount = 0;
    int freeRangeCount = Limits.MAX_PEER_RANGE_TOTAL;
    for (Change change : changes) {
      if (change.scope != holding.scope()) {
        otherScopeCount++;
        freeRangeCount -= change.maxRangeCount;
      }
    }
    int rangeCount = otherScopeCount < Limits.MAX_SCOPE_COUNT ? Math.max(0, freeRangeCount) : 0;
    putWholeHolding(new Holding(holding.scope(), holding.items().keepLongestRanges(rangeCount)));
  }

  /** Registers a holding regardless of the limits for peers, as a server may. */
  void putWholeHolding(Holding holding) {
    int index = findIndex(holding.scope());
    if (holding.items().equals(index < 0 ? RangeSet.EMPTY : changes.get(index).items)) {
      return;
    }
    if (index < 0) {
      changes.add(new Change(holding.scope()));
    } else if (index < changes.size() - 1) {
      changes.add(changes.remove(index));
    }
    latestSequence = counter.takeNext();
    Change change = changes.get(changes.size() - 1);
    change.items = holding.items();
    change.sequence = latestSequence;
    change.maxRangeCount = Math.max(change.maxRangeCount, change.items.getRangeCount());
  }

  /**
   * Numbers every later update above all earlier ones, and returns a bound between them. An
   * incomplete update has the number of its last change, so the pending changes are renumbered too.
   */
  long advanceSequence() {
    long boundSequence = counter.takeNext();
    latestSequence = boundSequence;
    for (Change change : changes) {
      if (change.sequence > acknowledgedSequence) {
        latestSequence = counter.takeNext();
        change.sequence = latestSequence;
      }
    }
    return boundSequence;
  }

  boolean containsScope(int scope) {
    int index = findIndex(scope);
    return index >= 0 && !changes.get(index).items.isEmpty();
  }

  List<Integer> getScopes() {
    return changes.stream()
        .filter(change -> !change.items.isEmpty())
        .map(change -> change.scope)
        .toList();
  }

  /** Returns whether there is no holding, and no eviction left to report. */
  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Returns the oldest unacknowledged changes that fit in one exchange. */
  HoldingsUpdate buildUpdate() {
    int firstIndex = changes.size();
    while (firstIndex > 0 && changes.get(firstIndex - 1).sequence > acknowledgedSequence) {
      firstIndex--;
    }
    List<Holding> holdings = new ArrayList<>(1);
    int byteCount = 0;
    for (int i = firstIndex; i < changes.size(); i++) {
      var holding = new Holding(changes.get(i).scope, changes.get(i).items);
      byteCount += holding.getEncodedLength();
      if (byteCount > Limits.MAX_HOLDINGS_BYTES) {
        return new HoldingsUpdate(
            acknowledgedSequence, changes.get(i - 1).sequence, false, holdings);
      }
      holdings.add(holding);
    }
    return new HoldingsUpdate(acknowledgedSequence, latestSequence, true, holdings);
  }

  void onAcknowledged(long storedSequence) {
    if (storedSequence < acknowledgedSequence) {
      // The shard has expired the record after a long silence.
      restartRegistration();
    } else if (storedSequence > acknowledgedSequence && storedSequence >= firstSequence) {
      acknowledgedSequence = storedSequence;
      changes.removeIf(change -> change.sequence <= storedSequence && change.items.isEmpty());
      for (Change change : changes) {
        if (change.sequence <= storedSequence) {
          change.maxRangeCount = change.items.getRangeCount();
        }
      }
    }
  }

  /** Renumbers everything above any number that the shard may have stored. */
  private void restartRegistration() {
    acknowledgedSequence = 0;
    firstSequence = counter.takeNext();
    changes.forEach(change -> change.sequence = counter.takeNext());
    latestSequence = counter.takeNext();
  }

  private int findIndex(int scope) {
    int index = changes.size() - 1;
    while (index >= 0 && changes.get(index).scope != scope) {
      index--;
    }
    return index;
  }
}
