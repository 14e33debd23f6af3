package com.sowatch.lab.check;

import com.sowatch.lab.check.Observation.CorruptionReported;
import com.sowatch.lab.check.Observation.HoldingsAcknowledged;
import com.sowatch.lab.check.Observation.LeaseGranted;
import com.sowatch.lab.check.Observation.LeaseReleased;
import com.sowatch.lab.check.Observation.MessageSent;
import com.sowatch.lab.check.Observation.SlotsAcknowledged;
import com.sowatch.lab.check.Observation.SlotsReported;
import com.sowatch.lab.check.Observation.SourceListed;
import com.sowatch.protocol.Holding;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Observations that wait for the checker, as bytes. As objects they would survive collections, and
 * the checker would miss its cache for each of them and for each of their holdings.
 */
final class ObservationLog {
  private enum Kind {
    SLOTS_REPORTED,
    MESSAGE_SENT,
    HOLDINGS_ACKNOWLEDGED,
    SLOTS_ACKNOWLEDGED,
    SOURCE_LISTED,
    LEASE_GRANTED,
    LEASE_RELEASED,
    CORRUPTION_REPORTED
  }

  private static final Kind[] KINDS = Kind.values();

  /** No observation is longer, apart from its holdings. */
  private static final int MAX_FIXED_LENGTH = 64;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int count;

  int getCount() {
    return count;
  }

  void addObservation(Observation observation) {
    switch (observation) {
      case SlotsReported report ->
          putHeader(Kind.SLOTS_REPORTED, report)
              .putInt(report.isServer() ? 1 : 0)
              .putInt(report.slotCount());
      case MessageSent message -> {
        putHeader(Kind.MESSAGE_SENT, message).putInt(message.shardId());
        putHoldings(message.holdings());
      }
      case HoldingsAcknowledged acknowledged -> {
        putHeader(Kind.HOLDINGS_ACKNOWLEDGED, acknowledged).putInt(acknowledged.shardId());
        putHoldings(acknowledged.holdings());
      }
      case SlotsAcknowledged acknowledged ->
          putHeader(Kind.SLOTS_ACKNOWLEDGED, acknowledged).putInt(acknowledged.shardId());
      case SourceListed listing ->
          putHeader(Kind.SOURCE_LISTED, listing)
              .putInt(listing.shardId())
              .putLong(listing.viewerId())
              .putLong(listing.firstSentMs())
              .putInt(listing.titleId())
              .putInt(listing.firstPiece())
              .putInt(listing.endPiece());
      case LeaseGranted grant ->
          putHeader(Kind.LEASE_GRANTED, grant)
              .putInt(grant.shardId())
              .putLong(grant.viewerId())
              .putLong(grant.leaseId())
              .putLong(grant.firstSentMs())
              .putInt(grant.clockLagMs());
      case LeaseReleased release ->
          putHeader(Kind.LEASE_RELEASED, release)
              .putLong(release.viewerId())
              .putLong(release.leaseId());
      case CorruptionReported report ->
          putHeader(Kind.CORRUPTION_REPORTED, report)
              .putInt(report.shardId())
              .putLong(report.term())
              .putLong(report.viewerId());
    }
    count++;
  }

  /** Appends the observations to {@code destination} in their order, and empties the log. */
  void drainTo(List<Observation> destination) {
    buffer.flip();
    for (; count > 0; count--) {
      destination.add(getObservation(buffer));
    }
    buffer.clear();
  }

  private ByteBuffer putHeader(Kind kind, Observation observation) {
    ensureRemaining(MAX_FIXED_LENGTH);
    return buffer
        .put((byte) kind.ordinal())
        .putLong(observation.timeMs())
        .putLong(observation.sourceId());
  }

  private void putHoldings(List<Holding> holdings) {
    buffer.putInt(holdings.size());
    for (int i = 0; i < holdings.size(); i++) {
      ensureRemaining(holdings.get(i).getEncodedLength());
      holdings.get(i).encode(buffer);
    }
  }

  private void ensureRemaining(int length) {
    if (buffer.remaining() < length) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + length).put(buffer.flip());
    }
  }

  private static Observation getObservation(ByteBuffer in) {
    Kind kind = KINDS[in.get()];
    long timeMs = in.getLong();
    long sourceId = in.getLong();
    return switch (kind) {
      case SLOTS_REPORTED -> new SlotsReported(timeMs, sourceId, in.getInt() == 1, in.getInt());
      case MESSAGE_SENT -> new MessageSent(timeMs, sourceId, in.getInt(), getHoldings(in));
      case HOLDINGS_ACKNOWLEDGED ->
          new HoldingsAcknowledged(timeMs, sourceId, in.getInt(), getHoldings(in));
      case SLOTS_ACKNOWLEDGED -> new SlotsAcknowledged(timeMs, sourceId, in.getInt());
      case SOURCE_LISTED ->
          new SourceListed(
              timeMs,
              sourceId,
              in.getInt(),
              in.getLong(),
              in.getLong(),
              in.getInt(),
              in.getInt(),
              in.getInt());
      case LEASE_GRANTED ->
          new LeaseGranted(
              timeMs, sourceId, in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.getInt());
      case LEASE_RELEASED -> new LeaseReleased(timeMs, sourceId, in.getLong(), in.getLong());
      case CORRUPTION_REPORTED ->
          new CorruptionReported(timeMs, sourceId, in.getInt(), in.getLong(), in.getLong());
    };
  }

  private static List<Holding> getHoldings(ByteBuffer in) {
    int holdingCount = in.getInt();
    if (holdingCount < 2) {
      return holdingCount == 0 ? List.of() : List.of(Holding.decode(in));
    }
    Holding[] holdings = new Holding[holdingCount];
    Arrays.setAll(holdings, _ -> Holding.decode(in));
    return Arrays.asList(holdings);
  }
}
