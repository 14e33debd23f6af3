package com.sowatch.client;

import com.sowatch.client.ViewerListener.Outcome;
import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.Source;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.client.transfer.Download;
import com.sowatch.client.transfer.Downloader;
import com.sowatch.client.transfer.PeerPaths;
import com.sowatch.client.transfer.SourceAddress;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.runtime.AgentDriver;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the agent's transfers: download, then stitch, hash and store. Call it on the event loop. */
final class PieceTransfers {
  /** Receives the ends of transfers, each as an event of the agent's driver. */
  interface Receiver {
    void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs);

    void onTransferFinished(Transfer transfer, boolean isVerified, long nowMs);
  }

  private final AgentDriver driver;
  private final Downloader downloader;
  private final PeerPaths paths;
  private final CacheWriter cacheWriter;
  private final ViewerListener listener;
  private final ViewerInterceptor interceptor;
  private final Receiver receiver;
  private final Set<Transfer> activeTransfers = new HashSet<>();

  /** The transfer that is being reported as finished, if its piece is only in memory. */
  private @Nullable Transfer unstoredTransfer;

  PieceTransfers(
      AgentDriver driver,
      Downloader downloader,
      PeerPaths paths,
      CacheWriter cacheWriter,
      ViewerListener listener,
      ViewerInterceptor interceptor,
      Receiver receiver) {
    this.driver = driver;
    this.downloader = downloader;
    this.paths = paths;
    this.cacheWriter = cacheWriter;
    this.listener = listener;
    this.interceptor = interceptor;
    this.receiver = receiver;
  }

  static Download getDownload(Transfer transfer) {
    return (Download) Objects.requireNonNull(transfer.getAttachment());
  }

  void startTransfer(Transfer transfer, Manifest manifest, String accessPass) {
    Ticket ticket = transfer.getTicket();
    Source source = transfer.getSource();
    Path path = source.getPath();
    Download download =
        new Download(
            path == null
                ? new SourceAddress(source.getEndpoint(), source.getKeyFingerprint())
                : PeerPaths.getAddress(path),
            PieceProtocol.formatPiecePath(transfer.getTitle().id(), transfer.getPiece()),
            ticket == null
                ? PieceProtocol.PASS_PREFIX + accessPass
                : PieceProtocol.TICKET_PREFIX + TicketText.formatTicket(ticket),
            transfer.getOffset(),
            transfer.getTitle().getPieceLength(transfer.getPiece()),
            failure ->
                driver.postEvent(nowMs -> onDownloadEnded(transfer, manifest, failure, nowMs)));
    transfer.setAttachment(download);
    activeTransfers.add(transfer);
    interceptor.onTransferStarted(transfer);
    if (path == null) {
      downloader.startDownload(download);
    } else {
      paths.startDownload(path, download);
    }
  }

  boolean isIdle() {
    return activeTransfers.isEmpty();
  }

  void cancelTransfer(Transfer transfer) {
    getDownload(transfer).cancel();
    endTransfer(transfer, Outcome.CANCELLED, null);
  }

  private void onDownloadEnded(
      Transfer transfer, Manifest manifest, @Nullable FailureKind failure, long nowMs) {
    if (!activeTransfers.contains(transfer)) {
      return;
    }
    if (failure != null) {
      endTransfer(transfer, Outcome.FAILED, failure);
      receiver.onTransferFailed(transfer, failure, nowMs);
      return;
    }
    PieceId id = new PieceId(transfer.getTitle().id(), transfer.getPiece());
    var unused =
        cacheWriter
            .verifyAndStore(id, manifest, stitchSegments(transfer))
            .thenAccept(result ->
                driver.postEvent(storedMs -> finishTransfer(transfer, id, result, storedMs)));
  }

  private void finishTransfer(
      Transfer transfer, PieceId id, CacheWriter.Result result, long nowMs) {
    cacheWriter.applyResult(result);
    if (endTransfer(transfer, result.isVerified() ? Outcome.VERIFIED : Outcome.REJECTED, null)) {
      unstoredTransfer = result.isStored() ? null : transfer;
      receiver.onTransferFinished(transfer, result.isVerified(), nowMs);
      unstoredTransfer = null;
    }
    cacheWriter.endStore(id);
  }

  /** Call from within {@link Receiver#onTransferFinished}. */
  boolean isPieceStored(Transfer transfer) {
    return transfer != unstoredTransfer;
  }

  /** Copies the earlier segments into the array of the last one, and returns that whole piece. */
  private static byte[] stitchSegments(Transfer last) {
    byte[] piece = getDownload(last).getBytes();
    int endOffset = last.getOffset();
    for (Transfer segment = last.getPrevious(); segment != null; segment = segment.getPrevious()) {
      int offset = segment.getOffset();
      getDownload(segment).getFirstBytes(endOffset - offset).get(piece, offset, endOffset - offset);
      endOffset = offset;
    }
    return piece;
  }

  /** Returns false if the transfer had already ended. */
  private boolean endTransfer(Transfer transfer, Outcome outcome, @Nullable FailureKind failure) {
    if (!activeTransfers.remove(transfer)) {
      return false;
    }
    interceptor.onTransferEnded(transfer, getDownload(transfer), failure);
    getDownload(transfer).releaseUnusedMemory();
    Source source = transfer.getSource();
    listener.onTransferEnded(
        new ViewerListener.TransferReport(
            transfer.getTitle().id(),
            transfer.getPiece(),
            source.getSourceId(),
            source.getEndpoint(),
            source.isServer(),
            transfer.isDirect(),
            getDownload(transfer).getReceivedBytes(),
            outcome,
            source.getRelay() != null));
    return true;
  }
}
