package com.sowatch.js.browser;

import com.sowatch.client.logic.MemoryCache;
import com.sowatch.client.logic.PieceInventory;
import java.util.ArrayList;
import java.util.List;

/** The verified bytes in the page's memory. */
final class HostMemory implements MemoryCache {
  private final Host.Memory memory;
  private final PieceInventory inventory;

  /** Whether the latest whole piece could not be stored. */
  boolean isStorageFailing;

  HostMemory(Host.Memory memory, PieceInventory inventory) {
    this.memory = memory;
    this.inventory = inventory;
  }

  @Override
  public boolean containsPiece(int piece) {
    return memory.containsPiece(piece);
  }

  @Override
  public int getCapacity() {
    return isStorageFailing || !inventory.canPinNextPieces() ? memory.getCapacity() : 0;
  }

  @Override
  public boolean canVerifyBlocks(int piece) {
    return memory.canVerifyBlocks(piece);
  }

  @Override
  public int findMissingBlock(int piece, int offset) {
    return memory.findMissingBlock(piece, offset);
  }

  @Override
  public int findVerifiedBlock(int piece, int offset) {
    return memory.findVerifiedBlock(piece, offset);
  }

  @Override
  public List<Integer> listPartialPieces() {
    List<Integer> pieces = new ArrayList<>();
    for (int piece : memory.listPartialPieces()) {
      pieces.add(piece);
    }
    return pieces;
  }
}
