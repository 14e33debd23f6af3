package com.sowatch.core.admission;

/**
 * What overload control currently tells clients.
 *
 * @param paceMs the {@link com.sowatch.protocol.Reply#paceMs} for viewers; 0 without overload
 * @param paceStepMs what each further exchange of a cycle adds to the pace
 * @param joinAllowance how many joins a thread may handle in its next cycle; it refuses others
 * @param joinsPerSecond the rate of descriptors that may let their viewers join at once
 * @param utilization the load over the capacity; under a pace, about the demand over it
 * @param queueMs the virtual queue beyond a burst, also while that is too short for a pace
 */
public record Admission(
    int paceMs,
    double paceStepMs,
    int joinAllowance,
    double joinsPerSecond,
    double utilization,
    int queueMs) {
  static final Admission OPEN =
      new Admission(0, 0, Integer.MAX_VALUE, Pacer.MIN_JOINS_PER_SECOND, 0, 0);

  /** Returns whether there is capacity to spare. */
  boolean isOpen() {
    return joinAllowance > 0 && queueMs == 0;
  }

  /** With one pace for all, the viewers of a cycle would return together in every round. */
  int computePaceMs(int exchangeIndex) {
    return paceMs == 0 ? 0 : (int) Math.min(paceMs + exchangeIndex * paceStepMs, Pacer.MAX_PACE_MS);
  }
}
