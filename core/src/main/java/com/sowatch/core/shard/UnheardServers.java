package com.sowatch.core.shard;

import com.sowatch.core.flat.Rows;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.member.TitleSet;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Timing;
import java.util.stream.IntStream;

/**
 * The servers that a shard cannot list, although it has no evidence yet that they are down. While
 * one of them holds a title, the shard does not know whether the title has a source. See
 * journal/bugs/expired-servers.md.
 */
final class UnheardServers {
  /** A server counts as down once the shard has heard others, but not it, for this long. */
  private static final int DOWN_SILENCE_MS = 2 * Timing.STAMP_VALIDITY_MS;

  /** Longer than any server's interval, so the shard was cut off, paused or refusing. */
  private static final int MIN_INTERRUPTION_MS = 5_000;

  /** A shortage of slots refuses many requests, which must not each scan every server. */
  private static final int SCAN_INTERVAL_MS = 100;

  private final MemberTables tables;
  private final ServerIndex servers;
  private long lastExchangeMs = Long.MIN_VALUE;
  private long resumedMs;
  private long nextScanMs = Long.MIN_VALUE;

  /** The references of the servers that are unlisted at some time before the next scan. */
  private long[] candidateReferences = {};

  UnheardServers(MemberTables tables, ServerIndex servers) {
    this.tables = tables;
    this.servers = servers;
  }

  void recordExchange(long nowMs) {
    resumedMs = lastExchangeMs < nowMs - MIN_INTERRUPTION_MS ? nowMs : resumedMs;
    lastExchangeMs = nowMs;
  }

  boolean containsHolder(int titleId, long nowMs) {
    if (nowMs >= nextScanMs) {
      nextScanMs = nowMs + SCAN_INTERVAL_MS;
      IntStream inherited =
          tables.inheritedServerReferences.stream().mapToInt(tables.members::resolveReference);
      candidateReferences =
          IntStream.concat(inherited, servers.streamServers())
              .filter(server -> isUnheard(server, nextScanMs, nowMs))
              .mapToLong(tables.members::getReference)
              .toArray();
    }
    for (long reference : candidateReferences) {
      int server = tables.members.resolveReference(reference);
      TitleSet titles = isUnheard(server, nowMs, nowMs) ? tables.holdings.findTitles(server) : null;
      if (titles != null && titles.containsTitle(titleId)) {
        return true;
      }
    }
    return false;
  }

  private boolean isUnheard(int server, long unlistedMs, long nowMs) {
    return server != Rows.NONE
        && tables.supplies.getListableUntilMs(server) <= unlistedMs
        && nowMs < Math.max(resumedMs, tables.sessions.getLastExchangeMs(server)) + DOWN_SILENCE_MS;
  }
}
