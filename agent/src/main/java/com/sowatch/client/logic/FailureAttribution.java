package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which failures a viewer reports. A slow transfer may be the fault of the viewer's own
 * link, so its source is only suspected until a replacement has been faster.
 */
final class FailureAttribution {
  /** {@code totalBytesPerMs} is what the downlink carried while {@code source} was failing. */
  record Suspicion(Source source, FailureKind failure, double totalBytesPerMs) {}

  /**
   * What a job's failed transfers have shown.
   *
   * @param suspicion the latest source that was replaced without proof that it was at fault
   * @param corruptPeer the latest peer that supplied the whole piece, corrupt
   * @param corruptCopies the last segments of the stitched copies that failed verification
   */
  record Evidence(
      @Nullable Suspicion suspicion,
      boolean hasFailedVerification,
      @Nullable Source corruptPeer,
      List<Transfer> corruptCopies) {
    static final Evidence NONE = new Evidence(null, false, null, List.of());
  }

  /** A source that is this much faster shows that the downlink was not the limit. */
  private static final double MIN_CONFIRMING_SPEEDUP = 1.5;

  private static final int MAX_CORRUPT_COPY_COUNT = 4;

  private final LinkEstimator link;
  private final SourceSelector selector;
  private final DirectServers directServers;
  private final TransferEnvironment environment;

  /** The source that completed the latest piece. */
  private long previousSourceId = Long.MIN_VALUE;

  FailureAttribution(
      LinkEstimator link,
      SourceSelector selector,
      DirectServers directServers,
      TransferEnvironment environment) {
    this.link = link;
    this.selector = selector;
    this.directServers = directServers;
    this.environment = environment;
  }

  /** Stops using the listed source of the job's {@code attempt}. */
  void discardSource(PieceJob job, Attempt attempt, @Nullable FailureKind failure, long nowMs) {
    Source source = attempt.getTransfer().getSource();
    int receivedBytes = environment.getReceivedBytes(attempt.getTransfer());
    Suspicion suspicion = null;
    if (failure == FailureKind.SLOW) {
      suspicion = new Suspicion(source, failure, attempt.getBytesPerMs() * link.getTransferCount());
    } else if (failure == FailureKind.UNREACHABLE && receivedBytes > 0 && !link.isFast()) {
      // A full link pauses a transfer after a lost packet.
      LinkEstimator.Sample sample =
          link.measureTransfer(attempt.getStartMark(), receivedBytes, nowMs);
      suspicion = new Suspicion(source, failure, sample.totalBytesPerMs());
    }
    if (suspicion != null) {
      Evidence known = job.getEvidence();
      job.setEvidence(
          new Evidence(
              suspicion,
              known.hasFailedVerification(),
              known.corruptPeer(),
              known.corruptCopies()));
    }
    selector.discardSource(source, suspicion == null ? failure : FailureKind.SUSPECTED, nowMs);
    if (source.isServer() && failure != FailureKind.SUSPECTED) {
      directServers.recordFailure(source, failure, nowMs);
    }
  }

  /**
   * Records a copy that failed its piece's hash, and returns what to report of its last source. A
   * stitched copy shows no source's fault until it can be compared with a verified one.
   */
  static @Nullable FailureKind recordCorruptCopy(PieceJob job, Transfer lastSegment) {
    Evidence known = job.getEvidence();
    boolean isStitched = lastSegment.getPrevious() != null;
    List<Transfer> copies = new ArrayList<>(known.corruptCopies());
    if (isStitched && copies.size() < MAX_CORRUPT_COPY_COUNT) {
      copies.add(lastSegment);
    }
    Source source = lastSegment.getSource();
    job.setEvidence(
        new Evidence(
            known.suspicion(),
            true,
            isStitched || source.isServer() ? known.corruptPeer() : source,
            copies));
    return isStitched ? null : FailureKind.CORRUPT;
  }

  /**
   * Reports the source of a corrupt block, unless that is the source of {@code rejected}. Returns
   * what to report of that one.
   */
  @Nullable FailureKind recordCorruptBlock(
      PieceJob job, Transfer rejected, Transfer supplier, long nowMs) {
    Evidence known = job.getEvidence();
    Source source = supplier.getSource();
    job.setEvidence(
        new Evidence(
            known.suspicion(),
            true,
            source.isServer() ? known.corruptPeer() : source,
            known.corruptCopies()));
    if (supplier == rejected) {
      return FailureKind.CORRUPT;
    }
    if (supplier.isDirect()) {
      directServers.recordFailure(source, FailureKind.CORRUPT, nowMs);
    } else {
      selector.discardSource(source, FailureKind.CORRUPT, nowMs);
    }
    return null;
  }

  /** {@code attempt} has completed the job's piece at the rates of {@code sample}. */
  void onPieceVerified(PieceJob job, Attempt attempt, LinkEstimator.Sample sample, long nowMs) {
    Transfer verified = attempt.getTransfer();
    Suspicion suspicion = job.getEvidence().suspicion();
    if (suspicion != null
        && suspicion.source().getSourceId() != verified.getSource().getSourceId()
        && link.isSlotRate(sample.totalBytesPerMs())
        && sample.totalBytesPerMs() >= MIN_CONFIRMING_SPEEDUP * suspicion.totalBytesPerMs()) {
      selector.confirmFailure(suspicion.source(), suspicion.failure(), nowMs);
    }
    for (Transfer copy : job.getEvidence().corruptCopies()) {
      reportCorruptSegments(copy, verified, nowMs);
    }
    discardKeptSource(attempt, nowMs);
  }

  /** A source that is late on a used connection is replaced between pieces. */
  private void discardKeptSource(Attempt attempt, long nowMs) {
    Transfer transfer = attempt.getTransfer();
    Source source = transfer.getSource();
    if (attempt.wasKeptSlow()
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

  private void reportCorruptSegments(Transfer lastSegment, Transfer verified, long nowMs) {
    int endOffset = lastSegment.getOffset() + lastSegment.getLength();
    for (Transfer segment = lastSegment; segment != null; segment = segment.getPrevious()) {
      if (!segment.isDirect() && environment.isSegmentCorrupt(segment, endOffset, verified)) {
        selector.discardSource(segment.getSource(), FailureKind.CORRUPT, nowMs);
      }
      endOffset = segment.getOffset();
    }
  }
}
