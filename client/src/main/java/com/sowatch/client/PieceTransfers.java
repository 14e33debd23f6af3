package com.sowatch.client;

import com.sowatch.client.ViewerListener.Outcome;
import com.sowatch.client.logic.DirectSource;
import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.Source;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.TransferEnvironment.CorruptBlock;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.client.transfer.Download;
import com.sowatch.client.transfer.Downloader;
import com.sowatch.client.transfer.PeerPaths;
import com.sowatch.client.transfer.SourceAddress;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.runtime.AgentDriver;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the agent's transfers. It verifies blocks as they arrive if it has their hashes, and else
 * the whole piece at the end. It stores complete pieces. Call it on the event loop.
 */
final class PieceTransfers {
  /** Receives the ends of transfers, each as an event of the agent's driver. */
  interface Receiver {
    void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs);

    void onTransferFinished(Transfer transfer, boolean isVerified, long nowMs);

    /**
     * More blocks of the open title's {@code piece} may be readable. It must not call the agent.
     */
    void onBlocksVerified(int piece);
  }

  /** The state of one transfer. */
  static final class Fetch {
    private final Download download;
    private final Supplier<@Nullable Manifest> manifest;

    /** Null for a copy. */
    private final @Nullable BlockCache blocks;

    private boolean isDownloaded;

    /** Its result is being computed or posted. */
    private boolean isFinishing;

    private byte[] verifiedBytes = new byte[0];
    @Nullable CorruptBlock corruptBlock;
    boolean isPieceComplete;

    /** Null unless the complete piece has been passed to the cache. */
    CacheWriter.@Nullable Result storeResult;

    private Fetch(
        Download download, Supplier<@Nullable Manifest> manifest, @Nullable BlockCache blocks) {
      this.download = download;
      this.manifest = manifest;
      this.blocks = blocks;
    }

    /** Returns the bytes of a verified transfer and its previous ones, at their own offsets. */
    byte[] getVerifiedBytes() {
      return verifiedBytes;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PieceTransfers.class);

  private final AgentDriver driver;
  private final Downloader downloader;
  private final PeerPaths paths;
  private final CacheWriter cacheWriter;
  private final ViewerListener listener;
  private final ViewerInterceptor interceptor;
  private final Receiver receiver;
  private final Set<Transfer> activeTransfers = new LinkedHashSet<>();
  private long startedCount;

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

  static Fetch getFetch(Transfer transfer) {
    return (Fetch) Objects.requireNonNull(transfer.getAttachment());
  }

  static Download getDownload(Transfer transfer) {
    return getFetch(transfer).download;
  }

  /** Returns the offset of the first of the transfer's previous ones, or else its own. */
  static int findStartOffset(Transfer transfer) {
    Transfer previous = transfer.getPrevious();
    return previous == null ? transfer.getOffset() : findStartOffset(previous);
  }

  void startCopy(Transfer transfer, Manifest manifest, String accessPass) {
    startTransfer(transfer, () -> manifest, null, accessPass);
  }

  void startTransfer(Transfer transfer, BlockCache blocks, String accessPass) {
    startTransfer(transfer, blocks.getMetadata()::findManifest, blocks, accessPass);
  }

  private void startTransfer(
      Transfer transfer,
      Supplier<@Nullable Manifest> manifest,
      @Nullable BlockCache blocks,
      String accessPass) {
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
            transfer.getOffset() + transfer.getLength(),
            failure -> driver.postEvent(nowMs -> onDownloadEnded(transfer, failure, nowMs)));
    if (!isEndOfPiece(transfer)) {
      download.requestRange(transfer.getOffset());
    }
    download.setProgressListener(() -> verifyBlocks(transfer));
    transfer.setAttachment(new Fetch(download, manifest, blocks));
    startedCount++;
    requestNeededHashes(transfer);
    activeTransfers.add(transfer);
    LOGGER.debug("Starting {}", transfer);
    interceptor.onTransferStarted(transfer);
    if (source instanceof DirectSource.Origin origin) {
      Objects.requireNonNull(blocks)
          .getMetadata()
          .origins
          .startDownload(download, transfer, origin.index());
    } else if (path == null) {
      downloader.startDownload(download);
    } else {
      paths.startDownload(path, download);
    }
  }

  boolean isIdle() {
    return activeTransfers.isEmpty();
  }

  long getStartedCount() {
    return startedCount;
  }

  boolean isPeerTransferring(int piece) {
    return activeTransfers.stream()
        .anyMatch(
            transfer -> !transfer.isCopy() && !transfer.isDirect() && transfer.getPiece() == piece);
  }

  /** Returns whether a transfer of the open title's {@code piece} is running. */
  boolean isTransferring(int piece) {
    return activeTransfers.stream()
        .anyMatch(transfer -> !transfer.isCopy() && transfer.getPiece() == piece);
  }

  /**
   * Returns the start of the first block from {@code offset} that ends a received but unfinished
   * transfer, or past the end. A reader gets it after that, so what it has read is counted and
   * cached.
   */
  int findWithheldOffset(int piece, int offset) {
    return activeTransfers.stream()
        .filter(transfer ->
            !transfer.isCopy()
                && transfer.getPiece() == piece
                && getDownload(transfer).getReceivedBytes() == transfer.getLength())
        .mapToInt(transfer ->
            (transfer.getOffset() + transfer.getLength() - 1)
                / Title.BLOCK_BYTES
                * Title.BLOCK_BYTES)
        .filter(lastOffset -> lastOffset >= offset)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /** Call when hashes or the manifest have arrived, or a request for hashes has failed. */
  void checkTransfers() {
    for (Transfer transfer : List.copyOf(activeTransfers)) {
      requestNeededHashes(transfer);
      verifyBlocks(transfer);
      tryFinishTransfer(transfer);
    }
  }

  void cancelTransfer(Transfer transfer) {
    getDownload(transfer).cancel();
    endTransfer(transfer, Outcome.CANCELLED, null);
    receiver.onBlocksVerified(transfer.getPiece());
  }

  private void onDownloadEnded(Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    if (!activeTransfers.contains(transfer) || getFetch(transfer).isFinishing) {
      return;
    }
    if (failure != null) {
      endTransfer(transfer, Outcome.FAILED, failure);
      receiver.onTransferFailed(transfer, failure, nowMs);
      return;
    }
    getFetch(transfer).isDownloaded = true;
    verifyBlocks(transfer);
    tryFinishTransfer(transfer);
  }

  /** A whole piece needs none once the manifest is there, so prefetching asks no server. */
  private static void requestNeededHashes(Transfer transfer) {
    Fetch fetch = getFetch(transfer);
    if (fetch.blocks != null && (!isWholePiece(transfer) || fetch.manifest.get() == null)) {
      fetch.blocks.requestHashes(transfer.getPiece());
    }
  }

  private void verifyBlocks(Transfer transfer) {
    Fetch fetch = getFetch(transfer);
    if (fetch.blocks == null
        || fetch.isFinishing
        || fetch.blocks.findPiece(transfer.getPiece()) == null) {
      return;
    }
    fetch.corruptBlock = fetch.blocks.verifyBlocks(transfer);
    if (fetch.corruptBlock != null) {
      fetch.isFinishing = true;
      fetch.download.cancel();
      driver.postEvent(nowMs -> finishTransfer(transfer, false, nowMs));
    }
    receiver.onBlocksVerified(transfer.getPiece());
  }

  /** A downloaded transfer waits for its hashes or, if it is a whole piece, for the manifest. */
  private void tryFinishTransfer(Transfer transfer) {
    Fetch fetch = getFetch(transfer);
    if (!fetch.isDownloaded || fetch.isFinishing) {
      return;
    }
    Manifest manifest = fetch.manifest.get();
    PartialPiece partial =
        fetch.blocks == null ? null : fetch.blocks.findPiece(transfer.getPiece());
    boolean areBlocksVerified =
        partial != null
            && partial.findMissingBlock(findStartOffset(transfer))
                >= transfer.getOffset() + transfer.getLength();
    if (!areBlocksVerified && (manifest == null || !isWholePiece(transfer))) {
      return;
    }
    fetch.isFinishing = true;
    boolean areAllVerified = partial != null && partial.isComplete();
    fetch.isPieceComplete = areAllVerified || !areBlocksVerified;
    fetch.verifiedBytes =
        partial != null && areAllVerified ? partial.joinAllBlocks() : stitchSegments(transfer);
    if (manifest == null || !fetch.isPieceComplete) {
      driver.postEvent(nowMs -> finishTransfer(transfer, true, nowMs));
      return;
    }
    PieceId id = new PieceId(transfer.getTitle().id(), transfer.getPiece());
    var unused =
        cacheWriter
            .verifyAndStore(id, manifest, fetch.verifiedBytes)
            .thenAccept(result ->
                driver.postEvent(storedMs -> finishStore(transfer, id, result, storedMs)));
  }

  private void finishStore(Transfer transfer, PieceId id, CacheWriter.Result result, long nowMs) {
    cacheWriter.applyResult(result);
    Fetch fetch = getFetch(transfer);
    fetch.storeResult = result;
    if (!result.isVerified() && fetch.blocks != null) {
      fetch.blocks.removePiece(id.piece());
    }
    finishTransfer(transfer, result.isVerified(), nowMs);
    cacheWriter.endStore(id);
  }

  private void finishTransfer(Transfer transfer, boolean isVerified, long nowMs) {
    if (endTransfer(transfer, isVerified ? Outcome.VERIFIED : Outcome.REJECTED, null)) {
      receiver.onTransferFinished(transfer, isVerified, nowMs);
      receiver.onBlocksVerified(transfer.getPiece());
    }
  }

  private static boolean isWholePiece(Transfer transfer) {
    return findStartOffset(transfer) == 0 && isEndOfPiece(transfer);
  }

  private static boolean isEndOfPiece(Transfer transfer) {
    return transfer.getOffset() + transfer.getLength()
        == transfer.getTitle().getPieceLength(transfer.getPiece());
  }

  /** Copies the earlier segments into the array of the last one, and returns that array. */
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
    LOGGER.debug(
        "{} after {} bytes: {}", outcome, getDownload(transfer).getReceivedBytes(), transfer);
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
