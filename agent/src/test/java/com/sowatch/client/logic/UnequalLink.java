package com.sowatch.client.logic;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * A downlink that its flows share as competing congestion controllers do: by weights that differ by
 * up to an order of magnitude and change every few seconds. A loss pauses a flow, and is likelier
 * while the link is full.
 */
final class UnequalLink {
  private static final double WEIGHT_LOG_DEVIATION = 1.2;
  private static final int MEAN_WEIGHT_DURATION_MS = 3_000;
  private static final int FULL_LOSS_INTERVAL_MS = 8_000;
  private static final int IDLE_LOSS_INTERVAL_MS = 40_000;

  /** Linux's minimum retransmission timeout. One loss in four needs it. */
  private static final int RETRANSMISSION_TIMEOUT_MS = 200;

  private static final class Flow {
    double weight;
    long weightEndMs;
    long pauseEndMs;
    int demandBytesPerMs;
  }

  private final Random random;
  private final Map<Object, Flow> flows = new LinkedHashMap<>();

  UnequalLink(long seed) {
    random = new Random(seed);
  }

  /** Returns the rate of the flow {@code key} for a step of {@code stepMs}. */
  int allocateRate(
      Object key,
      int demandBytesPerMs,
      int capacityBytesPerMs,
      int roundTripMs,
      int stepMs,
      long nowMs) {
    Flow flow = flows.computeIfAbsent(key, _ -> new Flow());
    if (nowMs >= flow.weightEndMs) {
      flow.weight = Math.exp(WEIGHT_LOG_DEVIATION * random.nextGaussian());
      flow.weightEndMs = nowMs + random.nextInt(2 * MEAN_WEIGHT_DURATION_MS);
    }
    flow.demandBytesPerMs = nowMs < flow.pauseEndMs ? 0 : demandBytesPerMs;
    int bytesPerMs = computeShare(flow, capacityBytesPerMs);
    boolean isFull = bytesPerMs < flow.demandBytesPerMs;
    if (random.nextInt(isFull ? FULL_LOSS_INTERVAL_MS : IDLE_LOSS_INTERVAL_MS) < stepMs) {
      int timeoutMs = random.nextInt(4) == 0 ? RETRANSMISSION_TIMEOUT_MS : 0;
      flow.pauseEndMs =
          nowMs + stepMs + timeoutMs + random.nextInt(roundTripMs, 2 * roundTripMs + 1);
    }
    return bytesPerMs;
  }

  void removeFlow(Object key) {
    flows.remove(key);
  }

  /** Weighted max-min fairness: what one flow cannot use goes to the others. */
  private int computeShare(Flow target, int capacityBytesPerMs) {
    List<Flow> sorted =
        flows.values().stream()
            .sorted(Comparator.comparingDouble(flow -> flow.demandBytesPerMs / flow.weight))
            .toList();
    double remainingBytesPerMs = capacityBytesPerMs;
    double remainingWeight = sorted.stream().mapToDouble(flow -> flow.weight).sum();
    for (Flow flow : sorted) {
      double bytesPerMs =
          Math.min(flow.demandBytesPerMs, remainingBytesPerMs * flow.weight / remainingWeight);
      if (flow == target) {
        return (int) Math.round(bytesPerMs);
      }
      remainingBytesPerMs -= bytesPerMs;
      remainingWeight -= flow.weight;
    }
    throw new IllegalArgumentException("target is not a flow of this link");
  }
}
