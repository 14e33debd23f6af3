package com.sowatch.server.catalogue;

import com.google.common.collect.Sets;
import com.sowatch.admin.Revocation;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.source.http.SubjectStates;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A follower's revocations: the list of its polls, and the states of subjects' keys that have
 * reached it in other ways. Immutable.
 */
final class RevocationCopy {
  /**
   * The stored form.
   *
   * @param version empty unless {@code revocations} are those of a current tracker, and any that
   *     await the operator's decision
   * @param states revocations that the list lacks, and undos; null in a file of release 0.4.0
   * @param endedIds the latest revocations that the trackers have ended, oldest first; null
   *     likewise
   */
  record Content(
      String version,
      long sequence,
      List<Revocation> revocations,
      @Nullable Set<TitleState> states,
      @Nullable List<String> endedIds) {
    static final Content EMPTY = new Content("", 0, List.of(), Set.of(), List.of());

    List<String> getEndedIds() {
      return Objects.requireNonNullElse(endedIds, List.of());
    }
  }

  private static final int MAX_ENDED_ID_COUNT = 10_000;

  final Content content;
  final RevokedSubjects subjects;

  /** All that this copy can pass on. */
  final SubjectStates subjectStates;

  private final Set<Integer> listedIds;
  private final Map<Integer, TitleState> statesById = new HashMap<>();

  RevocationCopy(Content content) {
    this(content, findStateIds(content.revocations));
  }

  private RevocationCopy(Content content, Set<Integer> listedIds) {
    this.content = content;
    this.listedIds = listedIds;
    Objects.requireNonNullElse(content.states, Set.<TitleState>of())
        .forEach(state -> statesById.put(state.titleId(), state));
    Map<Integer, TitleState> effective = new HashMap<>(statesById);
    for (int id : listedIds) {
      effective.merge(
          id,
          new TitleState(id, content.sequence, false),
          (other, listed) -> other.version() > listed.version() ? other : listed);
    }
    subjects =
        RevokedSubjects.fromStateIds(
            effective.values().stream()
                .filter(state -> !state.isAvailable())
                .map(TitleState::titleId)
                .toList());
    subjectStates =
        new SubjectStates(
            effective.values().stream()
                .mapToLong(TitleState::version)
                .reduce(content.sequence, Math::max),
            List.copyOf(effective.values()));
  }

  /** Replaces the list. A key that leaves it is undone as of {@code sequence}. */
  RevocationCopy replaceList(String version, long sequence, List<Revocation> revocations) {
    Set<Integer> newIds = findStateIds(revocations);
    Map<Integer, TitleState> states = new HashMap<>(statesById);
    for (int id : Sets.difference(listedIds, newIds)) {
      states.merge(id, new TitleState(id, sequence, true), RevocationCopy::selectNewer);
    }
    states
        .values()
        .removeIf(state -> newIds.contains(state.titleId()) && state.version() <= sequence);
    return new RevocationCopy(
        new Content(
            version, sequence, revocations, new HashSet<>(states.values()), content.endedIds),
        newIds);
  }

  /** Removes the revocations that the trackers have ended, and remembers their ids. */
  RevocationCopy endRevocations(Set<String> ids) {
    RevocationCopy remaining =
        replaceList(
            "",
            content.sequence,
            content.revocations.stream().filter(each -> !ids.contains(each.id())).toList());
    List<String> endedIds =
        Stream.concat(content.getEndedIds().stream(), ids.stream()).distinct().toList();
    return new RevocationCopy(
        new Content(
            "",
            content.sequence,
            remaining.content.revocations,
            remaining.content.states,
            endedIds.stream().skip(Math.max(0, endedIds.size() - MAX_ENDED_ID_COUNT)).toList()),
        remaining.listedIds);
  }

  /** Returns the ids of listed revocations that the trackers had ended before. */
  List<String> findRevivedIds() {
    Set<String> endedIds = new HashSet<>(content.getEndedIds());
    return content.revocations.stream().map(Revocation::id).filter(endedIds::contains).toList();
  }

  /**
   * Call once a current tracker has confirmed the list. Only earlier undos remain of the states.
   */
  RevocationCopy discardLaterStates() {
    return replaceStates(
        statesById.values().stream()
            .filter(state -> state.isAvailable() && state.version() <= content.sequence)
            .toList());
  }

  /**
   * Applies the states that are newer than this copy's. A rollback repeats versions, so a current
   * tracker's revocation applies whatever its version.
   */
  RevocationCopy applyStates(List<TitleState> received, boolean isCurrent) {
    Map<Integer, TitleState> states = new HashMap<>(statesById);
    for (TitleState state : received) {
      int id = state.titleId();
      if (isCurrent && !state.isAvailable()) {
        if (listedIds.contains(id) && state.version() <= content.sequence) {
          states.remove(id);
        } else {
          states.put(id, state);
        }
      } else if (state.version() > content.sequence || states.containsKey(id)) {
        states.merge(id, state, RevocationCopy::selectNewer);
      }
    }
    return replaceStates(states.values());
  }

  private RevocationCopy replaceStates(Collection<TitleState> states) {
    Set<TitleState> newStates = new HashSet<>(states);
    return newStates.equals(content.states)
        ? this
        : new RevocationCopy(
            new Content(
                content.version,
                content.sequence,
                content.revocations,
                newStates,
                content.endedIds),
            listedIds);
  }

  private static TitleState selectNewer(TitleState old, TitleState added) {
    return added.version() > old.version() ? added : old;
  }

  private static Set<Integer> findStateIds(List<Revocation> revocations) {
    return revocations.stream()
        .flatMap(each -> RevokedSubjects.listStateIds(each.subject()).stream())
        .collect(Collectors.toSet());
  }
}
