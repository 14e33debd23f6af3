package com.sowatch.alto;

/** The cost of sending from one group to another; {@link CostMatrix#UNDEFINED} if there is none. */
@FunctionalInterface
public interface CostFunction {
  float getCost(int sourceGroup, int destinationGroup);
}
