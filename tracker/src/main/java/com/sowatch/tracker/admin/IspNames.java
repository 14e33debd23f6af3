package com.sowatch.tracker.admin;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.sowatch.alto.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ISP of each group of a map, without its costs. Equal instances are identical, so a lookup by
 * one compares no names. Immutable.
 */
final class IspNames {
  private static final Interner<IspNames> INSTANCES = Interners.newWeakInterner();

  private final List<String> namesByGroup;
  private final int hashCode;

  private IspNames(List<String> namesByGroup) {
    this.namesByGroup = namesByGroup;
    hashCode = namesByGroup.hashCode();
  }

  static IspNames fromTopology(Topology topology) {
    return INSTANCES.intern(
        new IspNames(
            IntStream.range(0, topology.getGroupCount()).mapToObj(topology::getIspName).toList()));
  }

  int getGroupCount() {
    return namesByGroup.size();
  }

  String getName(int group) {
    return namesByGroup.get(group);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IspNames names && namesByGroup.equals(names.namesByGroup);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
