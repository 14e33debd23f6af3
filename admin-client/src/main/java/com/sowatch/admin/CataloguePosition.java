package com.sowatch.admin;

/**
 * One write in a catalogue's history. A restore or a rollback repeats sequence numbers, but never a
 * random {@code writeId}.
 */
public record CataloguePosition(long sequence, String writeId) {
  public CataloguePosition {
    if (writeId == null) {
      throw new IllegalArgumentException("write_id is required");
    }
  }
}
