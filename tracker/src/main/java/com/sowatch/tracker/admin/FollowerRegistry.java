package com.sowatch.tracker.admin;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.CatalogueStatus.UnconfirmedFollower;
import com.sowatch.admin.FollowerState;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.Divergence;
import com.sowatch.tracker.control.WriteGuard;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers and account services that follow the catalogue, and the withdrawals and revocations
 * that each has confirmed. They are in the control table, so a failover forgets neither a silent
 * follower nor its confirmation. Thread-safe.
 */
public final class FollowerRegistry {
  public static final Duration SAVE_INTERVAL = Duration.ofMillis(200);

  private static final String KEY_PREFIX = "followers/";
  static final String SERVER_PREFIX = "server-";

  /** The key of an account service ends with its {@link FollowerState#instanceId}. */
  private static final Pattern INSTANCE_SUFFIX =
      Pattern.compile("#" + FollowerState.INSTANCE_ID.pattern() + "$");

  private static final Duration RETENTION = Duration.ofDays(7);

  /** A poll that confirms nothing new is stored at most this often. */
  private static final Duration REFRESH_INTERVAL = Duration.ofHours(1);

  /** Below the 5 s that a follower waits for an answer. */
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REGISTRATION_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_WRITE_COUNT = 1_000;
  private static final int MAX_NAME_COUNT = 10;

  /** {@code address} is where the poll came from. */
  private record Poll(String followerId, FollowerState state, String address) {
    String formatKey() {
      return KEY_PREFIX + followerId + (state.instanceId() == null ? "" : "#" + state.instanceId());
    }
  }

  private record Entry(
      long confirmedSequence,
      long lastPollEpochSecond,
      @Nullable Long revocationSequence,
      @Nullable String address,
      @Nullable List<Integer> divergedHashes) {
    static final Entry NONE = new Entry(0, 0, null, null, null);

    List<Integer> getDivergedHashes() {
      return Objects.requireNonNullElse(divergedHashes, List.of());
    }

    long getRevocationSequence() {
      return Objects.requireNonNullElse(revocationSequence, 0L);
    }

    static Entry parseText(@Nullable String text) {
      return text == null ? NONE : Json.MAPPER.readValue(text, Entry.class);
    }
  }

  private final ControlStore store;
  private final Catalogue catalogue;
  private final Divergence divergence;

  /** By key. */
  private final Map<String, Poll> unsavedPolls = new ConcurrentHashMap<>();

  private Instant nextExpiry = Instant.MIN;

  public FollowerRegistry(ControlStore store) {
    this.store = store;
    catalogue = new Catalogue(store);
    divergence = new Divergence(store);
  }

  /**
   * Queues a poll for {@link #savePolls}. Call it before reading the answer: it waits until a new
   * follower is stored, so that every tracker names it for a withdrawal that the answer lacks.
   * Polls must work without a control group, so the wait is bounded.
   */
  void recordPoll(String followerId, FollowerState state, InetAddress address)
      throws InterruptedException {
    var poll = new Poll(followerId, state, address.getHostAddress());
    unsavedPolls.put(poll.formatKey(), poll);
    long deadlineNs = System.nanoTime() + REGISTRATION_TIMEOUT.toNanos();
    while (store.getValue(poll.formatKey()) == null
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
      long revocationSequence = store.getRevocations().getRequiredSequence();
      unsavedPolls
          .values()
          .removeIf(poll -> !isNews(poll, requiredSequence, revocationSequence, now));
    }
    for (var polls : Iterables.partition(List.copyOf(unsavedPolls.values()), MAX_WRITE_COUNT)) {
      store.runTransaction(draft -> {
        for (Poll poll : polls) {
          findReplacedKeys(poll).forEach(key -> draft.putValue(key, null));
          Entry old = Entry.parseText(draft.getValue(poll.formatKey()));
          var entry =
              new Entry(
                  Math.max(old.confirmedSequence, findSequence(poll)),
                  now.getEpochSecond(),
                  Math.max(old.getRevocationSequence(), findRevocationSequence(poll)),
                  poll.state.instanceId() == null ? null : poll.address,
                  poll.state.divergedHashes());
          draft.putValue(poll.formatKey(), Json.toText(entry));
        }
        return true;
      });
      polls.forEach(poll -> unsavedPolls.remove(poll.formatKey(), poll));
    }
    if (store.isLeader() && now.isAfter(nextExpiry)) {
      removeSilentFollowers(now.minus(RETENTION));
      nextExpiry = now.plus(REFRESH_INTERVAL);
    }
  }

  /** Returns who has not confirmed the write of the revocations with this sequence. */
  List<UnconfirmedFollower> listWithoutRevocation(long revocationSequence) {
    return selectFollowers(revocationSequence, (_, _) -> List.of());
  }

  /**
   * Returns who has not confirmed the withdrawal of {@code name}, or if that is null, any
   * withdrawal or revocation.
   */
  List<UnconfirmedFollower> listUnconfirmed(@Nullable String name) {
    long revocationSequence = name == null ? store.getRevocations().getRequiredSequence() : 0;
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
    if (withdrawals.isEmpty() && reportedNames.isEmpty() && revocationSequence == 0) {
      return List.of();
    }
    Multimap<String, Integer> reportedHashes =
        ImmutableListMultimap.copyOf(
            Multimaps.transformValues(
                Multimaps.filterKeys(divergence.findReportedRecords(), reportedNames::contains),
                FollowerState::hashRecord));
    return selectFollowers(
        revocationSequence,
        (followerId, entry) ->
            Stream.concat(
                    reportedNames.stream()
                        .filter(each -> !reporterIds.containsEntry(each, followerId))
                        .filter(each ->
                            Collections.disjoint(
                                reportedHashes.get(each), entry.getDivergedHashes())),
                    withdrawals.stream()
                        .filter(each -> each.getValue() > entry.confirmedSequence)
                        .map(Map.Entry::getKey))
                .distinct()
                .limit(MAX_NAME_COUNT)
                .toList());
  }

  private List<UnconfirmedFollower> selectFollowers(
      long revocationSequence, BiFunction<String, Entry, List<String>> nameFinder) {
    List<UnconfirmedFollower> followers = new ArrayList<>();
    readEntries()
        .forEach((key, entry) -> {
          String followerId = parseFollowerId(key);
          List<String> names = nameFinder.apply(followerId, entry);
          boolean lacksRevocation = entry.getRevocationSequence() < revocationSequence;
          if (lacksRevocation || !names.isEmpty()) {
            followers.add(
                new UnconfirmedFollower(
                    followerId, entry.lastPollEpochSecond, names, lacksRevocation, entry.address));
          }
        });
    return followers;
  }

  /** Forgets a follower's instances until their next polls, and returns whether any was known. */
  boolean removeFollower(WriteGuard guard, String followerId) throws InterruptedException {
    List<String> keys = new ArrayList<>(readInstances(followerId).keySet());
    keys.add(KEY_PREFIX + followerId);
    if (followerId.startsWith(SERVER_PREFIX)) {
      keys.add(ServerRegistry.KEY_PREFIX + followerId.substring(SERVER_PREFIX.length()));
    }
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
    unsavedPolls.keySet().forEach(key -> entries.put(key, Entry.NONE));
    for (String key : store.getValues(ServerRegistry.KEY_PREFIX).keySet()) {
      entries.put(
          KEY_PREFIX + SERVER_PREFIX + key.substring(ServerRegistry.KEY_PREFIX.length()),
          Entry.NONE);
    }
    store.getValues(KEY_PREFIX).forEach((key, text) -> entries.put(key, Entry.parseText(text)));
    return entries;
  }

  private Map<String, Entry> readInstances(String followerId) {
    return Maps.transformValues(store.getValues(KEY_PREFIX + followerId + "#"), Entry::parseText);
  }

  private static String parseFollowerId(String key) {
    return INSTANCE_SUFFIX.matcher(key.substring(KEY_PREFIX.length())).replaceFirst("");
  }

  /**
   * Returns the keys of the process's earlier starts, which it replaces whenever it registers, also
   * after a restore. One that has stored none replaces the older instances at its address. A
   * replaced instance that still runs registers again with its next poll.
   */
  private List<String> findReplacedKeys(Poll poll) {
    if (poll.state.instanceId() == null) {
      return List.of();
    }
    String plainKey = KEY_PREFIX + poll.followerId;
    List<String> keys = new ArrayList<>();
    if (store.getValue(plainKey) != null) {
      keys.add(plainKey); // Release 0.4.0 has no instance ids.
    }
    List<String> previousIds = poll.state.previousInstanceIds();
    if (previousIds != null && store.getValue(poll.formatKey()) == null) {
      readInstances(poll.followerId)
          .forEach((key, entry) -> {
            boolean isPrevious =
                previousIds.isEmpty()
                    ? poll.address.equals(entry.address) && key.compareTo(poll.formatKey()) < 0
                    : previousIds.contains(key.substring(plainKey.length() + 1));
            if (isPrevious && !key.equals(poll.formatKey())) {
              keys.add(key);
            }
          });
    }
    return keys;
  }

  private boolean isNews(Poll poll, long requiredSequence, long revocationSequence, Instant now) {
    Entry entry = Entry.parseText(store.getValue(poll.formatKey()));
    return entry.confirmedSequence < Math.min(requiredSequence, findSequence(poll))
        || entry.getRevocationSequence()
            < Math.min(revocationSequence, findRevocationSequence(poll))
        || entry.lastPollEpochSecond < now.minus(REFRESH_INTERVAL).getEpochSecond()
        || !entry
            .getDivergedHashes()
            .equals(Objects.requireNonNullElse(poll.state.divergedHashes(), List.of()))
        || !findReplacedKeys(poll).isEmpty();
  }

  /** A position in another history confirms nothing. */
  private long findSequence(Poll poll) {
    CataloguePosition position = poll.state.position();
    return position != null && catalogue.containsPosition(position) ? position.sequence() : 0;
  }

  private long findRevocationSequence(Poll poll) {
    return store.getRevocations().findSequence(poll.state.revocationVersion());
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
