package com.sowatch.server;

import com.google.common.collect.ImmutableSet;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.RevocationFollower;
import com.sowatch.server.catalogue.StoredCopy;
import com.sowatch.source.http.TitleStatus;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Learns of withdrawals and revocations while a server cannot poll for them. If its credential is
 * rejected, it presents an access pass to the admin API. If that API is silent or stale, it asks a
 * datagram port for a page of changes in each step. One thread runs the steps; the other methods
 * are thread-safe.
 */
final class WithdrawalFallback implements AutoCloseable {
  /** 3,000 servers then add about 18,000 datagrams a second to the trackers' load. */
  static final Duration STEP_INTERVAL = Duration.ofMillis(200);

  private static final int STEPS_PER_FETCH = 20;

  /** The other steps ask for the latest changes. */
  private static final int STEPS_PER_SCAN_PAGE = 5;

  /** A scan of all states finds those that a rollback has put before the latest position. */
  private static final TitleStateQuery FIRST_SCAN_QUERY = new TitleStateQuery(1, 0, 0);

  private static final int START_STEP_COUNT = 50;
  private static final Duration START_STEP_INTERVAL = Duration.ofMillis(20);

  /** Bounds the URL that asks which of the stored withdrawals were undone. */
  private static final int MAX_KNOWN_RECORD_COUNT = 100;

  /** What a restart without the admin API needs. */
  private record Content(
      Set<Integer> unavailableIds,
      Set<TitleState> states,
      Map<Integer, List<Endpoint>> trackersByShardId) {}

  private final CatalogueFollower catalogue;
  private final RevocationFollower revocations;
  private final IntFunction<@Nullable TitleRecord> records;
  private final AdminClient admin;
  private final Supplier<AccessKeys> accessKeys;
  private final Set<Integer> unavailableIds = ConcurrentHashMap.newKeySet();

  /** The states from datagrams that were newer than the catalogue's records. */
  private final Map<Integer, TitleState> statesById = new ConcurrentHashMap<>();

  private final Map<Integer, List<Endpoint>> trackersByShardId = new ConcurrentHashMap<>();
  private final StoredCopy<Content> file;
  private volatile Set<TitleRecord> undoneRecords = Set.of();
  private volatile TitleStateQuery latestQuery;
  private volatile TitleStateQuery withdrawalQuery;
  private volatile boolean hasBacklog;
  private volatile TitleStateQuery scanQuery = FIRST_SCAN_QUERY;
  private volatile TitleStateQuery subjectQuery;
  private volatile boolean hasSubjectBacklog = true;
  private volatile long currentAnswerMs = Long.MIN_VALUE;
  private Content storedContent;
  private long stepCount;

  /** {@code records} gives the effective record of the title that this server has under an id. */
  WithdrawalFallback(
      CatalogueFollower catalogue,
      RevocationFollower revocations,
      IntFunction<@Nullable TitleRecord> records,
      AdminClient admin,
      Supplier<AccessKeys> accessKeys,
      Path path) {
    this.catalogue = catalogue;
    this.revocations = revocations;
    this.records = records;
    this.admin = admin;
    this.accessKeys = accessKeys;
    file = new StoredCopy<>(path, "sowatch-withdrawals/2", Content.class);
    storedContent =
        Objects.requireNonNullElse(file.readContent(), new Content(Set.of(), Set.of(), Map.of()));
    unavailableIds.addAll(storedContent.unavailableIds);
    storedContent.states.forEach(state -> statesById.put(state.titleId(), state));
    trackersByShardId.putAll(storedContent.trackersByShardId);
    latestQuery = createQuery(TitleStateQuery.LATEST_ID, catalogue);
    withdrawalQuery = createQuery(TitleStateQuery.WITHDRAWALS_ID, catalogue);
    subjectQuery = createSubjectQuery(revocations);
  }

  /** Returns whether a requested title is known to be withdrawn or deleted. */
  boolean checkTitle(int titleId) {
    return !readStatus(titleId).isAvailable();
  }

  TitleStatus readStatus(int titleId) {
    TitleRecord record = records.apply(titleId);
    TitleState state = statesById.get(titleId);
    boolean isAvailable;
    OptionalLong version = OptionalLong.empty();
    if (unavailableIds.contains(titleId)) {
      isAvailable = false;
    } else if (record != null && catalogue.getEffectiveRecords().isDiverged(record.entry())) {
      // Versions do not order two histories, so only the operator's decision ends a refusal.
      isAvailable =
          record.isAvailable()
              && (state == null || state.isAvailable() || !isNewerThanRecord(state));
    } else if (state != null && isNewerThanRecord(state)) {
      isAvailable = state.isAvailable();
      version = OptionalLong.of(state.version());
    } else if (record == null || undoneRecords.contains(record)) {
      isAvailable = true;
    } else {
      isAvailable = record.isAvailable();
      version = OptionalLong.of(record.version());
    }
    return new TitleStatus(
        isAvailable,
        record != null && record.state() == TitleRecord.State.DELETED,
        version,
        hasCurrentAnswer()
            ? OptionalLong.of((MonotonicClock.readMs() - currentAnswerMs) / 1_000)
            : OptionalLong.empty());
  }

  void setDirectory(TrackerDirectory directory) {
    trackersByShardId.keySet().removeIf(shardId -> shardId >= directory.getShardCount());
    IntStream.range(0, directory.getShardCount())
        .mapToObj(directory::getRoute)
        .forEach(this::recordRoute);
  }

  void recordRoute(Route route) {
    trackersByShardId.merge(
        route.shardId(), route.replicas(), (old, added) -> old.containsAll(added) ? old : added);
  }

  /** Call from one thread. Versions order the states, so a stale tracker's page does no harm. */
  void recordPage(TitleStatePage page) {
    if (page.nextQuery().id() == TitleStateQuery.SUBJECTS_ID) {
      recordSubjectPage(page);
      return;
    }
    for (TitleState state : page.states()) {
      if (state.isAvailable() && !page.isStale()) {
        unavailableIds.remove(state.titleId());
      }
      if (isNewerThanRecord(state)) {
        statesById.merge(
            state.titleId(), state, (old, added) -> added.version() > old.version() ? added : old);
      }
    }
    TitleStateQuery next = page.nextQuery();
    if (next.id() == TitleStateQuery.LATEST_ID) {
      latestQuery = selectQuery(latestQuery, page);
      hasBacklog = !page.isLast() || (hasBacklog && page.isStale());
      if (page.isLast() && !page.isStale()) {
        currentAnswerMs = MonotonicClock.readMs();
      }
    } else if (next.id() == TitleStateQuery.WITHDRAWALS_ID) {
      withdrawalQuery = selectQuery(withdrawalQuery, page);
    } else {
      scanQuery =
          page.isLast() && !page.isStale() ? FIRST_SCAN_QUERY : selectQuery(scanQuery, page);
    }
  }

  private void recordSubjectPage(TitleStatePage page) {
    // A tracker of release 0.4.0 answers every query with titles.
    if (page.states().stream().anyMatch(state -> state.titleId() >= 0)) {
      hasSubjectBacklog = false;
      return;
    }
    revocations.applyStates(page.states(), !page.isStale());
    subjectQuery = selectQuery(subjectQuery, page);
    hasSubjectBacklog = !page.isLast();
  }

  /** Runs steps for up to a second, until a current tracker has answered. Call before serving. */
  void runStartSteps(BiConsumer<Endpoint, TitleStateQuery> querySender) throws IOException {
    runStep(querySender);
    while (stepCount < START_STEP_COUNT
        && (!hasCurrentAnswer() || (hasSubjectBacklog && !revocations.isCurrent()))
        && !trackersByShardId.isEmpty()) {
      LockSupport.parkNanos(START_STEP_INTERVAL.toNanos());
      runStep(querySender);
    }
  }

  /** The answers to {@code querySender} must go to {@link #recordPage}. */
  void runStep(BiConsumer<Endpoint, TitleStateQuery> querySender) throws IOException {
    stepCount++;
    if (catalogue.isCurrent() && !catalogue.isCredentialRejected()) {
      unavailableIds.clear();
      statesById.clear();
      undoneRecords = Set.of();
      latestQuery = createQuery(TitleStateQuery.LATEST_ID, catalogue);
      withdrawalQuery = createQuery(TitleStateQuery.WITHDRAWALS_ID, catalogue);
      hasBacklog = false;
      currentAnswerMs = MonotonicClock.readMs();
    } else {
      sendQuery(querySender, stepCount % STEPS_PER_SCAN_PAGE == 0 ? scanQuery : latestQuery);
      // The changes of a whole library take minutes at a page in each step.
      if (hasBacklog && stepCount % STEPS_PER_SCAN_PAGE == 3) {
        sendQuery(querySender, withdrawalQuery);
      }
    }
    if (revocations.isCurrent()) {
      subjectQuery = createSubjectQuery(revocations);
      hasSubjectBacklog = false;
    } else if (hasSubjectBacklog || stepCount % STEPS_PER_SCAN_PAGE == 1) {
      sendQuery(querySender, subjectQuery);
    }
    if (catalogue.isCredentialRejected() && stepCount % STEPS_PER_FETCH == 1) {
      fetchUnavailableIds();
      fetchSubjectStates();
    }
    var content =
        new Content(
            ImmutableSet.copyOf(unavailableIds),
            ImmutableSet.copyOf(statesById.values()),
            Map.copyOf(trackersByShardId));
    if (!content.equals(storedContent)) {
      file.setPendingContent(content);
      storedContent = content;
    }
    file.startFlush();
  }

  @Override
  public void close() {
    file.flushContent();
  }

  private void sendQuery(BiConsumer<Endpoint, TitleStateQuery> querySender, TitleStateQuery query) {
    List<Endpoint> trackers = trackersByShardId.values().stream().flatMap(List::stream).toList();
    if (!trackers.isEmpty()) {
      querySender.accept(trackers.get(ThreadLocalRandom.current().nextInt(trackers.size())), query);
    }
  }

  private static TitleStateQuery createQuery(int queryId, CatalogueFollower catalogue) {
    return new TitleStateQuery(queryId, catalogue.getCopy().getSequence(), 0);
  }

  private static TitleStateQuery createSubjectQuery(RevocationFollower revocations) {
    return new TitleStateQuery(
        TitleStateQuery.SUBJECTS_ID, revocations.getPolledSequence(), Integer.MIN_VALUE);
  }

  private void fetchSubjectStates() throws IOException {
    TitleStatePage page;
    do {
      page = admin.fetchSubjectStates(issuePass(), subjectQuery);
      recordSubjectPage(page);
    } while (!page.isLast());
  }

  private String issuePass() {
    return accessKeys.get().issuePass(0, 0, admin.getClock().instant().plusSeconds(600));
  }

  /** Only a current tracker can move a position back, as after a rollback. */
  private static TitleStateQuery selectQuery(TitleStateQuery query, TitleStatePage page) {
    return page.isStale() && TitleStateQuery.POSITION_ORDER.compare(query, page.nextQuery()) > 0
        ? query
        : page.nextQuery();
  }

  private boolean hasCurrentAnswer() {
    return currentAnswerMs != Long.MIN_VALUE;
  }

  private boolean isNewerThanRecord(TitleState state) {
    TitleRecord record = catalogue.getCopy().findFollowedRecord(state.titleId());
    return record == null
        || (record.state() != TitleRecord.State.DELETED && state.version() > record.version());
  }

  private void fetchUnavailableIds() throws IOException {
    List<TitleRecord> withdrawn =
        catalogue.getCopy().getFollowedRecords().stream()
            .filter(record -> record.state() == TitleRecord.State.WITHDRAWN)
            .sorted(Comparator.comparingLong(TitleRecord::version).reversed())
            .limit(MAX_KNOWN_RECORD_COUNT)
            .toList();
    Set<Integer> titleIds = admin.fetchUnavailableIds(issuePass(), withdrawn);
    unavailableIds.addAll(titleIds);
    unavailableIds.retainAll(titleIds);
    statesById
        .values()
        .removeIf(state -> !state.isAvailable() && !titleIds.contains(state.titleId()));
    currentAnswerMs = MonotonicClock.readMs();
    undoneRecords =
        withdrawn.stream()
            .filter(record -> !titleIds.contains(record.getId()))
            .collect(Collectors.toSet());
  }
}
