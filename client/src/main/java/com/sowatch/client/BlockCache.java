package com.sowatch.client;

import static com.sowatch.protocol.Title.BLOCK_BYTES;

import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.TransferEnvironment.CorruptBlock;
import com.sowatch.client.transfer.Download;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.content.BlockHashes;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the blocks of the open title's transfers, and keeps them in memory until their piece is
 * complete and cached. It fetches a piece's block hashes on request. Call it on the event loop.
 */
final class BlockCache {
  /** What the cache needs of the session. */
  interface Host {
    /** Returns whether a transfer of the piece is running. */
    boolean isTransferring(int piece);

    /** See {@link PieceTransfers#findWithheldOffset}. */
    int findWithheldOffset(int piece, int offset);

    /** The piece's hashes have arrived, or {@link #canVerifyBlocks} has changed. */
    void onHashesChanged(int piece);
  }

  private static final int MAX_BLOCK_COUNT = 32_000_000 / BLOCK_BYTES;
  private static final int MAX_PIECE_COUNT = 256;

  /** A reader gets at most this much at once, because it is copied. */
  private static final int MAX_READ_BYTES = 16 * BLOCK_BYTES;

  /** While the servers do not supply hashes, they are asked at most this often. */
  private static final int RETRY_INTERVAL_MS = 10_000;

  private final TitleMetadata metadata;
  private final Title title;
  private final EventLoop eventLoop;
  private final Host host;
  private final Set<Integer> paddedPieces;

  /** The least recently read or written first. */
  private final Map<Integer, PartialPiece> pieces = new LinkedHashMap<>();

  private final Set<Integer> requestedPieces = new HashSet<>();
  private boolean isTreeFailing;
  private long retryMs = Long.MIN_VALUE;

  BlockCache(TitleMetadata metadata, EventLoop eventLoop, Host host) {
    this.metadata = metadata;
    this.eventLoop = eventLoop;
    this.host = host;
    title = metadata.getDescriptor().title();
    paddedPieces =
        metadata.getTracks().stream()
            .map(Track::endPiece)
            .map(endPiece -> endPiece - 1)
            .collect(Collectors.toSet());
  }

  TitleMetadata getMetadata() {
    return metadata;
  }

  /** Without the manifest, whole pieces could not be verified either. */
  boolean canVerifyBlocks(int piece) {
    return pieces.containsKey(piece)
        || metadata.findManifest() == null
        || (metadata.hasTree() && !isTreeFailing && !metadata.isTreeRefused());
  }

  /** Returns null until the piece's hashes have arrived. */
  @Nullable PartialPiece findPiece(int piece) {
    return pieces.get(piece);
  }

  List<Integer> listPieces(Predicate<PartialPiece> filter) {
    return pieces.keySet().stream().filter(piece -> filter.test(pieces.get(piece))).toList();
  }

  void removePiece(int piece) {
    pieces.remove(piece);
  }

  /** Returns verified bytes from the block of {@code position}, or null. */
  @Nullable VerifiedBytes findBytes(long position) {
    int piece = (int) (position / title.pieceBytes());
    int offset = (int) (position % title.pieceBytes()) / BLOCK_BYTES * BLOCK_BYTES;
    PartialPiece partial = pieces.get(piece);
    int maxBytes = Math.min(MAX_READ_BYTES, host.findWithheldOffset(piece, offset) - offset);
    if (partial == null || partial.findMissingBlock(offset) == offset || maxBytes == 0) {
      return null;
    }
    pieces.put(piece, pieces.remove(piece));
    return new VerifiedBytes(
        (long) piece * title.pieceBytes() + offset, partial.joinBlocks(offset, maxBytes));
  }

  void requestHashes(int piece) {
    long nowMs = MonotonicClock.readMs();
    if (!metadata.hasTree()
        || pieces.containsKey(piece)
        || (!canVerifyBlocks(piece) && nowMs < retryMs)
        || !requestedPieces.add(piece)) {
      return;
    }
    retryMs = nowMs + RETRY_INTERVAL_MS;
    var timer =
        eventLoop.schedule(
            () -> onTreeFailed(piece), Timing.PIECE_DEADLINE_MS, TimeUnit.MILLISECONDS);
    var unused =
        metadata
            .fetchHashes(piece, () -> onTreeFailed(piece))
            .whenCompleteAsync(
                (hashes, error) -> {
                  timer.cancel(false);
                  requestedPieces.remove(piece);
                  if (error == null) {
                    addHashes(piece, hashes);
                  } else {
                    onTreeFailed(piece);
                  }
                },
                eventLoop);
  }

  /**
   * Verifies the complete blocks that {@code transfer} and its previous ones have received, if the
   * piece's hashes are there. Returns the first corrupt one, or null.
   */
  @Nullable CorruptBlock verifyBlocks(Transfer transfer) {
    PartialPiece partial = pieces.get(transfer.getPiece());
    int receivedBytes = PieceTransfers.getDownload(transfer).getReceivedBytes();
    return partial == null
        ? null
        : verifySegments(partial, transfer, transfer.getOffset() + receivedBytes);
  }

  private static @Nullable CorruptBlock verifySegments(
      PartialPiece partial, Transfer segment, int endOffset) {
    Transfer previous = segment.getPrevious();
    CorruptBlock corrupt =
        previous == null ? null : verifySegments(partial, previous, segment.getOffset());
    Download download = PieceTransfers.getDownload(segment);
    // A block that began in the previous segment has no single source.
    int offset = partial.findMissingBlock(segment.getOffset() + BLOCK_BYTES - 1);
    while (corrupt == null
        && offset < endOffset
        && offset + partial.getBlockLength(offset) <= endOffset) {
      if (!partial.tryAddBlock(
          offset, download.getBytesAt(offset, partial.getBlockLength(offset)))) {
        corrupt = new CorruptBlock(segment, offset);
      }
      offset = partial.findMissingBlock(offset);
    }
    return corrupt;
  }

  private void addHashes(int piece, BlockHashes hashes) {
    isTreeFailing = false;
    evictPieces();
    var partial = new PartialPiece(hashes, title.getPieceLength(piece));
    if (paddedPieces.contains(piece)) {
      partial.addPadding();
    }
    pieces.put(piece, partial);
    host.onHashesChanged(piece);
  }

  private void onTreeFailed(int piece) {
    isTreeFailing = true;
    metadata.requestManifest();
    host.onHashesChanged(piece);
  }

  private void evictPieces() {
    int blockCount = pieces.values().stream().mapToInt(PartialPiece::countVerifiedBlocks).sum();
    Iterator<Map.Entry<Integer, PartialPiece>> oldest = pieces.entrySet().iterator();
    while (oldest.hasNext() && (blockCount > MAX_BLOCK_COUNT || pieces.size() >= MAX_PIECE_COUNT)) {
      Map.Entry<Integer, PartialPiece> entry = oldest.next();
      if (!host.isTransferring(entry.getKey())) {
        blockCount -= entry.getValue().countVerifiedBlocks();
        oldest.remove();
      }
    }
  }
}
