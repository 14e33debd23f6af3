package com.sowatch.core.shard;

import com.sowatch.core.assignment.LeaseLedger;
import com.sowatch.core.state.MemberTables;

/** Gives tests in other packages the parts of a shard whose size no reply shows. */
public final class ShardParts {
  private ShardParts() {}

  public static LeaseLedger getLedger(Shard shard) {
    return shard.getLimiter().ledger;
  }

  public static MemberTables getTables(Shard shard) {
    return shard.getLimiter().tables;
  }
}
