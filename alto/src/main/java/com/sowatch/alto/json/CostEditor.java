package com.sowatch.alto.json;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.NetworkMap;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The costs while a document applies. A patch may also name the PIDs that the network map has just
 * lost. Their costs are kept as changes to the old matrix, since one matrix over both sets of PIDs
 * could be four times the size of the largest map.
 */
final class CostEditor {
  private static final int MAX_TEMPORARY_COST_COUNT = 1_000_000;

  /** The new PIDs, followed by the removed ones. */
  private final NetworkMap pids;

  private final int newPidCount;
  private final CostMatrix.Editor newCosts;
  private final CostMatrix oldCosts;
  private final int[] oldGroups;

  // By getPairIndex, for pairs with a removed PID.
  private final BitSet changedPairs = new BitSet();
  private final Map<Integer, Float> temporaryCosts = new HashMap<>();

  /** Starts from the costs of {@code base}, for the PIDs of {@code network}. */
  CostEditor(NetworkMap network, MapPair base) {
    pids = network.withRemovedPids(base.network());
    newPidCount = network.getPidCount();
    newCosts = base.withNetwork(network).costs().createEditor();
    oldCosts = base.costs();
    oldGroups = pids.findGroupsIn(base.network());
  }

  NetworkMap getPids() {
    return pids;
  }

  float getCost(int source, int destination) {
    if (Math.max(source, destination) < newPidCount) {
      return newCosts.getCost(source, destination);
    }
    int pairIndex = getPairIndex(source, destination);
    if (changedPairs.get(pairIndex)) {
      return temporaryCosts.getOrDefault(pairIndex, CostMatrix.UNDEFINED);
    }
    return oldGroups[source] < 0 || oldGroups[destination] < 0
        ? CostMatrix.UNDEFINED
        : oldCosts.getCost(oldGroups[source], oldGroups[destination]);
  }

  void setCost(int source, int destination, float cost) {
    if (Math.max(source, destination) < newPidCount) {
      newCosts.setCost(source, destination, cost);
      return;
    }
    if (cost == getCost(source, destination)) {
      return;
    }
    int pairIndex = getPairIndex(source, destination);
    changedPairs.set(pairIndex);
    if (!Float.isNaN(cost)) {
      temporaryCosts.put(pairIndex, cost);
    } else if (!temporaryCosts.isEmpty()) {
      temporaryCosts.remove(pairIndex);
    }
    if (temporaryCosts.size() > MAX_TEMPORARY_COST_COUNT) {
      throw AltoException.forSyntax(
          "the patch sets over %d costs of removed PIDs; send a full cost map"
              .formatted(MAX_TEMPORARY_COST_COUNT));
    }
  }

  /** Throws if a cost that was set for a removed PID remains. */
  void checkRemovedPids() {
    if (!temporaryCosts.isEmpty()) {
      int pairIndex = Collections.min(temporaryCosts.keySet());
      int source = pairIndex / pids.getPidCount();
      int destination = pairIndex % pids.getPidCount();
      throw CostMapReader.createUnknownPidError(
          pids.getPidName(source),
          pids.getPidName(destination),
          pids.getPidName(Math.max(source, destination)));
    }
  }

  /** Returns the costs between the new PIDs. */
  CostMatrix buildCosts() {
    return newCosts.build();
  }

  private int getPairIndex(int source, int destination) {
    return source * pids.getPidCount() + destination;
  }
}
