package com.sowatch.lab.history;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Earlier sessions of devices that evict the title with the least value, and its oldest pieces
 * first, but never their most recent pieces. A title's value is constant, so devices are
 * independent.
 */
public final class TitleValueHistory implements CacheHistory {
  private final World world;
  private final TitleValues titleValues;

  public TitleValueHistory(World world, TitleValues titleValues) {
    this.world = world;
    this.titleValues = titleValues;
  }

  public static CacheHistory createOldestFirst(World world) {
    return new TitleValueHistory(world, (_, _, _) -> 0);
  }

  @Override
  public StoredCache createCache(
      int deviceIndex, ViewerProfile profile, List<Session.Run> playedRuns) {
    RandomGenerator random = world.seeds().createRandom("earlier sessions", deviceIndex);
    long peerId = world.devices().createPeerId(deviceIndex, profile);
    List<Session.Run> cache = new ArrayList<>();
    for (int i = 0; i < world.devices().getEarlierSessionCount(); i++) {
      Session session = world.population().sampleSession(0, null, null, random);
      for (Session.Run run : session.findPlayedRuns(session.endMs(), Integer.MAX_VALUE)) {
        addRun(peerId, cache, run, profile.cachePieceCount());
      }
    }
    playedRuns.forEach(run -> addRun(peerId, cache, run, profile.cachePieceCount()));
    return new StoredCache(cache, List.of());
  }

  private void addRun(long peerId, List<Session.Run> cache, Session.Run run, int capacity) {
    int recentStart =
        Math.max(run.start(), run.end() - capacity / PieceInventory.RECENT_SHARE_DIVISOR);
    appendAbsentPieces(cache, run.titleId(), run.start(), recentStart, 0);
    int recentIndex = cache.size();
    appendAbsentPieces(cache, run.titleId(), recentStart, run.end(), 0);
    int excessCount = -capacity;
    for (Session.Run held : cache) {
      excessCount += held.end() - held.start();
    }
    while (excessCount > 0) {
      int index = findLeastValuedIndex(peerId, run.titleId(), cache.subList(0, recentIndex));
      Session.Run held = cache.get(index);
      if (held.end() - held.start() <= excessCount) {
        cache.remove(index);
        recentIndex--;
      } else {
        cache.set(index, new Session.Run(held.titleId(), held.start() + excessCount, held.end()));
      }
      excessCount -= held.end() - held.start();
    }
  }

  /** A piece that is played from the cache keeps its age, as in the product. */
  private static void appendAbsentPieces(
      List<Session.Run> cache, int titleId, int start, int end, int firstIndex) {
    for (int i = firstIndex; start < end && i < cache.size(); i++) {
      Session.Run held = cache.get(i);
      if (held.titleId() == titleId && held.start() < end && start < held.end()) {
        appendAbsentPieces(cache, titleId, start, held.start(), i + 1);
        start = held.end();
      }
    }
    if (start < end) {
      cache.add(new Session.Run(titleId, start, end));
    }
  }

  private int findLeastValuedIndex(long peerId, int playedTitleId, List<Session.Run> cache) {
    int leastIndex = 0;
    int leastValue = Integer.MAX_VALUE;
    for (int i = 0; i < cache.size(); i++) {
      int titleId = cache.get(i).titleId();
      int value = titleValues.computeValue(peerId, titleId, titleId == playedTitleId);
      if (value < leastValue) {
        leastValue = value;
        leastIndex = i;
      }
    }
    return leastIndex;
  }
}
