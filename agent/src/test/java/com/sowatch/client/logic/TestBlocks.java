package com.sowatch.client.logic;

import static com.sowatch.protocol.Title.BLOCK_BYTES;

import com.sowatch.protocol.Numbers;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The verified blocks of a {@link TestViewer}, whose hashes arrive without delay or never. */
final class TestBlocks implements MemoryCache {
  private final Map<Integer, BitSet> blocksByPiece = new TreeMap<>();
  boolean hasHashes;
  boolean isLocatingFile;

  /** Adds the complete blocks among the first {@code receivedBytes} of {@code transfer}. */
  void addBlocks(Transfer transfer, int receivedBytes) {
    int endOffset = transfer.getOffset() + receivedBytes;
    int endBlock =
        receivedBytes == transfer.getLength()
            ? Numbers.ceilDiv(endOffset, BLOCK_BYTES)
            : endOffset / BLOCK_BYTES;
    blocksByPiece
        .computeIfAbsent(transfer.getPiece(), ignored -> new BitSet())
        .set(transfer.getOffset() / BLOCK_BYTES, endBlock);
  }

  void removePiece(int piece) {
    blocksByPiece.remove(piece);
  }

  @Override
  public boolean containsPiece(int piece) {
    return false;
  }

  @Override
  public int getCapacity() {
    return 0;
  }

  @Override
  public boolean canVerifyBlocks(int piece) {
    return hasHashes;
  }

  @Override
  public int findMissingBlock(int piece, int offset) {
    return getBlocks(piece).nextClearBit(offset / BLOCK_BYTES) * BLOCK_BYTES;
  }

  @Override
  public int findVerifiedBlock(int piece, int offset) {
    int block = getBlocks(piece).nextSetBit(offset / BLOCK_BYTES);
    return block < 0 ? Integer.MAX_VALUE : block * BLOCK_BYTES;
  }

  @Override
  public boolean isLocatingFile() {
    return isLocatingFile;
  }

  @Override
  public List<Integer> listPartialPieces() {
    return blocksByPiece.keySet().stream().filter(piece -> !getBlocks(piece).isEmpty()).toList();
  }

  private BitSet getBlocks(int piece) {
    return blocksByPiece.getOrDefault(piece, new BitSet());
  }
}
