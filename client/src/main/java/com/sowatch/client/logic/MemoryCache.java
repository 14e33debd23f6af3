package com.sowatch.client.logic;

/** The pieces of the open title that could not be written to disk. They are not shared. */
public interface MemoryCache {
  boolean containsPiece(int piece);

  /** Returns how many pieces it can hold while disk writes fail, or 0 while they succeed. */
  int getCapacity();
}
