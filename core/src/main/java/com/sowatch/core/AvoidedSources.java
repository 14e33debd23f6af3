package com.sowatch.core;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The sources that recently failed one viewer, and that ranking keeps away from that viewer. */
final class AvoidedSources {
  private static final int CAPACITY = 6;
  private static final int DURATION_MS = 120_000;

  private record Failure(long sourceId, ServerIndex.@Nullable Site site, long untilMs) {}

  private final ArrayDeque<Failure> failures = new ArrayDeque<>(CAPACITY);

  void addSource(Member source, long nowMs) {
    if (failures.size() == CAPACITY) {
      failures.removeFirst();
    }
    failures.add(new Failure(source.peerId, source.site, nowMs + DURATION_MS));
  }

  boolean containsSource(Member source, long nowMs) {
    for (Failure failure : failures) {
      if (failure.sourceId() == source.peerId && nowMs < failure.untilMs()) {
        return true;
      }
    }
    return false;
  }

  /** A server's failure counts against its site, which may be unreachable from this viewer. */
  boolean containsSite(ServerIndex.Site site, long nowMs) {
    for (Failure failure : failures) {
      if (failure.site() == site && nowMs < failure.untilMs()) {
        return true;
      }
    }
    return false;
  }
}
