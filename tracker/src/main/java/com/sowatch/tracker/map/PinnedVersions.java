package com.sowatch.tracker.map;

import static com.sowatch.tracker.map.MapMemory.MIN_PINNED_VERSION_COUNT;

import com.google.common.collect.Maps;
import com.sowatch.alto.MapSources;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.heap.HeapBudget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** A response keeps its versions in memory, so slow clients must not hold too many. Thread-safe. */
final class PinnedVersions {
  private final Map<Thread, List<Long>> versionsByThread = new HashMap<>();
  private final Map<Thread, Integer> matrixCountsByThread = new HashMap<>();

  /** Those that have decoded their matrices, and now only wait for their clients. */
  private final Set<Thread> sendingThreads = new HashSet<>();

  private final Supplier<MapSources> activeSources;
  private final HeapBudget budget;
  private long activeVersion = -1;
  private long readerBytes = Long.MAX_VALUE;

  PinnedVersions(Supplier<MapSources> activeSources, long heapBytes) {
    this.activeSources = activeSources;
    budget = new HeapBudget(heapBytes);
  }

  /** Reserves memory for cost matrices that this thread decodes, until it unpins its versions. */
  synchronized void reserveMatrices(int matrixCount) throws HttpError {
    if (!matrixCountsByThread.isEmpty()
        && countSpareMatrices() - matrixCount < MIN_PINNED_VERSION_COUNT) {
      throw new HttpError(503, "earlier map versions that are being read fill this tracker's heap");
    }
    if (countFreeMatrices() < matrixCount) {
      throw new HttpError(
          503,
          "this tracker's heap has no room for earlier map versions; ask another, or raise -Xmx");
    }
    matrixCountsByThread.put(Thread.currentThread(), matrixCount);
    pinVersions(List.of());
  }

  /** Lets this thread be interrupted for its matrices. That would fail a read of the store. */
  synchronized void finishDecoding() {
    sendingThreads.add(Thread.currentThread());
  }

  /** Sets the heap that the shards and a change of the map leave for earlier versions. */
  synchronized void setReaderBytes(long newReaderBytes) {
    readerBytes = newReaderBytes;
    if (countFreeMatrices() < 0) {
      sendingThreads.stream().filter(matrixCountsByThread::containsKey).forEach(Thread::interrupt);
    }
    enforceLimit();
  }

  /** With feeds, a version has the operator's costs and the combined ones. */
  int countMatricesPerVersion() {
    return activeSources.get().getFeeds().isEmpty() ? 1 : 2;
  }

  private long countSpareMatrices() {
    return MapMemory.computeShareBytes(activeSources.get(), budget) / estimateMatrixBytes()
        - (long) MapMemory.RESIDENT_VERSION_COUNT * countMatricesPerVersion()
        - countReservedMatrices();
  }

  private long countFreeMatrices() {
    return readerBytes / estimateMatrixBytes() - countReservedMatrices();
  }

  private int countReservedMatrices() {
    return matrixCountsByThread.values().stream().mapToInt(Integer::intValue).sum();
  }

  private long estimateMatrixBytes() {
    return Math.max(
        1, MapMemory.estimateVersionBytes(activeSources.get()) / countMatricesPerVersion());
  }

  /** Replaces this thread's versions. */
  synchronized void pinVersions(List<Long> versions) {
    versionsByThread.put(Thread.currentThread(), versions);
    enforceLimit();
  }

  /** The active version is resident, and counts as pinned only once it has been replaced. */
  synchronized void setActiveVersion(long version) {
    activeVersion = version;
    if (!versionsByThread.isEmpty()) {
      enforceLimit();
    }
  }

  /** Disconnects the clients of the oldest versions while too many are in use. */
  private void enforceLimit() {
    int maxCount =
        Math.clamp(
            countSpareMatrices() / countMatricesPerVersion(),
            MIN_PINNED_VERSION_COUNT,
            MapMemory.MAX_PINNED_VERSION_COUNT);
    maxCount = Math.clamp(countFreeMatrices() / countMatricesPerVersion(), 0, maxCount);
    while (true) {
      List<Long> pinned =
          versionsByThread.values().stream()
              .flatMap(List::stream)
              .filter(version -> version != activeVersion)
              .distinct()
              .sorted()
              .toList();
      if (pinned.size() <= maxCount) {
        return;
      }
      Set<Thread> threads =
          Maps.filterValues(versionsByThread, each -> each.contains(pinned.getFirst())).keySet();
      threads.forEach(Thread::interrupt);
      threads.clear();
    }
  }

  synchronized void unpinVersions() {
    versionsByThread.remove(Thread.currentThread());
    matrixCountsByThread.remove(Thread.currentThread());
    sendingThreads.remove(Thread.currentThread());
  }
}
