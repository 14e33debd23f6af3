package com.sowatch.core.runtime;

/**
 * What overload control currently tells clients.
 *
 * @param paceMs the {@link com.sowatch.protocol.Reply#paceMs} for viewers; 0 without overload
 * @param joinAllowance how many joins a thread may handle in its next cycle; it refuses others
 * @param joinsPerSecond the rate of descriptors that may let their viewers join at once
 * @param utilization the load over the capacity; under a pace, about the demand over it
 */
public record Admission(int paceMs, int joinAllowance, double joinsPerSecond, double utilization) {
  static final Admission OPEN = new Admission(0, Integer.MAX_VALUE, Pacer.MIN_JOINS_PER_SECOND, 0);
}
