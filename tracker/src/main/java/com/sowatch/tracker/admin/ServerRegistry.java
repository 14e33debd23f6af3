package com.sowatch.tracker.admin;

import com.google.common.collect.Sets;
import com.sowatch.core.ranking.ServerState;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * The servers that have been live, in the control table. A shard forgets a silent server after
 * minutes and at an election, which would make a dead fleet look like none.
 */
record ServerRegistry(ControlStore store) {
  static final String KEY_PREFIX = ControlPlane.SERVER_KEY_PREFIX;
  private static final Duration RETENTION = Duration.ofDays(7);
  private static final int MAX_WRITE_COUNT = 1_000;

  /** {@code downEpochSecond} is 0 while the server is live. */
  record Entry(Endpoint address, String group, long downEpochSecond) {}

  boolean isEmpty() {
    return !store.hasValues(KEY_PREFIX);
  }

  /** Parses only the entries whose id passes {@code idFilter}. */
  Map<Long, Entry> readEntries(LongPredicate idFilter) {
    Map<Long, Entry> entries = new HashMap<>();
    store
        .getValues(KEY_PREFIX)
        .forEach((key, value) -> {
          long id = Long.parseLong(key.substring(KEY_PREFIX.length()));
          if (idFilter.test(id)) {
            entries.put(id, Json.MAPPER.readValue(value, Entry.class));
          }
        });
    return entries;
  }

  /** Writes nothing unless a server has appeared, moved, gone down or expired. */
  void recordServers(Collection<ServerState> servers, Instant now) throws InterruptedException {
    Map<Long, Entry> old = readEntries(_ -> true);
    Map<Long, Entry> current = new HashMap<>();
    old.forEach((id, entry) -> {
      long downEpochSecond =
          entry.downEpochSecond == 0 ? now.getEpochSecond() : entry.downEpochSecond;
      if (downEpochSecond > now.minus(RETENTION).getEpochSecond()) {
        current.put(id, new Entry(entry.address, entry.group, downEpochSecond));
      }
    });
    servers.stream()
        .filter(ServerState::isLive)
        .forEach(
            server -> current.put(server.id(), new Entry(server.address(), server.group(), 0)));
    List<Long> changedIds =
        Sets.union(old.keySet(), current.keySet()).stream()
            .filter(id -> !Objects.equals(old.get(id), current.get(id)))
            .limit(MAX_WRITE_COUNT)
            .toList();
    if (!changedIds.isEmpty()) {
      store.runTransaction(draft -> {
        for (long id : changedIds) {
          Entry entry = current.get(id);
          draft.putValue(KEY_PREFIX + id, entry == null ? null : Json.toText(entry));
        }
        return true;
      });
    }
  }
}
