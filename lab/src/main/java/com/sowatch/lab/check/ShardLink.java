package com.sowatch.lab.check;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's exchanges with one shard, and what the shard has acknowledged to it. */
final class ShardLink {
  /** Holdings outlast silence by at least this long. */
  private static final int RETENTION_MS = 300_000;

  final int shardId;

  /** The latest exchange, until a leader has answered it. */
  @Nullable Exchange pendingExchange;

  long latestSequence;
  long firstSentMs;

  /** Exchanges above this number carry a change of slots that has not been acknowledged. */
  long slotsChangedSequence = Long.MAX_VALUE;

  /** The source's latest echo that was acknowledged as fresh, unless it has been silent since. */
  Stamp freshEcho = Stamp.NONE;

  int auditedFaultCount;
  @Nullable Audit audit;

  private long acknowledgedSequence;
  private long acknowledgedSentMs;

  /** The non-empty scopes that the shard must have, unless it has applied a later value. */
  private List<Holding> acknowledged = List.of();

  /** The later values. */
  private List<Holding> unacknowledged = List.of();

  ShardLink(int shardId, int auditedFaultCount) {
    this.shardId = shardId;
    this.auditedFaultCount = auditedFaultCount;
  }

  boolean hasAcknowledgedHoldings() {
    return acknowledgedSequence > 0;
  }

  /** Returns a copy of the holdings state, which later exchanges do not change. */
  ShardLink copyHoldings() {
    var copy = new ShardLink(shardId, auditedFaultCount);
    copy.acknowledgedSequence = acknowledgedSequence;
    copy.acknowledgedSentMs = acknowledgedSentMs;
    copy.acknowledged = acknowledged;
    copy.unacknowledged = unacknowledged;
    return copy;
  }

  /** Returns the scopes that {@code update} changes, those that it clears by omission included. */
  List<Holding> listChanges(HoldingsUpdate update) {
    if (update.baseSequence() > 0 || (acknowledged.isEmpty() && unacknowledged.isEmpty())) {
      return update.holdings();
    }
    Stream<Holding> cleared =
        Stream.concat(acknowledged.stream(), unacknowledged.stream())
            .filter(holding -> !containsScope(update.holdings(), holding.scope()))
            .map(holding -> new Holding(holding.scope(), RangeSet.EMPTY));
    return Stream.concat(cleared, update.holdings().stream()).distinct().toList();
  }

  void onChangesSent(List<Holding> changes) {
    unacknowledged =
        unacknowledged.isEmpty()
            ? changes
            : Stream.concat(unacknowledged.stream(), changes.stream()).distinct().toList();
  }

  void onUpdateAcknowledged(HoldingsUpdate update, List<Holding> changes) {
    acknowledgedSequence = update.sequence();
    acknowledgedSentMs = firstSentMs;
    if (!changes.isEmpty()) {
      List<Holding> next = new ArrayList<>(acknowledged.size());
      for (Holding holding : acknowledged) {
        if (!containsScope(changes, holding.scope())) {
          next.add(holding);
        }
      }
      for (Holding holding : changes) {
        if (!holding.items().isEmpty()) {
          next.add(holding);
        }
      }
      acknowledged = next;
    }
    unacknowledged =
        update.isComplete()
            ? List.of()
            : unacknowledged.stream()
                .filter(holding -> !containsScope(changes, holding.scope()))
                .toList();
  }

  /** Returns what is wrong with the sequence number that the shard says it stored, or null. */
  @Nullable String findSequenceLoss(long storedSequence, long nowMs) {
    if (storedSequence >= acknowledgedSequence || (storedSequence == 0 && mayBeExpired(nowMs))) {
      return null;
    }
    return "holdings sequence %d was acknowledged for the exchange of %d ms, but %d is stored"
        .formatted(acknowledgedSequence, acknowledgedSentMs, storedSequence);
  }

  /** Returns what is wrong with the holdings that an audit returned, or null. */
  @Nullable String findHoldingsLoss(List<Holding> stored, long nowMs) {
    if (stored.isEmpty() && mayBeExpired(nowMs)) {
      return null;
    }
    Stream<Holding> absent =
        acknowledged.stream()
            .filter(holding -> !containsScope(stored, holding.scope()))
            .map(holding -> new Holding(holding.scope(), RangeSet.EMPTY));
    return Stream.concat(stored.stream(), absent)
        .filter(holding -> !acknowledged.contains(holding) && !unacknowledged.contains(holding))
        .findFirst()
        .map(holding ->
            "the audit returned %s, but %s was acknowledged"
                .formatted(
                    holding,
                    acknowledged.stream().filter(h -> h.scope() == holding.scope()).toList()))
        .orElse(null);
  }

  /** Forgets the acknowledgements, so that one loss counts once. */
  void resetHoldings() {
    unacknowledged = Stream.concat(acknowledged.stream(), unacknowledged.stream()).toList();
    acknowledged = List.of();
    acknowledgedSequence = 0;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  /** A shard may drop the record of a source that has been silent for long, or holds nothing. */
  private boolean mayBeExpired(long nowMs) {
    return nowMs - acknowledgedSentMs >= RETENTION_MS
        || acknowledged.stream()
            .allMatch(
                holding -> unacknowledged.contains(new Holding(holding.scope(), RangeSet.EMPTY)));
  }

  private static boolean containsScope(List<Holding> holdings, int scope) {
    for (Holding holding : holdings) {
      if (holding.scope() == scope) {
        return true;
      }
    }
    return false;
  }
}
