package com.sowatch.lab.diagnostics;

import com.sowatch.client.logic.Transfer;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;

/** Attributes one viewer's bytes and late pieces to their causes. */
@SuppressWarnings("EnumOrdinal") // Ordinals are the labels of counters.
public final class ViewerProbe {
  /** The pieces that are due or prefetched as soon as playback starts. */
  private static final int START_PIECE_COUNT = 2;

  private final Diagnostics diagnostics;
  private final int location;
  private final int ispCohort;
  private boolean isDisabled;
  private int titleCohort;
  private int startPiece;
  private int lastFetchedPiece = -1;
  private boolean isOnServer;

  // The latest piece with an attempt that did not complete, and its first such attempt.
  private int failedPiece = -1;
  private Outcome failedOutcome = Outcome.SOUND;

  public ViewerProbe(Diagnostics diagnostics, int location) {
    this.diagnostics = diagnostics;
    this.location = location;
    ispCohort = diagnostics.cohorts.findIspCohort(diagnostics.world.geography().getIsp(location));
  }

  /** Returns a probe that counts nothing. */
  public static ViewerProbe createDisabled(Diagnostics diagnostics) {
    var probe = new ViewerProbe(diagnostics, 0);
    probe.isDisabled = true;
    return probe;
  }

  public void onPlay(int titleId, int piece) {
    titleCohort = diagnostics.cohorts.findTitleCohort(titleId);
    startPiece = piece;
    lastFetchedPiece = -1;
    isOnServer = false;
    failedPiece = -1;
  }

  /** Returns the piece that was accepted last since the join or seek, or -1. */
  public int getLastFetchedPiece() {
    return lastFetchedPiece;
  }

  /** Returns whether that piece came from a server. */
  public boolean isOnServer() {
    return isOnServer;
  }

  /** Call once in each interval. */
  public void countViewer(boolean isFetching, long mapVersion, long nowMs) {
    add(Counter.VIEWERS, 0, 1, nowMs);
    add(Counter.FETCHING_VIEWERS, 0, isFetching ? 1 : 0, nowMs);
    if (isFetching && mapVersion == diagnostics.world.getMap(nowMs).getVersion()) {
      add(Counter.FETCHING_VIEWERS_ON_LATEST_MAP, 0, 1, nowMs);
    }
  }

  public void onExchange(Exchange exchange, long nowMs) {
    add(Counter.EXCHANGES, exchange.purpose().ordinal(), 1, nowMs);
  }

  public void onReply(Reply reply, long nowMs) {
    if (reply.list() != null) {
      add(Counter.LISTS, 0, 1, nowMs);
    }
    if (reply.refusal() != null) {
      add(Counter.REFUSALS, reply.refusal().reason().ordinal(), 1, nowMs);
    }
  }

  public void onTransferEnded(
      Transfer transfer,
      int byteCount,
      Outcome outcome,
      Geography.Proximity proximity,
      long nowMs) {
    long sourceId = transfer.getSource().getSourceId();
    if (PeerIds.isServer(sourceId)) {
      add(Counter.SERVER_BYTES, findServerCause(transfer).ordinal(), byteCount, nowMs);
      if (proximity == Geography.Proximity.OTHER_ISP) {
        add(Counter.CROSS_ISP_SERVER_BYTES, 0, byteCount, nowMs);
      }
    } else {
      add(Counter.PEER_BYTES, proximity.ordinal(), byteCount, nowMs);
    }
    if (ispCohort != Cohorts.NONE) {
      double cost =
          diagnostics.world.getMap(nowMs).getCost(PeerIds.getLocation(sourceId), location);
      diagnostics.add(ispCohort, Counter.COST_BYTES, 0, (long) (cost * byteCount), nowMs);
    }
    boolean isComplete = byteCount == transfer.getLength();
    if (outcome == Outcome.SOUND && !isComplete) {
      add(Counter.ABANDONED_ATTEMPTS, 0, 1, nowMs);
    } else {
      add(Counter.ATTEMPTS, outcome.ordinal(), 1, nowMs);
    }
    if ((outcome != Outcome.SOUND || !isComplete) && failedPiece != transfer.getPiece()) {
      failedPiece = transfer.getPiece();
      failedOutcome = outcome;
    }
  }

  public void onPieceAccepted(Transfer transfer, boolean isLate, long nowMs) {
    lastFetchedPiece = transfer.getPiece();
    isOnServer = transfer.getSource().isServer();
    add(Counter.PIECES, 0, 1, nowMs);
    if (isLate && failedPiece == transfer.getPiece()) {
      add(Counter.LATE_AFTER_FAILURE, failedOutcome.ordinal(), 1, nowMs);
    } else if (isLate) {
      add(isStart(transfer) ? Counter.LATE_AT_START : Counter.LATE_WITHOUT_FAILURE, 0, 1, nowMs);
    }
  }

  private Counter.ServerCause findServerCause(Transfer transfer) {
    if (transfer.isDirect()) {
      return Counter.ServerCause.DIRECT;
    }
    if (failedPiece == transfer.getPiece()) {
      return Counter.ServerCause.RESCUE;
    }
    return isStart(transfer) ? Counter.ServerCause.START : Counter.ServerCause.ASSIGNED;
  }

  private boolean isStart(Transfer transfer) {
    return transfer.getPiece() < startPiece + START_PIECE_COUNT;
  }

  private void add(Counter counter, int label, long amount, long nowMs) {
    if (isDisabled) {
      return;
    }
    diagnostics.add(titleCohort, counter, label, amount, nowMs);
    if (ispCohort != Cohorts.NONE) {
      diagnostics.add(ispCohort, counter, label, amount, nowMs);
    }
  }
}
