package com.sowatch.admin;

import com.sowatch.protocol.Arguments;

/** Asks that a title be split among shards, and not merged for {@code hourCount} hours. */
public record SplitRequest(int partitionCount, int hourCount) {
  public SplitRequest {
    Arguments.checkRange("hour_count", hourCount, 0, 24 * 30);
  }
}
