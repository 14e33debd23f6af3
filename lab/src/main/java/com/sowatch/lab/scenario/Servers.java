package com.sowatch.lab.scenario;

import com.sowatch.configuration.Range;
import java.util.Map;

/** The server clusters, and which titles they hold. */
public record Servers(Map<String, ServerClass> classes, Placement placement) {
  public Servers {
    int clusterCount = classes.values().stream().mapToInt(ServerClass::clusters).sum();
    if (clusterCount < 1 || clusterCount > 1_000) {
      throw new IllegalArgumentException(
          "classes have " + clusterCount + " clusters in all; expected 1 to 1000");
    }
  }

  /**
   * A kind of cluster.
   *
   * @param machines in each cluster
   * @param slots of each machine
   * @param inIspShare the clusters inside viewers' ISPs, drawn by size; the others are in an ISP
   *     without viewers
   */
  public record ServerClass(
      @Range(max = 1_000) int clusters,
      @Range(min = 1, max = 1_000) int machines,
      @Range(min = 1, max = 30_000) int slots,
      @Range(min = 0.001) double uplinkMbit,
      @Range(max = 1) double inIspShare) {}

  /** The most popular titles are on every cluster, and each other on a few random ones. */
  public record Placement(
      @Range(max = 1) double everywhereShare, @Range(min = 1) int clustersPerTitle) {}
}
