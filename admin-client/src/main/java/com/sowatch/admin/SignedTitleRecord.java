package com.sowatch.admin;

/**
 * A record with a tracker's MAC. Its bearer can return it to a restored catalogue, and cannot alter
 * it.
 */
public record SignedTitleRecord(TitleRecord record, String signature) {
  /** The most records or registrations in one request, whose body is limited to 1 MiB. */
  public static final int MAX_BATCH_SIZE = 500;

  public SignedTitleRecord {
    if (record == null || signature == null) {
      throw new IllegalArgumentException("record and signature are required");
    }
  }
}
