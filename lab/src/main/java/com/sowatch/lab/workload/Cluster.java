package com.sowatch.lab.workload;

import com.sowatch.protocol.ServerAddress;
import java.util.List;

/**
 * Servers at one location that hold the same titles.
 *
 * @param slotCount of each machine, after scaling
 */
public record Cluster(
    int index,
    String className,
    int location,
    List<ServerAddress> machines,
    int slotCount,
    double uplinkMbit) {}
