package com.sowatch.client.logic;

/** The pieces of the open title that the disk cannot take or keep. Memory is not shared. */
public interface MemoryCache {
  boolean containsPiece(int piece);

  /** Returns how many pieces it can hold while the disk cannot keep prefetched ones, else 0. */
  int getCapacity();
}
