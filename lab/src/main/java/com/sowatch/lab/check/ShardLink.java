package com.sowatch.lab.check;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's exchanges with one shard, and what the shard has acknowledged to it. */
final class ShardLink {
  /** Holdings outlast silence by at least this long. */
  private static final int RETENTION_MS = 300_000;

  int shardId;

  /** The latest exchange, until a leader has answered it. */
  @Nullable Exchange pendingExchange;

  long latestSequence;
  long firstSentMs;
  int firstSentLagMs;

  /** Exchanges above this number carry a change of slots that has not been acknowledged. */
  long slotsChangedSequence = Long.MAX_VALUE;

  // The state of the AnswerChecker.
  long needStartMs = Long.MAX_VALUE;
  long silenceStartMs = Long.MAX_VALUE;
  long answeredMs;
  int intervalMs;
  long returnMs;
  int returnSpacingMs;
  int returnCount;
  long unacknowledgedMs;
  boolean isOffering;

  /** The class in the latest datagram, or null before the first. */
  @Nullable Reachability reachability;

  boolean isReachabilityAcknowledged;

  int auditedFaultCount;
  @Nullable Audit audit;

  // The echo of the latest exchange.
  private long echoTerm;
  private long echoTimeMs;

  // The source's latest echo that was acknowledged as fresh, unless it has been silent since.
  private long freshEchoTerm;
  private long freshEchoTimeMs;

  private long acknowledgedSequence;
  private long acknowledgedSentMs;

  // See listAcknowledged. A viewer changes one scope again and again, which allocates nothing.
  private int recentScope = -1;
  private RangeSet recentItems = RangeSet.EMPTY;
  private List<Holding> otherAcknowledged = List.of();

  /** The values that were sent after the acknowledged ones. */
  private List<Holding> unacknowledged = List.of();

  void onExchangeBegun(Exchange exchange, long nowMs) {
    latestSequence = exchange.sequence();
    pendingExchange = exchange;
    firstSentMs = nowMs;
    echoTerm = exchange.echo().term();
    echoTimeMs = exchange.echo().timeMs();
  }

  /** Makes the latest exchange's echo the fresh one, or forgets the fresh one. */
  void setEchoFresh(boolean isFresh) {
    freshEchoTerm = isFresh ? echoTerm : Stamp.NONE.term();
    freshEchoTimeMs = isFresh ? echoTimeMs : Stamp.NONE.timeMs();
  }

  /** Returns whether the fresh echo had expired when its leader issued {@code stamp}. */
  boolean isFreshEchoExpired(Stamp stamp) {
    return stamp.term() == freshEchoTerm
        && stamp.timeMs() - freshEchoTimeMs >= Timing.STAMP_VALIDITY_MS;
  }

  boolean hasAcknowledgedHoldings() {
    return acknowledgedSequence > 0;
  }

  /** Returns a copy of the holdings state, which later exchanges do not change. */
  ShardLink copyHoldings() {
    var copy = new ShardLink();
    copy.acknowledgedSequence = acknowledgedSequence;
    copy.acknowledgedSentMs = acknowledgedSentMs;
    copy.setAcknowledged(listAcknowledged());
    copy.unacknowledged = unacknowledged;
    return copy;
  }

  /** Returns the scopes that {@code update} changes, those that it clears by omission included. */
  List<Holding> listChanges(HoldingsUpdate update) {
    if (update.baseSequence() > 0) {
      return update.holdings();
    }
    List<Holding> acknowledged = listAcknowledged();
    if (acknowledged.isEmpty() && unacknowledged.isEmpty()) {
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
    if (audit != null) {
      audit.expected.acknowledgedSentMs = firstSentMs;
    }
    if (changes.size() == 1 && changes.getFirst().scope() == recentScope) {
      recentItems = changes.getFirst().items();
    } else if (!changes.isEmpty()) {
      List<Holding> next = listAcknowledged();
      next.removeIf(holding -> containsScope(changes, holding.scope()));
      for (Holding holding : changes) {
        if (!holding.items().isEmpty()) {
          next.add(holding);
        }
      }
      setAcknowledged(next);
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

  /**
   * Returns what is wrong with the holdings that an audit returned, or null.
   *
   * @param storedSequence that of the last page; 0 if the shard had no record by then
   */
  @Nullable String findHoldingsLoss(List<Holding> stored, long storedSequence, long nowMs) {
    // The record can expire between two pages. The earlier pages must still be right.
    int lastReadScope = stored.isEmpty() ? -1 : stored.getLast().scope();
    int lastCheckedScope =
        storedSequence == 0 && mayBeExpired(nowMs) ? lastReadScope : Integer.MAX_VALUE;
    List<Holding> acknowledged = listAcknowledged();
    Stream<Holding> absent =
        acknowledged.stream()
            .filter(holding -> holding.scope() <= lastCheckedScope)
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
    unacknowledged = Stream.concat(listAcknowledged().stream(), unacknowledged.stream()).toList();
    setAcknowledged(List.of());
    acknowledgedSequence = 0;
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  /** Returns the non-empty scopes that the shard must have, unless it has applied a later value. */
  private List<Holding> listAcknowledged() {
    List<Holding> holdings = new ArrayList<>(otherAcknowledged);
    if (!recentItems.isEmpty()) {
      holdings.add(new Holding(recentScope, recentItems));
    }
    return holdings;
  }

  private void setAcknowledged(List<Holding> holdings) {
    recentScope = holdings.isEmpty() ? -1 : holdings.getLast().scope();
    recentItems = holdings.isEmpty() ? RangeSet.EMPTY : holdings.getLast().items();
    otherAcknowledged = List.copyOf(holdings.subList(0, Math.max(0, holdings.size() - 1)));
  }

  /** A shard may drop the record of a source that has been silent for long, or holds nothing. */
  private boolean mayBeExpired(long nowMs) {
    return nowMs - acknowledgedSentMs >= RETENTION_MS
        || listAcknowledged().stream()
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
