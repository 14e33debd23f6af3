package com.sowatch.lab.check;

import com.sowatch.lab.memory.Prefetcher;
import com.sowatch.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Checks every list against the record of the sources that it names. */
final class SourceChecker {
  /** No list may name a source this long after its last message to that shard. */
  private static final int SILENCE_MS = 20_000;

  /** A peer is a repeat offender once a shard has acknowledged this many distinct accusers. */
  private static final int OFFENDER_ACCUSER_COUNT = 2;

  /** The observations whose state is prefetched together. */
  private static final int BATCH_SIZE = 256;

  private static final class SourceRecord {
    final LeaseCounter leases = new LeaseCounter();
    final HoldingsHistory holdings = new HoldingsHistory();
    List<Observation.CorruptionReported> accusations = List.of();
    @Nullable KnownReachability reachability;
    boolean isServer;

    /** Pairs of a shard id and the real time of the last message to that shard. */
    int[] lastMessages = new int[0];

    void putLastMessageMs(int shardId, long timeMs) {
      int index = findShardIndex(shardId);
      if (index == lastMessages.length) {
        lastMessages = Arrays.copyOf(lastMessages, index + 2);
        lastMessages[index] = shardId;
      }
      lastMessages[index + 1] = Math.toIntExact(timeMs);
    }

    /** Returns -1 if there was none. */
    int getLastMessageMs(int shardId) {
      int index = findShardIndex(shardId);
      return index == lastMessages.length ? -1 : lastMessages[index + 1];
    }

    private int findShardIndex(int shardId) {
      int index = 0;
      while (index < lastMessages.length && lastMessages[index] != shardId) {
        index += 2;
      }
      return index;
    }
  }

  private final Measurements measurements;
  private final int toleranceMs;
  private final Long2ObjectHashMap<SourceRecord> sources = new Long2ObjectHashMap<>();
  private final long[] sourceIds = new long[BATCH_SIZE];
  private final Prefetcher prefetcher = new Prefetcher();
  private final Prefetcher.Node messages =
      prefetcher.defineGraph(Observation.MessageSent.class, "holdings.*.items");
  private final Prefetcher.Node acknowledgements =
      prefetcher.defineGraph(Observation.HoldingsAcknowledged.class, "holdings.*");
  private final Prefetcher.Node leasedSources =
      prefetcher.defineGraph(SourceRecord.class, "leases.leaseIds leases.leases");
  private final Prefetcher.Node holdingSources =
      prefetcher.defineGraph(SourceRecord.class, "holdings.firstScope.ranges");

  SourceChecker(Measurements measurements) {
    this.measurements = measurements;
    toleranceMs = measurements.settings.getClockToleranceMs();
  }

  /** Checks observations that are later than all earlier ones. Equal times keep their order. */
  void checkObservations(List<Observation> observations) {
    Object[] unsorted = observations.toArray();
    long[] keys = new long[unsorted.length];
    for (int i = 0; i < keys.length; i++) {
      if (i % BATCH_SIZE == 0) {
        prefetcher.loadObjects(unsorted, i, Math.min(keys.length, i + BATCH_SIZE));
      }
      keys[i] = getOrderMs((Observation) unsorted[i]) << Integer.SIZE | i;
    }
    Arrays.sort(keys);
    Object[] batch = new Object[BATCH_SIZE];
    for (int start = 0; start < keys.length; start += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, keys.length - start);
      for (int i = 0; i < count; i++) {
        batch[i] = unsorted[(int) keys[start + i]];
      }
      prefetchBatch(batch, count);
      for (int i = 0; i < count; i++) {
        checkObservation((Observation) batch[i]);
      }
    }
  }

  private void prefetchBatch(Object[] batch, int count) {
    prefetcher.loadObjects(batch, 0, count);
    for (int i = 0; i < count; i++) {
      sourceIds[i] = ((Observation) batch[i]).sourceId();
      if (batch[i] instanceof Observation.MessageSent message) {
        messages.addObject(message);
      } else if (batch[i] instanceof Observation.HoldingsAcknowledged acknowledged) {
        acknowledgements.addObject(acknowledged);
      }
    }
    for (int i = 0; i < count; i++) {
      boolean isLeaseChange =
          batch[i] instanceof Observation.LeaseGranted
              || batch[i] instanceof Observation.LeaseReleased;
      (isLeaseChange ? leasedSources : holdingSources).addObject(sources.get(sourceIds[i]));
    }
    prefetcher.loadGraphs();
  }

  /** A listing waits for the messages that a host with a fast clock may have sent before it. */
  private long getOrderMs(Observation observation) {
    return observation.timeMs()
        + (observation instanceof Observation.SourceListed ? toleranceMs : 0);
  }

  private void checkObservation(Observation observation) {
    long nowMs = observation.timeMs();
    SourceRecord source = sources.computeIfAbsent(observation.sourceId(), _ -> new SourceRecord());
    switch (observation) {
      case Observation.SlotsReported report -> {
        source.isServer = report.isServer();
        source.leases.onSlotsReported(report.slotCount(), nowMs);
      }
      case Observation.MessageSent message -> {
        source.putLastMessageMs(message.shardId(), nowMs + message.clockLagMs());
        source.holdings.onSent(message.shardId(), message.holdings());
      }
      case Observation.HoldingsAcknowledged acknowledged ->
          source.holdings.onAcknowledged(
              acknowledged.shardId(), acknowledged.holdings(), nowMs + toleranceMs);
      case Observation.SlotsAcknowledged acknowledged ->
          source.leases.onSlotsAcknowledged(acknowledged.shardId(), nowMs + toleranceMs);
      case Observation.ReachabilityReported report -> recordReachability(source, report);
      case Observation.LeaseGranted grant -> {
        String conflict =
            source.reachability == null ? null : source.reachability.findConflict(grant);
        if (conflict != null) {
          measurements.recordViolation(Promise.LIVE_SOURCE, nowMs, conflict);
        }
        String excess = source.leases.addLease(grant, nowMs + toleranceMs);
        if (excess != null) {
          measurements.recordViolation(
              Promise.SLOTS, nowMs, "source " + grant.sourceId() + " " + excess);
        } else if (source.leases.isSaturated()) {
          measurements.add(Metric.SATURATING_LEASES, nowMs, 1);
        }
      }
      case Observation.LeaseReleased release ->
          source.leases.removeLease(release.viewerId(), release.leaseId());
      case Observation.CorruptionReported report -> {
        if (source.accusations.stream().noneMatch(other -> isSameAccusation(other, report))) {
          source.accusations = new ArrayList<>(source.accusations);
          source.accusations.add(report);
        }
      }
      case Observation.SourceListed listing -> checkListing(source, listing);
    }
  }

  private void recordReachability(SourceRecord source, Observation.ReachabilityReported report) {
    if (source.reachability == null) {
      source.reachability = new KnownReachability();
    }
    if (report.isAcknowledged()) {
      source.reachability.onAcknowledged(
          report.shardId(), report.reachability(), report.timeMs() + toleranceMs);
    } else {
      source.reachability.onSent(report.reachability());
    }
  }

  private void checkListing(SourceRecord source, Observation.SourceListed listing) {
    measurements.add(Metric.CHECKED_LISTINGS, listing.timeMs(), 1);
    // The listing's lag does not count, since its reply may have waited for the generator.
    int lastMessageMs = source.getLastMessageMs(listing.shardId());
    if (lastMessageMs < 0
        || listing.timeMs() - listing.readDelayMs() - toleranceMs - lastMessageMs >= SILENCE_MS) {
      recordViolation(
          Promise.SILENCE,
          listing,
          lastMessageMs < 0
              ? "which has sent no message"
              : "whose last message was at " + lastMessageMs + " ms");
    } else if (listing.firstPiece() < listing.endPiece() && !hasReported(source, listing)) {
      recordViolation(
          Promise.LIVE_SOURCE,
          listing,
          "which had not reported pieces %d..%d of title %d there"
              .formatted(listing.firstPiece(), listing.endPiece(), listing.titleId()));
    }
    if (!source.isServer && isRepeatOffender(source, listing)) {
      recordViolation(
          Promise.HASH,
          listing,
          "after " + OFFENDER_ACCUSER_COUNT + " viewers reported corruption");
    }
  }

  private static boolean hasReported(SourceRecord source, Observation.SourceListed listing) {
    int item = listing.titleId() % Limits.TITLES_PER_SCOPE;
    return source.isServer
        ? source.holdings.mayContain(
            listing.shardId(),
            listing.titleId() / Limits.TITLES_PER_SCOPE,
            item,
            item + 1,
            listing.firstSentMs())
        : source.holdings.mayContain(
            listing.shardId(),
            listing.titleId(),
            listing.firstPiece(),
            listing.endPiece(),
            listing.firstSentMs());
  }

  private boolean isRepeatOffender(SourceRecord source, Observation.SourceListed listing) {
    return source.accusations.size() >= OFFENDER_ACCUSER_COUNT
        && source.accusations.stream()
                .filter(report -> report.shardId() == listing.shardId())
                .filter(report -> report.timeMs() + toleranceMs < listing.firstSentMs())
                .count()
            >= OFFENDER_ACCUSER_COUNT;
  }

  private static boolean isSameAccusation(
      Observation.CorruptionReported first, Observation.CorruptionReported second) {
    return first.viewerId() == second.viewerId() && first.shardId() == second.shardId();
  }

  private void recordViolation(Promise promise, Observation.SourceListed listing, String detail) {
    measurements.recordViolation(
        promise,
        listing.timeMs(),
        "shard %d named source %d to viewer %d, %s"
            .formatted(listing.shardId(), listing.sourceId(), listing.viewerId(), detail));
  }
}
