package com.sowatch.core.runtime;

/**
 * What overload control currently tells clients.
 *
 * @param paceMs the time for which a viewer must send nothing after a reply; 0 without overload
 * @param joinAllowance how many joins a thread may handle in its next cycle; it refuses others
 * @param joinShare the probability with which a descriptor lets a viewer send its join
 */
public record Admission(int paceMs, int joinAllowance, double joinShare) {
  public static final Admission OPEN = new Admission(0, Integer.MAX_VALUE, 1);
}
