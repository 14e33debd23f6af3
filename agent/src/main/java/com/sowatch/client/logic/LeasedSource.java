package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An assignment, kept current by later lists and extensions. */
final class LeasedSource implements Source.Listed {
  /** About the notice that a source gives before it evicts a piece. */
  private static final int FORMER_RANGE_MS = 12_000;

  /** A demand that moves further than this is for another read position. */
  private static final int MAX_ADVANCE_PIECE_COUNT = 3;

  private record FormerRange(int firstPiece, int endPiece, long expiryMs) {}

  final int shardId;
  final LeaseSchedule schedule = new LeaseSchedule();
  Assignment assignment;
  int firstPiece;
  int endPiece;

  /** Ranges that the shard confirmed for another of the viewer's read positions. */
  private List<FormerRange> formerRanges = List.of();

  long rangeMs;
  long expiryMs;
  long deliveredBytes;
  boolean hasDelivered;
  boolean isBusy;

  /** It gets no new transfer, and is given up when its current one ends. */
  boolean isDropped;

  /** The latest list left it out. It is used until the paths to that list's peers are open. */
  boolean isReplaced;

  /** Null for a server. */
  @Nullable PeerConnector connector;

  LeasedSource(int shardId, Assignment assignment) {
    this.shardId = shardId;
    this.assignment = assignment;
  }

  long getLeaseId() {
    return assignment.ticket().leaseId();
  }

  /** A relayed assignment has a second lease, on its relay. */
  int getLeaseCount() {
    return assignment.relay() == null ? 1 : 2;
  }

  boolean canServe(int titleId, int piece, long nowMs) {
    return !isDropped
        && assignment.ticket().titleId() == titleId
        && ((isServer() && !isEarly())
            || (firstPiece <= piece && piece < endPiece)
            || isInFormerRange(piece, nowMs))
        && nowMs + Timing.PIECE_DEADLINE_MS <= expiryMs;
  }

  boolean isEarly() {
    return assignment.skippedPieceCount() > 0;
  }

  private boolean isInFormerRange(int piece, long nowMs) {
    for (FormerRange range : formerRanges) {
      if (range.firstPiece() <= piece && piece < range.endPiece() && nowMs < range.expiryMs()) {
        return true;
      }
    }
    return false;
  }

  void setRange(int newFirstPiece, int newEndPiece, long nowMs) {
    // The answer about one run of pieces replaces what was known about that run only.
    boolean isOtherRun = newFirstPiece > endPiece || newEndPiece < firstPiece;
    boolean isLaterInRun = newFirstPiece > firstPiece + MAX_ADVANCE_PIECE_COUNT;
    if (firstPiece < endPiece && (isOtherRun || isLaterInRun)) {
      formerRanges = new ArrayList<>(formerRanges);
      formerRanges.removeIf(range -> nowMs >= range.expiryMs());
      int formerEndPiece = isOtherRun ? endPiece : Math.min(endPiece, newFirstPiece);
      formerRanges.add(new FormerRange(firstPiece, formerEndPiece, rangeMs + FORMER_RANGE_MS));
    }
    firstPiece = newFirstPiece;
    endPiece = newEndPiece;
    rangeMs = nowMs;
  }

  @Override
  public long getSourceId() {
    return assignment.sourceId();
  }

  @Override
  public Endpoint getEndpoint() {
    Path path = getPath();
    return path == null ? assignment.endpoint() : path.getEndpoint();
  }

  @Override
  public @Nullable KeyFingerprint getKeyFingerprint() {
    return assignment.keyFingerprint();
  }

  @Override
  public @Nullable Path getPath() {
    return connector == null ? null : connector.getOpenPath();
  }

  @Override
  public @Nullable Relay getRelay() {
    return assignment.relay();
  }

  boolean isReady() {
    return connector == null || connector.getOpenPath() != null;
  }

  @Override
  public boolean isServer() {
    return assignment.isServer();
  }

  @Override
  public Ticket getTicket() {
    return assignment.ticket();
  }

  @Override
  public long getExpiryMs() {
    return expiryMs;
  }
}
