package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mapping and filtering tests of RFC 5780, with trackers as the reflectors. A round is two
 * probes. The first begins with the first acknowledgement, so it delays no list and adds no load to
 * a tracker that sheds joins. Call {@link #poll} after every other method.
 */
public final class ReachabilityClassifier {
  private static final int FIRST_TIMEOUT_MS = 500;
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MIN_ROUND_SPACING_MS = 5_000;

  /** Repeats a round without an answer, or one that a change of mapping may have falsified. */
  private static final int RECHECK_MS = 600_000;

  private record SentProbe(long id, Endpoint tracker) {}

  /** One pair of tests. */
  private static final class Round {
    final List<SentProbe> probes = new ArrayList<>(2);
    int attemptCount;
    boolean isUnfiltered;
    @Nullable Endpoint firstTracker;
    @Nullable Endpoint firstObserved;
    int alternatePort;
  }

  private final PathEnvironment environment;
  private long probeCounter;
  private Reachability reachability = Reachability.UNKNOWN;

  /** The public endpoint to which {@link #reachability} applies. */
  private @Nullable Endpoint mapped;

  private @Nullable Round round;
  private long roundStartMs = Long.MIN_VALUE;
  private long nextMs = Long.MAX_VALUE;

  /** The first probe of the latest round. Its unsolicited reflection may arrive after the round. */
  private long filterProbeId;

  /** {@code seed} selects the trackers to ask. */
  public ReachabilityClassifier(PathEnvironment environment, long seed) {
    this.environment = environment;
    probeCounter = seed;
  }

  public Reachability getReachability() {
    return reachability;
  }

  /**
   * A tracker has seen this client at {@code endpoint}.
   *
   * @param paceMs how long probes must wait
   * @return whether that replaces an earlier mapping
   */
  public boolean onMapping(Endpoint endpoint, int paceMs, long nowMs) {
    Endpoint previous = mapped;
    boolean isPortStable =
        round == null
            && (reachability == Reachability.OPEN
                || reachability == Reachability.INDEPENDENT_MAPPING);
    if (previous != null
        && (isPortStable ? previous.equals(endpoint) : previous.hasSameAddress(endpoint))) {
      return false;
    }
    mapped = endpoint;
    round = null;
    nextMs = Math.min(nextMs, Math.max(nowMs + paceMs, roundStartMs + MIN_ROUND_SPACING_MS));
    return previous != null;
  }

  public void onReflection(Reflection reflection, long nowMs) {
    Round current = round;
    if (current == null) {
      if (reflection.isUnsolicited()
          && reflection.probeId() == filterProbeId
          && reachability == Reachability.INDEPENDENT_MAPPING) {
        reachability = Reachability.OPEN;
      }
      return;
    }
    for (SentProbe probe : current.probes) {
      if (probe.id() == reflection.probeId()) {
        recordReflection(current, probe.tracker(), reflection, nowMs);
      }
    }
  }

  private void recordReflection(
      Round current, Endpoint tracker, Reflection reflection, long nowMs) {
    if (reflection.isUnsolicited()) {
      current.isUnfiltered = true;
    } else if (current.firstObserved == null) {
      current.firstTracker = tracker;
      current.firstObserved = reflection.observed();
      current.alternatePort = reflection.alternatePort();
      // With a single tracker, the second probe has had no target until now.
      if (current.probes.stream().allMatch(probe -> probe.tracker().equals(tracker))) {
        nextMs = nowMs;
      }
    } else if (!tracker.equals(current.firstTracker)) {
      finishRound(current, !reflection.observed().equals(current.firstObserved), nowMs);
    }
  }

  /** Sends the probes that are due, and returns when to poll next at the latest. */
  public long poll(TrackerDirectory directory, long nowMs) {
    if (nowMs < nextMs) {
      return nextMs;
    }
    Round current = round;
    if (current == null) {
      current = new Round();
      round = current;
      roundStartMs = nowMs;
    }
    if (current.attemptCount == MAX_ATTEMPT_COUNT) {
      finishRound(current, false, nowMs);
      return nextMs;
    }
    nextMs = nowMs + ((long) FIRST_TIMEOUT_MS << current.attemptCount++);
    Endpoint first = current.firstTracker;
    if (first == null) {
      first = selectTracker(directory, null);
      if (first == null) {
        return nextMs;
      }
      filterProbeId = sendProbe(current, first, true);
    }
    // The other trackers may all be down, so the last attempt asks the one that has answered.
    boolean isLastAttempt = current.attemptCount == MAX_ATTEMPT_COUNT && current.alternatePort != 0;
    Endpoint second = isLastAttempt ? null : selectTracker(directory, first);
    if (second == null && current.alternatePort != 0) {
      second = first.withPort(current.alternatePort);
    }
    if (second != null) {
      sendProbe(current, second, current.attemptCount > 1);
    }
    return nextMs;
  }

  /** With one answer only, the mapping is taken to be independent, as most are. */
  private void finishRound(Round current, boolean isDependent, long nowMs) {
    round = null;
    nextMs = isDependent || current.firstObserved == null ? nowMs + RECHECK_MS : Long.MAX_VALUE;
    if (current.firstObserved != null) {
      mapped = current.firstObserved;
      Reachability independent =
          current.isUnfiltered ? Reachability.OPEN : Reachability.INDEPENDENT_MAPPING;
      reachability = isDependent ? Reachability.DEPENDENT_MAPPING : independent;
    }
  }

  private long sendProbe(Round current, Endpoint tracker, boolean isFilterTest) {
    long id = Hashing.mixBits(++probeCounter);
    current.probes.add(new SentProbe(id, tracker));
    environment.sendProbe(tracker, new Probe(id, isFilterTest));
    return id;
  }

  /** Returns an endpoint other than {@code excluded}, at another address if there is one. */
  private @Nullable Endpoint selectTracker(
      TrackerDirectory directory, @Nullable Endpoint excluded) {
    long draw = Hashing.mixBits(++probeCounter) >>> 2;
    Endpoint otherPort = null;
    for (int i = 0; i < directory.getShardCount(); i++) {
      List<Endpoint> replicas =
          directory.shardReplicas().get(Math.floorMod(draw + i, directory.getShardCount()));
      for (int j = 0; j < replicas.size(); j++) {
        Endpoint tracker = replicas.get(Math.floorMod((draw >>> 32) + j, replicas.size()));
        if (excluded != null && tracker.getFamily() != excluded.getFamily()) {
          continue;
        }
        if (excluded == null || !tracker.hasSameAddress(excluded)) {
          return tracker;
        }
        otherPort = otherPort == null && !tracker.equals(excluded) ? tracker : otherPort;
      }
    }
    return otherPort;
  }
}
