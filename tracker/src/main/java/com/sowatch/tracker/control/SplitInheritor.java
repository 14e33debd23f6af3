package com.sowatch.tracker.control;

import com.sowatch.protocol.io.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;

/** Gives a replacement the split that an operator has pinned for its name. */
final class SplitInheritor {
  private SplitInheritor() {}

  /** {@code successorIds} maps each replaced id to its successor, in the order of replacement. */
  static void inheritSplits(
      ControlStore store, ControlStore.Draft draft, Map<Integer, Integer> successorIds) {
    // Without a pin, the transaction must not conflict with the controller's changes of the layout.
    String localText = successorIds.isEmpty() ? null : store.getValue(ControlPlane.LAYOUT_KEY);
    if (localText == null) {
      return;
    }
    JsonNode localPins = Json.MAPPER.readTree(localText).path("split_pins_ms");
    if (successorIds.keySet().stream().noneMatch(titleId -> localPins.has(titleId.toString()))) {
      return;
    }
    Layout layout =
        Json.MAPPER.readValue(
            Objects.requireNonNull(draft.getValue(ControlPlane.LAYOUT_KEY)), Layout.class);
    draft.putValue(ControlPlane.LAYOUT_KEY, Json.toText(copySplits(layout, successorIds)));
  }

  static Layout copySplits(Layout layout, Map<Integer, Integer> successorIds) {
    var splits = new HashMap<>(layout.splits());
    var pinsMs = new HashMap<>(layout.splitPinsMs());
    successorIds.forEach((titleId, successorId) -> {
      if (pinsMs.containsKey(titleId) && splits.containsKey(titleId)) {
        splits.put(successorId, splits.get(titleId));
        pinsMs.put(successorId, pinsMs.get(titleId));
      }
    });
    return layout.withSplits(splits, pinsMs);
  }
}
