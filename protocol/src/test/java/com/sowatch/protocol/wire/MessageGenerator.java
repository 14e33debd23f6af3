package com.sowatch.protocol.wire;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TitleMove;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates legal messages from a seed, favouring the ends of every range. */
final class MessageGenerator {
  private final RandomGenerator random;

  /** Whether every optional part is present and every list is full. */
  private final boolean isMaximal;

  MessageGenerator(long seed, boolean isMaximal) {
    random = new SplittableRandom(seed);
    this.isMaximal = isMaximal;
  }

  private ViewingReport generateViewingReport() {
    return new ViewingReport(
        random.nextLong(Long.MAX_VALUE),
        pickInt(0, Limits.MAX_TITLE_ID),
        pickInt(0, ViewingReport.MAX_KIBIBYTES),
        pickInt(0, ViewingReport.MAX_KIBIBYTES),
        pickInt(0, ViewingReport.MAX_KIBIBYTES),
        pickInt(0, ViewingReport.MAX_DURATION_MS),
        pickInt(0, ViewingReport.MAX_EVENT_COUNT),
        pickInt(0, ViewingReport.MAX_DURATION_MS),
        pickInt(0, ViewingReport.MAX_EVENT_COUNT),
        pickInt(0, ViewingReport.MAX_DURATION_MS),
        random.nextBoolean(),
        pickInt(0, ViewingReport.MAX_UINT16),
        pickInt(0, ViewingReport.MAX_UINT16));
  }

  Exchange generateExchange() {
    Purpose purpose = pickValue(Purpose.values());
    int pieceCount = pickInt(0, 65_535);
    List<HeldLease> leases =
        generateList(
            0,
            Limits.MAX_HELD_LEASE_COUNT,
            () -> new HeldLease(random.nextLong(), pickInt(0, Integer.MAX_VALUE)));
    var usage =
        new Usage(
            leases,
            generateList(
                0,
                Limits.MAX_FAILURE_COUNT,
                () -> new SourceFailure(random.nextLong(), pickValue(FailureKind.values()))),
            pieceCount,
            pickInt(0, pieceCount),
            pickInt(0, Integer.MAX_VALUE),
            generateList(
                0,
                Limits.MAX_HELD_LEASE_COUNT - leases.size(),
                () -> new HeldLease(random.nextLong(), pickInt(1, Integer.MAX_VALUE))),
            generateList(0, ViewingReport.MAX_COUNT_PER_EXCHANGE, this::generateViewingReport));
    return new Exchange(
        pickInt(0, Limits.MAX_SHARD_COUNT - 1),
        random.nextLong(),
        pickLong(1, Long.MAX_VALUE),
        purpose,
        generateStamp(),
        random.nextLong(),
        isPresent() ? generateOffer() : null,
        purpose.isListRequest() || isPresent() ? generateDemand() : null,
        usage,
        pickInt(0, Limits.MAX_TITLE_ID),
        random.nextBoolean(),
        isPresent() ? generateConnectivity() : null,
        generateShardId(),
        random.nextBoolean(),
        random.nextInt());
  }

  /** Returns a reply with no more assignments or extensions than {@code slotCount}. */
  Reply generateReply(boolean isAudit, int slotCount) {
    return generateReply(isAudit, slotCount, false);
  }

  /** Only the answer to an offer has cache advice. */
  Reply generateReply(boolean isAudit, int slotCount, boolean hasOffer) {
    boolean isAcknowledged = isPresent();
    boolean hasList = isAcknowledged && !isAudit && slotCount > 0 && isPresent();
    return generateReply(isAudit, slotCount, hasOffer, isAcknowledged, hasList);
  }

  Reply generateReplyWithoutList(int slotCount) {
    return generateReply(false, slotCount, true, true, false);
  }

  private Reply generateReply(
      boolean isAudit, int slotCount, boolean hasOffer, boolean isAcknowledged, boolean hasList) {
    return new Reply(
        pickInt(0, Limits.MAX_SHARD_COUNT - 1),
        random.nextLong(),
        random.nextLong(),
        isAcknowledged
            ? generateAcknowledgement(isAudit, isAudit || hasList ? 0 : slotCount)
            : null,
        hasList ? generateSources(slotCount) : null,
        !isAcknowledged || isPresent()
            ? new Refusal(pickValue(RefusalReason.values()), pickInt(0, 65_535), generateStamp())
            : null,
        isPresent() ? generateRoute() : null,
        pickInt(0, 65_535),
        isAcknowledged && hasOffer && !isAudit && isPresent() ? generateCacheAdvice(hasList) : null,
        isPresent());
  }

  private CacheAdvice generateCacheAdvice(boolean hasList) {
    RetentionValue order =
        !isMaximal && !hasList && random.nextBoolean() ? generateRetentionValue() : null;
    int maxCount = hasList || order != null ? 0 : CacheAdvice.MAX_VALUE_COUNT;
    return new CacheAdvice(
        generateShardId(),
        generateList(0, maxCount, this::generateRetentionValue),
        order,
        isPresent()
            ? new TitleMove(pickInt(0, Limits.MAX_TITLE_ID), pickInt(0, Limits.MAX_SHARD_COUNT - 1))
            : null);
  }

  private RetentionValue generateRetentionValue() {
    int startPiece = pickInt(0, Limits.MAX_PIECE_COUNT - 1);
    return new RetentionValue(
        pickInt(0, Limits.MAX_TITLE_ID),
        startPiece,
        pickInt(startPiece + 1, Limits.MAX_PIECE_COUNT),
        pickInt(RetentionValue.MIN_VALUE, RetentionValue.MAX_VALUE));
  }

  private @Nullable Integer generateShardId() {
    return isPresent() ? pickInt(0, Limits.MAX_SHARD_COUNT - 1) : null;
  }

  private Connectivity generateConnectivity() {
    return new Connectivity(
        pickValue(Reachability.values()),
        random.nextLong(),
        random.nextBoolean(),
        generateLocalEndpoint(),
        generateFingerprint(),
        pickInt(0, Connectivity.MAX_RELAY_SLOT_COUNT));
  }

  private @Nullable Endpoint generateLocalEndpoint() {
    return isPresent()
        ? Endpoint.fromIpv4(0xc0a80000 | pickInt(0, 65_535), pickInt(1, 65_535))
        : null;
  }

  private @Nullable KeyFingerprint generateFingerprint() {
    return isPresent()
        ? new KeyFingerprint(
            random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong())
        : null;
  }

  private Offer generateOffer() {
    int leaseLimit = pickInt(0, Limits.MAX_SLOT_COUNT);
    long sequence = pickLong(0, Long.MAX_VALUE);
    long leaseLimitCells = random.nextLong();
    return new Offer(
        pickInt(1, 65_535),
        pickInt(0, leaseLimit),
        leaseLimit,
        pickInt(0, 100),
        random.nextLong(),
        new HoldingsUpdate(
            pickLong(0, sequence), sequence, random.nextBoolean(), generateHoldings()),
        null,
        leaseLimitCells & random.nextLong(),
        leaseLimitCells,
        pickInt(0, Integer.MAX_VALUE));
  }

  private Demand generateDemand() {
    int firstPiece = pickInt(0, Limits.MAX_PIECE_COUNT - 1);
    return new Demand(
        pickInt(0, Limits.MAX_TITLE_ID),
        firstPiece,
        pickInt(0, Limits.MAX_PIECE_COUNT - firstPiece),
        pickInt(1, Limits.MAX_LIST_SIZE),
        pickLong(0, Long.MAX_VALUE),
        random.nextBoolean(),
        random.nextBoolean(),
        isPresent() ? generateCadence() : null);
  }

  private Cadence generateCadence() {
    return new Cadence(
        pickInt(1, Integer.MAX_VALUE),
        pickInt(Cadence.MIN_INTERVAL_MS, Cadence.MAX_START_MS),
        pickInt(0, Cadence.MAX_START_MS),
        pickInt(0, 65_535),
        pickInt(1, 65_535),
        pickInt(0, 65_535),
        pickInt(0, Cadence.MAX_START_MS / 1_000));
  }

  private Acknowledgement generateAcknowledgement(boolean isAudit, int maxExtensionCount) {
    return new Acknowledgement(
        generateStamp(),
        random.nextBoolean(),
        pickInt(100, Timing.STAMP_VALIDITY_MS),
        random.nextLong(),
        pickInt(0, Limits.MAX_SLOT_COUNT),
        pickInt(0, 65_535),
        generateList(
            0, maxExtensionCount, () -> new RangeExtension(random.nextLong(), random.nextInt())),
        isAudit ? generateHoldings() : List.of(),
        random.nextLong(),
        isPresent() ? new Mapping(generateEndpoint(), random.nextLong()) : null,
        pickInt(0, 65_535));
  }

  private SourceList generateSources(int slotCount) {
    return new SourceList(
        random.nextLong(),
        random.nextInt(),
        random.nextInt(),
        generateList(1, slotCount, this::generateAssignment));
  }

  private Assignment generateAssignment() {
    long[] values = random.longs(6).toArray();
    var window = isPresent() ? new LeaseWindow(pickInt(0, 63), pickInt(1, 63)) : LeaseWindow.WHOLE;
    return new Assignment(
        random.nextLong(),
        random.nextBoolean(),
        generateEndpoint(),
        random.nextInt(),
        new Ticket(
            values[0],
            values[1],
            random.nextInt(),
            values[2],
            values[3],
            window,
            values[4],
            values[5]),
        pickValue(PathKind.values()),
        generateLocalEndpoint(),
        generateFingerprint(),
        pickInt(0, LeaseWindow.FRAME_MS),
        pickInt(0, 65_535),
        pickInt(0, 65_535),
        null);
  }

  private Route generateRoute() {
    int shardCount = pickInt(1, Limits.MAX_SHARD_COUNT);
    return new Route(
        pickInt(0, shardCount - 1),
        random.nextLong(),
        shardCount,
        generateList(1, Limits.MAX_REPLICA_COUNT, this::generateEndpoint));
  }

  private List<Holding> generateHoldings() {
    if (isMaximal) {
      return Collections.nCopies(Limits.MAX_HOLDINGS_BYTES / 4, new Holding(1, RangeSet.of(0, 1)));
    }
    return generateList(
        0,
        8,
        () -> {
          IntStream bounds = random.ints(0, Limits.MAX_PIECE_COUNT + 1).distinct();
          return new Holding(
              pickInt(0, Limits.MAX_TITLE_ID),
              RangeSet.of(bounds.limit(2L * pickInt(0, 10)).sorted().toArray()));
        });
  }

  private Endpoint generateEndpoint() {
    return random.nextBoolean()
        ? Endpoint.fromIpv4(random.nextInt(), pickInt(0, 65_535))
        : new Endpoint(random.nextLong(), random.nextLong(), pickInt(0, 65_535));
  }

  private Stamp generateStamp() {
    return new Stamp(random.nextLong(), random.nextLong(), random.nextLong());
  }

  private <T> List<T> generateList(int minSize, int maxSize, Supplier<T> generator) {
    return Stream.generate(generator)
        .limit(isMaximal ? maxSize : pickInt(minSize, maxSize))
        .toList();
  }

  private boolean isPresent() {
    return isMaximal || random.nextBoolean();
  }

  private <T> T pickValue(T[] values) {
    return values[random.nextInt(values.length)];
  }

  private int pickInt(int min, int max) {
    return (int) pickLong(min, max);
  }

  private long pickLong(long min, long max) {
    return switch (min == max ? 0 : random.nextInt(3)) {
      case 0 -> min;
      case 1 -> max;
      default -> random.nextLong(min, max);
    };
  }
}
