package com.sowatch.tracker.admin;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.CatalogueStatus.UnconfirmedFollower;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.Divergence;
import com.sowatch.tracker.control.WriteGuard;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers and account services that follow the catalogue, and the withdrawals that each has
 * confirmed. They are in the control table, so a failover forgets neither a silent follower nor its
 * confirmation. Thread-safe.
 */
public final class FollowerRegistry {
  public static final Duration SAVE_INTERVAL = Duration.ofMillis(200);

  private static final String KEY_PREFIX = "followers/";
  private static final String SERVER_PREFIX = "server-";
  private static final Duration RETENTION = Duration.ofDays(7);

  /** A poll that confirms nothing new is stored at most this often. */
  private static final Duration REFRESH_INTERVAL = Duration.ofHours(1);

  /** Below the 5 s that a follower waits for an answer. */
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REGISTRATION_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_WRITE_COUNT = 1_000;
  private static final int MAX_NAME_COUNT = 10;

  private record Entry(long confirmedSequence, long lastPollEpochSecond) {
    static final Entry NONE = new Entry(0, 0);

    static Entry parseText(@Nullable String text) {
      return text == null ? NONE : Json.MAPPER.readValue(text, Entry.class);
    }
  }

  private final ControlStore store;
  private final Catalogue catalogue;
  private final Divergence divergence;
  private final Map<String, CataloguePoll> unsavedPolls = new ConcurrentHashMap<>();
  private Instant nextExpiry = Instant.MIN;

  public FollowerRegistry(ControlStore store) {
    this.store = store;
    catalogue = new Catalogue(store);
    divergence = new Divergence(store);
  }

  /**
   * Queues {@code poll} for {@link #savePolls}. Call it before reading the answer: it waits until a
   * new follower is stored, so that every tracker names it for a withdrawal that the answer lacks.
   * Polls must work without a control group, so the wait is bounded.
   */
  void recordPoll(CataloguePoll poll) throws InterruptedException {
    unsavedPolls.put(poll.followerId(), poll);
    long deadlineNs = System.nanoTime() + REGISTRATION_TIMEOUT.toNanos();
    while (store.getValue(KEY_PREFIX + poll.followerId()) == null
        && store.isFollowingLeader()
        && System.nanoTime() - deadlineNs < 0) {
      Thread.sleep(REGISTRATION_CHECK_INTERVAL);
    }
  }

  /** Call from one thread. */
  public void savePolls(Instant now) throws InterruptedException {
    if (!store.isFollowingLeader()) {
      return;
    }
    if (!unsavedPolls.isEmpty()) {
      long requiredSequence =
          catalogue.getWithdrawalSequences().values().stream().reduce(0L, Math::max);
      unsavedPolls.values().removeIf(poll -> !isNews(poll, requiredSequence, now));
    }
    for (var polls : Iterables.partition(List.copyOf(unsavedPolls.values()), MAX_WRITE_COUNT)) {
      store.runTransaction(draft -> {
        for (CataloguePoll poll : polls) {
          String key = KEY_PREFIX + poll.followerId();
          long sequence =
              Math.max(Entry.parseText(draft.getValue(key)).confirmedSequence, findSequence(poll));
          draft.putValue(key, Json.toText(new Entry(sequence, now.getEpochSecond())));
        }
        return true;
      });
      polls.forEach(poll -> unsavedPolls.remove(poll.followerId(), poll));
    }
    if (store.isLeader() && now.isAfter(nextExpiry)) {
      removeSilentFollowers(now.minus(RETENTION));
      nextExpiry = now.plus(REFRESH_INTERVAL);
    }
  }

  /** Returns who has not confirmed the withdrawal of {@code name}, or of any if that is null. */
  List<UnconfirmedFollower> listUnconfirmed(@Nullable String name) {
    String storedName = name == null ? null : catalogue.resolveName(name);
    List<Map.Entry<String, Long>> withdrawals =
        catalogue.getWithdrawalSequences().entrySet().stream()
            .filter(withdrawal -> name == null || withdrawal.getKey().equals(storedName))
            .sorted(Collections.reverseOrder(Map.Entry.comparingByValue()))
            .limit(MAX_NAME_COUNT)
            .toList();
    SetMultimap<String, String> reporterIds = divergence.findReportedWithdrawals();
    List<String> reportedNames =
        reporterIds.keySet().stream()
            .filter(each -> storedName == null || each.equals(storedName))
            .sorted()
            .limit(MAX_NAME_COUNT)
            .toList();
    if (withdrawals.isEmpty() && reportedNames.isEmpty()) {
      return List.of();
    }
    return readEntries().entrySet().stream()
        .map(follower ->
            new UnconfirmedFollower(
                follower.getKey(),
                follower.getValue().lastPollEpochSecond,
                Stream.concat(
                        reportedNames.stream()
                            .filter(each -> !reporterIds.containsEntry(each, follower.getKey())),
                        withdrawals.stream()
                            .filter(each -> each.getValue() > follower.getValue().confirmedSequence)
                            .map(Map.Entry::getKey))
                    .distinct()
                    .limit(MAX_NAME_COUNT)
                    .toList()))
        .filter(follower -> !follower.names().isEmpty())
        .toList();
  }

  /** Forgets a follower until its next poll, and returns whether it was known. */
  boolean removeFollower(WriteGuard guard, String followerId) throws InterruptedException {
    List<String> keys =
        followerId.startsWith(SERVER_PREFIX)
            ? List.of(
                KEY_PREFIX + followerId,
                ServerRegistry.KEY_PREFIX + followerId.substring(SERVER_PREFIX.length()))
            : List.of(KEY_PREFIX + followerId);
    return store.runTransaction(draft -> {
      if (!draft.claimSubject(guard, KEY_PREFIX + followerId)) {
        return true;
      }
      List<String> knownKeys = keys.stream().filter(key -> draft.getValue(key) != null).toList();
      knownKeys.forEach(key -> draft.putValue(key, null));
      return !knownKeys.isEmpty();
    });
  }

  /** Includes followers that are not stored yet, and servers that reach only the shards. */
  private SortedMap<String, Entry> readEntries() {
    SortedMap<String, Entry> entries = new TreeMap<>();
    unsavedPolls.keySet().forEach(followerId -> entries.put(followerId, Entry.NONE));
    for (String key : store.getValues(ServerRegistry.KEY_PREFIX).keySet()) {
      entries.put(SERVER_PREFIX + key.substring(ServerRegistry.KEY_PREFIX.length()), Entry.NONE);
    }
    store
        .getValues(KEY_PREFIX)
        .forEach(
            (key, text) -> entries.put(key.substring(KEY_PREFIX.length()), Entry.parseText(text)));
    return entries;
  }

  private boolean isNews(CataloguePoll poll, long requiredSequence, Instant now) {
    Entry entry = Entry.parseText(store.getValue(KEY_PREFIX + poll.followerId()));
    return entry.confirmedSequence < Math.min(requiredSequence, findSequence(poll))
        || entry.lastPollEpochSecond < now.minus(REFRESH_INTERVAL).getEpochSecond();
  }

  /** A position in another history confirms nothing. */
  private long findSequence(CataloguePoll poll) {
    CataloguePosition position = poll.position();
    return position != null && catalogue.containsPosition(position) ? position.sequence() : 0;
  }

  private void removeSilentFollowers(Instant minLastPoll) throws InterruptedException {
    Map<String, String> silent =
        Maps.filterValues(
            store.getValues(KEY_PREFIX),
            text -> Entry.parseText(text).lastPollEpochSecond < minLastPoll.getEpochSecond());
    for (var entries : Iterables.partition(silent.entrySet(), MAX_WRITE_COUNT)) {
      store.runTransaction(draft -> {
        entries.stream()
            .filter(entry -> entry.getValue().equals(draft.getValue(entry.getKey())))
            .forEach(entry -> draft.putValue(entry.getKey(), null));
        return true;
      });
    }
  }
}
