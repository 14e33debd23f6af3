package com.sowatch.alto;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The inputs of a version: the operator's maps under {@link #OPERATOR}, and each ISP's feed under
 * the ISP's name. They are kept apart so that replacing one leaves the others in force.
 */
public record MapSources(SortedMap<String, SourceMaps> sourcesByName) {
  /** The source name of the operator's maps. It is not a valid ISP name. */
  public static final String OPERATOR = "(operator)";

  public static final MapSources EMPTY = new MapSources(new TreeMap<>());

  /** The limit on the sum, over all feeds, of the squared PID count. */
  public static final long MAX_FEED_PAIR_COUNT = 25_000_000;

  public MapSources {
    sourcesByName = Collections.unmodifiableSortedMap(new TreeMap<>(sourcesByName));
  }

  /** Returns the source {@code name}, or {@link SourceMaps#EMPTY}. */
  public SourceMaps getSource(String name) {
    return sourcesByName.getOrDefault(name, SourceMaps.EMPTY);
  }

  /** Returns the feeds by ISP name. */
  public SortedMap<String, SourceMaps> getFeeds() {
    SortedMap<String, SourceMaps> feeds = new TreeMap<>(sourcesByName);
    feeds.remove(OPERATOR);
    return feeds;
  }

  /** Returns a copy with the source {@code name} replaced; {@link SourceMaps#EMPTY} removes it. */
  public MapSources withSource(String name, SourceMaps source) {
    SortedMap<String, SourceMaps> sources = new TreeMap<>(sourcesByName);
    if (source.equals(SourceMaps.EMPTY)) {
      sources.remove(name);
      return new MapSources(sources);
    }
    sources.put(name, source);
    MapSources result = new MapSources(sources);
    if (!name.equals(OPERATOR)) {
      checkIspName(name);
      new IspFeed(getSource(OPERATOR).maps(), name, source.maps()).checkCoverage();
      result.checkFeedSizes(name);
    }
    return result;
  }

  public void checkIspName(String ispName) {
    var pids = getSource(OPERATOR).maps().network().getPids();
    if (pids.stream().map(Pid::getIspName).noneMatch(ispName::equals)) {
      throw AltoException.forFieldValue("isp", ispName, "has no PID in the operator's map");
    }
  }

  private void checkFeedSizes(String ispName) {
    long pairCount = 0;
    long prefixCount = 0;
    for (SourceMaps feed : getFeeds().values()) {
      NetworkMap network = feed.maps().network();
      pairCount += (long) network.getPidCount() * network.getPidCount();
      prefixCount += network.getPrefixCount();
    }
    if (pairCount > MAX_FEED_PAIR_COUNT || prefixCount > NetworkMap.MAX_PREFIX_COUNT) {
      throw AltoException.forFieldValue(
          "isp",
          ispName,
          "would bring all feeds to %d PID pairs and %d prefixes; the limits are %d and %d"
              .formatted(pairCount, prefixCount, MAX_FEED_PAIR_COUNT, NetworkMap.MAX_PREFIX_COUNT));
    }
  }

  /** Returns the operator's maps with every feed applied. */
  public MapPair computeEffectiveMaps() {
    MapPair maps = getSource(OPERATOR).maps();
    if (getFeeds().isEmpty()) {
      return maps;
    }
    CostMatrix.Editor costs = maps.costs().createEditor();
    getFeeds().forEach((name, feed) -> new IspFeed(maps, name, feed.maps()).refineCosts(costs));
    return maps.withCosts(costs.build());
  }
}
