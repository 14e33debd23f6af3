package com.sowatch.client;

import static com.sowatch.protocol.Title.BLOCK_BYTES;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.content.BlockHashes;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** The verified blocks of one piece. Offsets are within the piece. */
final class PartialPiece {
  private final BlockHashes hashes;
  private final int length;
  private final byte[][] blocks;
  private final BitSet verifiedBlocks = new BitSet();

  /** The agent and the listener have counted the complete piece. */
  boolean isAccepted;

  PartialPiece(BlockHashes hashes, int length) {
    this.hashes = hashes;
    this.length = length;
    blocks = new byte[Numbers.ceilDiv(length, BLOCK_BYTES)][];
  }

  int getBlockLength(int offset) {
    return Math.min(BLOCK_BYTES, length - offset);
  }

  /** Keeps a copy of the block at {@code offset}. Returns false if it does not match its hash. */
  boolean tryAddBlock(int offset, ByteBuffer bytes) {
    byte[] block = new byte[bytes.remaining()];
    bytes.get(block);
    int index = offset / BLOCK_BYTES;
    if (!hashes.matchesBlock(index, ByteBuffer.wrap(block))) {
      return false;
    }
    blocks[index] = block;
    verifiedBlocks.set(index);
    return true;
  }

  /** Adds the blocks of zeros that end the piece. No reader asks for a track's padding. */
  void addPadding() {
    int offset = (blocks.length - 1) * BLOCK_BYTES;
    while (offset > 0 && tryAddBlock(offset, ByteBuffer.allocate(getBlockLength(offset)))) {
      offset -= BLOCK_BYTES;
    }
  }

  /** Returns the start of the first missing block from that of {@code offset}, or past the end. */
  int findMissingBlock(int offset) {
    return verifiedBlocks.nextClearBit(offset / BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** Returns the start of the first verified block from that of {@code offset}, or past the end. */
  int findVerifiedBlock(int offset) {
    int index = verifiedBlocks.nextSetBit(offset / BLOCK_BYTES);
    return index < 0 ? Integer.MAX_VALUE : index * BLOCK_BYTES;
  }

  int countVerifiedBlocks() {
    return verifiedBlocks.cardinality();
  }

  boolean isComplete() {
    return countVerifiedBlocks() == blocks.length;
  }

  /** Returns the verified blocks that follow each other from the aligned {@code offset}. */
  byte[] joinBlocks(int offset, int maxBytes) {
    int endOffset = Math.min(Math.min(length, findMissingBlock(offset)), offset + maxBytes);
    ByteBuffer output = ByteBuffer.allocate(endOffset - offset);
    for (int index = offset / BLOCK_BYTES; output.hasRemaining(); index++) {
      output.put(blocks[index]);
    }
    return output.array();
  }

  byte[] joinAllBlocks() {
    return joinBlocks(0, length);
  }
}
