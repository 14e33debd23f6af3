package com.sowatch.tracker.metadata;

import com.google.common.hash.Hashing;
import com.sowatch.admin.MetadataFile;
import com.sowatch.tracker.control.TrackerNode;
import java.net.URI;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Chooses the trackers that keep a file: all for a manifest, and three for a tree, in as many zones
 * as there are. It uses rendezvous hashing, so without one candidate every other holder stays one.
 */
final class FilePlacement {
  private static final int TREE_COPY_COUNT = 3;

  /** A tracker. One without a zone has a {@code zone} of its own. */
  record Host(int nodeId, URI url, String zone) {
    static Host fromNode(TrackerNode node) {
      return new Host(
          node.id(),
          node.adminUrl(),
          Objects.requireNonNullElse(node.zone(), node.adminUrl().toString()));
    }
  }

  private record Score(Host host, long hash) {}

  private FilePlacement() {}

  static List<Host> selectHolders(MetadataFile file, List<Host> candidates) {
    return file.isTree() && candidates.size() > TREE_COPY_COUNT
        ? rankHosts(file, candidates).subList(0, TREE_COPY_COUNT)
        : candidates;
  }

  /** Returns the first host of each zone, then the second of each, and so on. */
  static List<Host> rankHosts(MetadataFile file, Collection<Host> hosts) {
    List<Host> hashedHosts =
        hosts.stream()
            .map(host -> new Score(host, computeHash(file, host)))
            .sorted(Comparator.comparingLong(Score::hash))
            .map(Score::host)
            .toList();
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<Host, Integer> ranksInZone = new HashMap<>();
    hashedHosts.forEach(
        host -> ranksInZone.put(host, countsByZone.merge(host.zone, 1, Integer::sum)));
    return hashedHosts.stream()
        .sorted(Comparator.comparingInt(host -> ranksInZone.getOrDefault(host, 0)))
        .toList();
  }

  private static long computeHash(MetadataFile file, Host host) {
    return Hashing.murmur3_128(host.nodeId).hashUnencodedChars(file.manifestDigest()).asLong();
  }
}
