package com.sowatch.lab.bytes;

import com.sowatch.client.ViewerInterceptor;
import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.client.transfer.Download;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.check.ViewerRecorder;
import com.sowatch.lab.network.ViewerPlan;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceStore;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records a real viewer's playback and transfers, and makes it a bad source if its plan says so.
 */
final class ViewerProbe extends SourceProbe<ViewerRecorder> implements ViewerInterceptor {
  private final IspProcess.Context context;
  private final ViewerPlan plan;
  private final PieceCache cache;
  private final Set<Path> openingPaths = new HashSet<>();

  ViewerProbe(IspProcess.Context context, ViewerPlan plan, PieceCache cache) {
    super(context.recording());
    this.context = context;
    this.plan = plan;
    this.cache = cache;
  }

  @Override
  public void onPlay(Title title, int piece) {
    recordEvent((recorder, nowMs) -> recorder.onPlay(title, piece, nowMs));
  }

  @Override
  public void onLeave() {
    recordEvent(ViewerRecorder::onStop);
  }

  @Override
  public boolean acceptsConnections() {
    return plan.profile().behaviour() != ViewerProfile.Behaviour.UNREACHABLE;
  }

  @Override
  public void onPathDialed(Path path) {
    openingPaths.add(path);
    context.recording().countEvent(Metric.PATHS);
  }

  @Override
  public void onPathOpened(Path path) {
    openingPaths.remove(path);
  }

  @Override
  public void onPathClosed(Path path) {
    if (openingPaths.remove(path)) {
      context.recording().countEvent(Metric.FAILED_PATHS);
    }
  }

  @Override
  public void onTransferStarted(Transfer transfer) {
    recordEvent((recorder, nowMs) -> recorder.onTransferStarted(transfer, nowMs));
  }

  @Override
  public void onTransferEnded(Transfer transfer, Download download, @Nullable FailureKind failure) {
    int byteCount = download.getReceivedBytes();
    boolean isCorrupt =
        !context
            .content()
            .matchesPiece(
                getPieceId(transfer), download.getBytes(), transfer.getOffset(), byteCount);
    Topology topology = context.topology();
    boolean isCrossIsp =
        topology.getIsp(transfer.getSource().getSourceId()) != topology.getIsp(plan.peerId());
    recordEvent((recorder, nowMs) -> {
      recorder.recordHops(topology.world, transfer.getSource(), byteCount, nowMs);
      recorder.onTransferEnded(transfer, byteCount, isCorrupt, isCrossIsp, failure, nowMs);
    });
  }

  @Override
  public void onPieceAccepted(Transfer transfer) {
    recordEvent((recorder, nowMs) -> recorder.onPieceAccepted(transfer, nowMs));
    try {
      context.content().linkPiece(cache, getPieceId(transfer));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    recordEvent((recorder, nowMs) -> recorder.onPieceEvicted(titleId, piece, nowMs));
  }

  @Override
  public PieceStore wrapStore(PieceStore store) {
    ViewerProfile profile = plan.profile();
    var random =
        new Random(
            context.topology().world.seeds().createRandom("corruption", plan.peerId()).nextLong());
    return new PieceStore() {
      @Override
      public @Nullable Manifest findManifest(int titleId) {
        return store.findManifest(titleId);
      }

      @Override
      public @Nullable String findDigest(int titleId) {
        return store.findDigest(titleId);
      }

      @Override
      public @Nullable StoredPiece findPiece(int titleId, int piece) {
        StoredPiece stored = store.findPiece(titleId, piece);
        if (stored == null || profile.behaviour() == ViewerProfile.Behaviour.FALSE_HOLDINGS) {
          return null;
        }
        return profile.behaviour() == ViewerProfile.Behaviour.CORRUPT
                && random.nextDouble() < profile.faults().corruptPieceShare()
            ? context.content().getCorruptPiece(titleId, piece)
            : stored;
      }

      @Override
      public void onPieceDamaged(int titleId, int piece) {
        store.onPieceDamaged(titleId, piece);
      }
    };
  }

  private static PieceId getPieceId(Transfer transfer) {
    return new PieceId(transfer.getTitle().id(), transfer.getPiece());
  }
}
