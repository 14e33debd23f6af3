package com.sowatch.server.account;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.EffectiveRecords;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines a tracker's answer with what the {@link LocationCache} and the catalogue know: the
 * answer may lack a title's servers, or its latest origins. Thread-safe.
 */
final class LocationMerger {
  /** Servers learn within this time that a withdrawal is undone. */
  private static final int UNDO_HOLD_MS = 7_000;

  /** The servers before a withdrawal. They are usable for {@code version} from {@code usableMs}. */
  private record FormerServers(TitleServers servers, long version, long usableMs) {
    FormerServers(CachedTitle cached) {
      this(cached.servers(), cached.version(), Long.MAX_VALUE);
    }
  }

  private final CatalogueFollower catalogue;
  private final LongSupplier clockMs;

  /** A server that reaches no shard cannot report its titles again after an undo. */
  private final Map<CatalogueEntry, FormerServers> formerServers = new ConcurrentHashMap<>();

  LocationMerger(CatalogueFollower catalogue, LongSupplier clockMs) {
    this.catalogue = catalogue;
    this.clockMs = clockMs;
  }

  /** The catalogue may have a move that the cache, or a stale or restored tracker, lacks. */
  TitleLocation applyFollowedOrigins(TitleLocation location) {
    EffectiveRecords records = catalogue.getEffectiveRecords();
    SignedTitleRecord followed = records.findOriginRecord(location.entry());
    if (followed == null) {
      return location;
    }
    long version = followed.record().version();
    return version > location.version()
            || (version == location.version() && records.isDiverged(location.entry()))
        ? location.withOrigins(followed.origins())
        : location;
  }

  void discardDeletedTitles() {
    formerServers
        .keySet()
        .removeIf(entry -> {
          TitleRecord record = catalogue.getEffectiveRecords().findRecord(entry);
          return record == null
              || !record.entry().equals(entry)
              || record.state() == TitleRecord.State.DELETED;
        });
  }

  void retainFormerServers(CachedTitle cached) {
    if (!cached.servers().isEmpty()) {
      formerServers.put(cached.entry(), new FormerServers(cached));
    }
  }

  /** Returns the servers to keep for a {@code location} without any, or null. */
  private @Nullable TitleServers selectFallback(@Nullable CachedTitle old, TitleLocation location) {
    if (old != null && !old.servers().isEmpty()) {
      // A move adds 1 to the version, and a withdrawal with its undo at least 2.
      long increment = location.version() - old.version();
      boolean isMove = increment == 1 && !Objects.equals(old.origins(), location.origins());
      if (((increment == 0 || isMove) && old.entry().equals(location.entry()))
          || isReplaced(location.entry())) {
        return old.servers();
      }
      retainFormerServers(old); // They refuse the title until they learn of the undo.
    }
    long nowMs = clockMs.getAsLong();
    FormerServers former =
        formerServers.computeIfPresent(
            location.entry(),
            (_, known) ->
                known.version() >= location.version()
                    ? known
                    : new FormerServers(known.servers(), location.version(), nowMs + UNDO_HOLD_MS));
    return former == null || former.version() != location.version() || nowMs < former.usableMs()
        ? null
        : former.servers();
  }

  /** Returns what to cache instead of {@code old}. {@code servers} are those of {@code answer}. */
  @Nullable CachedTitle mergeLocation(
      @Nullable CachedTitle old, TitleLocation answer, List<ServerAddress> servers) {
    CachedTitle same = old != null && old.entry().equals(answer.entry()) ? old : null;
    TitleLocation location = answer;
    long pollNumber = catalogue.getStartedPollNumber();
    // A stale tracker must not undo a move. After a later poll, the catalogue has that move too.
    if (same != null
        && same.origins() != null
        && same.version() > answer.version()
        && !catalogue.isConfirmedAfter(same.pollNumber())) {
      location = answer.withVersion(same.version()).withOrigins(same.origins());
      pollNumber = same.pollNumber();
    }
    if (!location.hasSource() && same != null && same.version() == location.version()) {
      return same;
    }
    long nowMs = clockMs.getAsLong();
    TitleServers known;
    if (servers.isEmpty()) {
      known = selectFallback(old, location);
    } else {
      formerServers.remove(location.entry());
      known = same == null ? null : same.servers();
    }
    if (location.hasSource()) {
      known = known == null ? new TitleServers(servers, nowMs) : known.mergeAnswer(servers, nowMs);
    } else if (known == null) {
      return null;
    } else if (old != null && known.equals(old.servers())) {
      return old;
    }
    return new CachedTitle(
        location.entry(),
        known,
        location.version(),
        pollNumber,
        location.tree(),
        location.origins(),
        old == null ? new AtomicLong() : old.nextQueryMs());
  }

  /** A replacement changes the record's version too, but not its servers. */
  boolean isReplaced(CatalogueEntry entry) {
    TitleRecord record = catalogue.getEffectiveRecords().findRecord(entry);
    return record != null && !record.isCurrent();
  }
}
