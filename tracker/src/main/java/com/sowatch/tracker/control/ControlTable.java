package com.sowatch.tracker.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A key-value table whose entries carry the revision that wrote them, so a copy catches up by
 * fetching the entries after its own revision. A deleted key stays as a tombstone. Thread-safe.
 *
 * <p>The high bits of a revision are its epoch. A forced recovery can lose committed writes that
 * some copy still has, so it starts a new epoch, and a copy from an older epoch is replaced whole.
 */
final class ControlTable {
  private static final int EPOCH_SHIFT = 32;

  // A tracker has the replica's table, its own copy, and the indexes of that copy.
  private static final int HEAP_BYTES_PER_ENTRY = 500;
  private static final int HEAP_BYTES_PER_CHAR = 3;

  private final NavigableMap<String, Entry> entriesByKey = new TreeMap<>();
  private final TreeSet<Entry> entriesByRevision =
      new TreeSet<>(Comparator.comparingLong(Entry::revision).thenComparing(Entry::key));
  private long revision;
  private long totalCharCount;

  record Entry(String key, @Nullable String value, long revision) {
    int countChars() {
      return key.length() + (value == null ? 0 : value.length());
    }
  }

  /**
   * The entries of a range of revisions.
   *
   * @param endRevision where the next page starts; {@code tableRevision} on the last one
   */
  record Page(List<Entry> entries, long endRevision, long tableRevision) {
    boolean isLast() {
      return endRevision == tableRevision;
    }
  }

  static long getEpoch(long revision) {
    return revision >>> EPOCH_SHIFT;
  }

  static long getFirstRevision(long epoch) {
    return epoch << EPOCH_SHIFT;
  }

  synchronized long getRevision() {
    return revision;
  }

  /** Returns about what this content takes of a tracker's heap in all. */
  synchronized long estimateHeapBytes() {
    return (long) entriesByKey.size() * HEAP_BYTES_PER_ENTRY + totalCharCount * HEAP_BYTES_PER_CHAR;
  }

  /** Exceeds {@link #getRevision} while a more recent copy is being adopted. */
  synchronized long getLastWriteRevision() {
    return entriesByRevision.isEmpty() ? 0 : entriesByRevision.last().revision;
  }

  /** Returns the entry of {@code key}, with revision 0 if it was never written. */
  synchronized Entry getEntry(String key) {
    return entriesByKey.getOrDefault(key, new Entry(key, null, 0));
  }

  synchronized SortedMap<String, String> getValues(String prefix) {
    SortedMap<String, String> values = new TreeMap<>();
    for (Entry entry : entriesByKey.tailMap(prefix).values()) {
      if (!entry.key.startsWith(prefix)) {
        break;
      }
      if (entry.value != null) {
        values.put(entry.key, entry.value);
      }
    }
    return values;
  }

  synchronized boolean hasValues(String prefix) {
    for (Entry entry : entriesByKey.tailMap(prefix).values()) {
      if (!entry.key.startsWith(prefix) || entry.value != null) {
        return entry.key.startsWith(prefix);
      }
    }
    return false;
  }

  /** Applies {@code transaction} if its expectations hold, and returns whether they did. */
  synchronized boolean applyTransaction(Transaction transaction) {
    for (Map.Entry<String, Long> expected : transaction.expectedRevisions().entrySet()) {
      if (getEntry(expected.getKey()).revision != expected.getValue()) {
        return false;
      }
    }
    if (transaction.startsEpoch()) {
      revision =
          Math.max(getEpoch(revision) + 1, Objects.requireNonNullElse(transaction.minEpoch(), 0L))
              << EPOCH_SHIFT;
    } else if (!transaction.writes().isEmpty()) {
      revision++;
    }
    transaction.writes().forEach((key, value) -> putEntry(new Entry(key, value, revision)));
    return true;
  }

  /** Returns whole revisions after {@code afterRevision}, up to about {@code maxCharCount}. */
  synchronized Page readPage(long afterRevision, long maxCharCount) {
    List<Entry> entries = new ArrayList<>();
    long charCount = 0;
    for (Entry entry : entriesByRevision.tailSet(new Entry("", null, afterRevision + 1))) {
      if (charCount >= maxCharCount && entry.revision != entries.getLast().revision) {
        return new Page(entries, entries.getLast().revision, revision);
      }
      entries.add(entry);
      charCount += entry.countChars();
    }
    return new Page(entries, revision, revision);
  }

  /** Returns the latest entry up to {@code maxRevision} that {@code filter} accepts. */
  synchronized Optional<Entry> findLastEntry(long maxRevision, Predicate<Entry> filter) {
    // A stream would first count the view's entries.
    for (Entry entry :
        entriesByRevision.headSet(new Entry("", null, maxRevision + 1), false).descendingSet()) {
      if (filter.test(entry)) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  Page readAll() {
    return readPage(0, Long.MAX_VALUE);
  }

  /**
   * Adopts the entries of a more recent table.
   *
   * @param isWhole whether {@code page} starts at revision 0, and so replaces the content
   */
  synchronized void applyPage(Page page, boolean isWhole) {
    if (isWhole) {
      entriesByKey.clear();
      entriesByRevision.clear();
      totalCharCount = 0;
    }
    page.entries.forEach(this::putEntry);
    revision = page.endRevision;
  }

  private void putEntry(Entry entry) {
    Entry previous = entriesByKey.put(entry.key, entry);
    if (previous != null) {
      entriesByRevision.remove(previous);
      totalCharCount -= previous.countChars();
    }
    totalCharCount += entry.countChars();
    entriesByRevision.add(entry);
  }
}
