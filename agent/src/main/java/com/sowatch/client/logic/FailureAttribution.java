package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a viewer accuses its sources of. A slow transfer may be the fault of the viewer's
 * own link, so its source is only suspected until a replacement has been faster.
 */
final class FailureAttribution {
  /** A source that is this much faster shows that the downlink was not the limit. */
  private static final double MIN_CONFIRMING_SPEEDUP = 1.5;

  private final Downlink downlink;
  private final SourceSelector selector;
  private final TransferEnvironment environment;

  /** The source that completed the latest piece. */
  private long previousSourceId = Long.MIN_VALUE;

  FailureAttribution(Downlink downlink, SourceSelector selector, TransferEnvironment environment) {
    this.downlink = downlink;
    this.selector = selector;
    this.environment = environment;
  }

  /** Stops using the listed source of the job's running transfer. */
  void discardSource(PieceJob job, Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    int receivedBytes = environment.getReceivedBytes(transfer);
    FailureKind reported = FailureKind.SUSPECTED;
    if (failure == FailureKind.SLOW) {
      double bytesPerMs = job.lastBytesPerMs * downlink.getTransferCount();
      job.suspicion = new PieceJob.Suspicion(transfer.getSource(), failure, bytesPerMs);
    } else if (failure == FailureKind.UNREACHABLE && receivedBytes > 0 && !downlink.isFast()) {
      // A full link pauses a transfer after a lost packet.
      double bytesPerMs = downlink.measureTransfer(job, receivedBytes, nowMs).totalBytesPerMs();
      job.suspicion = new PieceJob.Suspicion(transfer.getSource(), failure, bytesPerMs);
    } else {
      reported = failure;
    }
    selector.discardSource(transfer.getSource(), reported, nowMs);
  }

  /** {@code verified} has completed the job's piece at the rates of {@code sample}. */
  void onPieceVerified(PieceJob job, Transfer verified, Downlink.Sample sample, long nowMs) {
    PieceJob.Suspicion suspicion = job.suspicion;
    if (suspicion != null
        && suspicion.source().getSourceId() != verified.getSource().getSourceId()
        && downlink.isSlotRate(sample.totalBytesPerMs())
        && sample.totalBytesPerMs() >= MIN_CONFIRMING_SPEEDUP * suspicion.totalBytesPerMs()) {
      selector.confirmFailure(suspicion.source(), suspicion.failure(), nowMs);
    }
    for (Transfer copy : job.suspectCopies) {
      blameSegments(copy, verified, nowMs);
    }
  }

  /** A source that is late on a used connection is replaced between pieces. */
  void discardKeptSource(PieceJob job, Transfer transfer, DirectServers directServers, long nowMs) {
    Source source = transfer.getSource();
    if (job.isKeptSlow
        && nowMs - transfer.startedMs > Timing.PIECE_DEADLINE_MS
        && source.getSourceId() == previousSourceId) {
      if (transfer.isDirect()) {
        directServers.recordFailure(source, FailureKind.SLOW, nowMs);
      } else {
        selector.discardSource(source, FailureKind.SUSPECTED, nowMs);
      }
    }
    previousSourceId = source.getSourceId();
  }

  /** Returns whether another source is as slow at the same time, so that no switch would gain. */
  boolean isSharingDownlink(List<PieceJob> jobs, PieceJob job, Transfer transfer, long nowMs) {
    boolean hasOtherSource = false;
    for (PieceJob other : jobs) {
      Transfer running = other.transfer;
      int receivedBytes = running == null ? 0 : environment.getReceivedBytes(running);
      if (running != null
          && receivedBytes > 0
          && running.getSource().getSourceId() != transfer.getSource().getSourceId()) {
        double bytesPerMs = downlink.measureTransfer(other, receivedBytes, nowMs).bytesPerMs();
        if (bytesPerMs >= MIN_CONFIRMING_SPEEDUP * job.lastBytesPerMs) {
          return false;
        }
        hasOtherSource = true;
      }
    }
    return hasOtherSource;
  }

  private void blameSegments(Transfer lastSegment, Transfer verified, long nowMs) {
    int endOffset = lastSegment.getOffset() + lastSegment.getLength();
    for (Transfer segment = lastSegment; segment != null; segment = segment.getPrevious()) {
      if (!segment.isDirect() && environment.isSegmentCorrupt(segment, endOffset, verified)) {
        selector.discardSource(segment.getSource(), FailureKind.CORRUPT, nowMs);
      }
      endOffset = segment.getOffset();
    }
  }
}
