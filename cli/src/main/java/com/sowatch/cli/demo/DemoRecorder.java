package com.sowatch.cli.demo;

import com.sowatch.cli.demo.DemoReport.Origin;
import com.sowatch.client.ViewerListener;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Collects the events of all viewers. Thread-safe. */
final class DemoRecorder {
  private record ViewerPiece(int viewerIndex, int piece) {}

  private final Consumer<String> progress;
  private final Map<String, Map<Origin, Long>> bytesByIsp = new TreeMap<>();
  private final Set<ViewerPiece> acceptedPieces = new HashSet<>();
  private final List<ViewerPiece> rejectedPieces = new ArrayList<>();
  private int viewerCount;
  private int natViewerCount;
  private long natPeerBytes;
  private int relayedPieceCount;
  private int latePieceCount;

  DemoRecorder(Consumer<String> progress) {
    this.progress = progress;
  }

  synchronized ViewerListener addViewer(int viewerIndex, boolean hasRouter) {
    viewerCount++;
    natViewerCount += hasRouter ? 1 : 0;
    return new ViewerListener() {
      @Override
      public void onTransferEnded(TransferReport transfer) {
        recordTransfer(viewerIndex, transfer);
      }

      @Override
      public void onPieceAccepted(int titleId, int piece, boolean isLate) {
        recordPiece(new ViewerPiece(viewerIndex, piece), isLate);
      }
    };
  }

  /** Only the relayed and the late pieces of this viewer count. */
  ViewerListener addRelayedViewer() {
    return new ViewerListener() {
      @Override
      public void onTransferEnded(TransferReport transfer) {
        recordRelayedPiece(transfer);
      }

      @Override
      public void onPieceAccepted(int titleId, int piece, boolean isLate) {
        synchronized (DemoRecorder.this) {
          latePieceCount += isLate ? 1 : 0;
        }
      }
    };
  }

  synchronized DemoReport buildReport(int intactViewerCount) {
    Map<String, Map<Origin, Long>> bytes = new TreeMap<>(bytesByIsp);
    bytes.replaceAll((_, bytesByOrigin) -> new EnumMap<>(bytesByOrigin));
    return new DemoReport(
        bytes,
        viewerCount,
        natViewerCount,
        natPeerBytes,
        relayedPieceCount,
        intactViewerCount,
        acceptedPieces.size(),
        latePieceCount,
        rejectedPieces.size(),
        (int) rejectedPieces.stream().filter(acceptedPieces::contains).count());
  }

  private synchronized void recordRelayedPiece(ViewerListener.TransferReport transfer) {
    if (transfer.isRelayed()
        && transfer.outcome() == ViewerListener.Outcome.VERIFIED
        && relayedPieceCount++ == 0) {
      progress.accept(
          "The peer at "
              + transfer.sourceEndpoint()
              + " relayed a piece between two NATs that cannot connect");
    }
  }

  private synchronized void recordPiece(ViewerPiece piece, boolean isLate) {
    acceptedPieces.add(piece);
    latePieceCount += isLate ? 1 : 0;
  }

  private synchronized void recordTransfer(
      int viewerIndex, ViewerListener.TransferReport transfer) {
    DemoLocation viewer = DemoLocation.locateViewer(viewerIndex);
    Origin origin = classifyTransfer(viewer, transfer);
    bytesByIsp
        .computeIfAbsent(viewer.getIspName(), _ -> new EnumMap<>(Origin.class))
        .merge(origin, (long) transfer.byteCount(), Long::sum);
    recordRelayedPiece(transfer);
    natPeerBytes += DemoLocation.isRouter(transfer.sourceEndpoint()) ? transfer.byteCount() : 0;
    if (origin == Origin.REJECTED) {
      rejectedPieces.add(new ViewerPiece(viewerIndex, transfer.piece()));
      progress.accept(
          "Viewer %d rejected piece %d from %s: wrong hash"
              .formatted(viewerIndex + 1, transfer.piece(), transfer.sourceEndpoint()));
    }
  }

  private static Origin classifyTransfer(
      DemoLocation viewer, ViewerListener.TransferReport transfer) {
    DemoLocation source = DemoLocation.locateEndpoint(transfer.sourceEndpoint());
    if (transfer.outcome() == ViewerListener.Outcome.REJECTED) {
      return Origin.REJECTED;
    }
    if (transfer.isServer()) {
      return transfer.isDirect() ? Origin.DIRECT_SERVER : Origin.SERVER;
    }
    if (source.equals(viewer)) {
      return Origin.SAME_METRO_PEER;
    }
    return source.ispOctet() == viewer.ispOctet() ? Origin.SAME_ISP_PEER : Origin.OTHER_ISP_PEER;
  }
}
