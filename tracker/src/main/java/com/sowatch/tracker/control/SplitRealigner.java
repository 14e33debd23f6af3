package com.sowatch.tracker.control;

import com.sowatch.alto.Topology;
import com.sowatch.core.routing.SplitPlanner;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.io.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides split titles anew when a map has new locality codes. Their boundaries are keys of the old
 * codes, and could leave all viewers in one partition.
 */
public record SplitRealigner(ControlStore store, Supplier<Topology> topologies) {
  private static final String SAMPLE_KEY = "split-codes";
  private static final int SAMPLE_SIZE = 64;

  /**
   * Some locality codes of the map for which the splits were made.
   *
   * @param largest of the later map with the most PIDs, for which newer splits may have been made
   */
  record CodeSample(
      long mapVersion,
      int groupCount,
      Map<String, Integer> codesByName,
      @Nullable CodeSample largest) {
    static CodeSample fromTopology(Topology topology) {
      Map<String, Integer> codesByName = new TreeMap<>();
      int groupCount = topology.getGroupCount();
      for (int group = 0; group < groupCount; group += Math.ceilDiv(groupCount, SAMPLE_SIZE)) {
        codesByName.put(topology.getGroupName(group), topology.getLocalityCode(group));
      }
      return new CodeSample(topology.getVersion(), groupCount, codesByName, null);
    }

    /** Returns the sample to store once {@code topology} is the current map. */
    CodeSample advanceTo(Topology topology) {
      if (isOutdatedBy(topology)) {
        return fromTopology(topology);
      }
      CodeSample latest = Objects.requireNonNullElse(largest, this);
      return topology.getVersion() > latest.mapVersion
              && topology.getGroupCount() > latest.groupCount
          ? new CodeSample(mapVersion, groupCount, codesByName, fromTopology(topology))
          : this;
    }

    boolean isOutdatedBy(Topology topology) {
      if (topology.getVersion() <= mapVersion) {
        return false;
      }
      int retainedCount = 0;
      for (int group = 0; group < topology.getGroupCount(); group++) {
        Integer code = codesByName.get(topology.getGroupName(group));
        if (code != null && code != topology.getLocalityCode(group)) {
          return true;
        }
        retainedCount += code == null ? 0 : 1;
      }
      return 4 * retainedCount < 3 * codesByName.size()
          || topology.getGroupCount() >= 2 * groupCount
          || (largest != null && largest.isOutdatedBy(topology));
    }
  }

  public void realignSplits() throws InterruptedException {
    Topology topology = topologies.get();
    if (!store.isLeader() || !isUpdateDue(store.getValue(SAMPLE_KEY), topology)) {
      return;
    }
    store.runTransaction(draft -> {
      String sample = draft.getValue(SAMPLE_KEY);
      String layout = draft.getValue(ControlPlane.LAYOUT_KEY);
      if (layout != null && isUpdateDue(sample, topology)) {
        CodeSample old = sample == null ? null : Json.MAPPER.readValue(sample, CodeSample.class);
        draft.putValue(
            SAMPLE_KEY,
            Json.toText(old == null ? CodeSample.fromTopology(topology) : old.advanceTo(topology)));
        Layout oldLayout = Json.MAPPER.readValue(layout, Layout.class);
        if (old != null && old.isOutdatedBy(topology) && !oldLayout.splits().isEmpty()) {
          draft.putValue(ControlPlane.LAYOUT_KEY, Json.toText(realignLayout(oldLayout, topology)));
        }
      }
      return this;
    });
  }

  private static boolean isUpdateDue(@Nullable String sample, Topology topology) {
    CodeSample old = sample == null ? null : Json.MAPPER.readValue(sample, CodeSample.class);
    return old == null || !old.advanceTo(topology).equals(old);
  }

  private static Layout realignLayout(Layout layout, Topology topology) {
    Map<Integer, TitleSplit> splits = new HashMap<>(layout.splits());
    splits.replaceAll((_, split) ->
        SplitPlanner.splitEvenly(
            topology, split.partitions().stream().map(TitleSplit.Partition::shardId).toList()));
    return layout.withSplits(splits, layout.splitPinsMs());
  }
}
