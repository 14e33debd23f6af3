package com.sowatch.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The values that one sequential client may read. An acknowledged write has taken effect exactly
 * once. Any other takes effect at most once, and never after a later acknowledged write to its
 * subject.
 */
final class WriteModel {
  /** {@code effect} maps the value before the write to that after it. */
  record Write(String subject, UnaryOperator<String> effect, List<Object> request) {}

  /** {@code pendingIndexes} are those of the writes that may still take effect. */
  private record State(String value, Set<Integer> pendingIndexes) {}

  private final List<Write> writes = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private Set<State> states;

  WriteModel(String initialValue) {
    states = Set.of(new State(initialValue, Set.of()));
  }

  void recordWrite(Write write, boolean isAcknowledged) {
    history.add((isAcknowledged ? "acknowledged " : "failed ") + write.request());
    writes.add(write);
    Set<State> nextStates = new HashSet<>();
    for (State state : listReachableStates()) {
      Set<Integer> indexes = new HashSet<>(state.pendingIndexes());
      if (isAcknowledged) {
        indexes.removeIf(index -> writes.get(index).subject().equals(write.subject()));
        nextStates.add(new State(write.effect().apply(state.value()), indexes));
      } else {
        indexes.add(writes.size() - 1);
        nextStates.add(new State(state.value(), indexes));
      }
    }
    states = nextStates;
  }

  /** Throws unless the history allows {@code value}. */
  void recordRead(String value, String origin) {
    history.add("read " + value + " from " + origin);
    Set<State> reachable = listReachableStates();
    assertThat(reachable.stream().map(State::value).distinct())
        .as(() ->
            String.join("\n", history.subList(Math.max(0, history.size() - 16), history.size())))
        .contains(value);
    states =
        reachable.stream().filter(state -> state.value().equals(value)).collect(Collectors.toSet());
  }

  private Set<State> listReachableStates() {
    Set<State> reachable = new HashSet<>(states);
    Deque<State> queue = new ArrayDeque<>(states);
    while (!queue.isEmpty()) {
      State state = queue.remove();
      for (int index : state.pendingIndexes()) {
        Set<Integer> indexes = new HashSet<>(state.pendingIndexes());
        indexes.remove(index);
        var next = new State(writes.get(index).effect().apply(state.value()), indexes);
        if (reachable.add(next)) {
          queue.add(next);
        }
      }
    }
    return reachable;
  }
}
