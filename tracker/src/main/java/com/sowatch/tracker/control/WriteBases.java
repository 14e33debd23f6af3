package com.sowatch.tracker.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between revisions and the bases of admin writes. A base is a position of {@link
 * TermHistory}, whose high bits are mixed with a tag of the last admin write up to it. Positions
 * repeat after a rollback of the trackers' memory, but request ids are chosen by clients. See
 * journal/bugs/memory-rollback.md.
 */
final class WriteBases {
  /** Present once no member runs 92c502a9, which refuses a tagged base. */
  static final String TAGS_KEY = "control/tagged-bases";

  private static final int TAG_SHIFT = 36;
  private static final int MAX_TAG = (1 << 16) - 1;

  /** {@code isCertain} is false if a later write up to the revision may have lost its claim. */
  private record Tag(long mask, boolean isCertain) {}

  private WriteBases() {}

  /** Call on the control leader with every view. */
  static void enableTags(ControlStore store, ClusterView view) throws InterruptedException {
    if (store.getValue(TAGS_KEY) == null
        && view.reports().keySet().containsAll(view.layout().getMemberIds())
        && view.reports().values().stream().allMatch(each -> each.completedCopyPlan() != null)) {
      store.runTransaction(draft -> {
        draft.putValue(TAGS_KEY, "");
        return true;
      });
    }
  }

  /** Returns the base of the latest revision. */
  static long createBase(ControlTable table) {
    synchronized (table) {
      long position = TermHistory.fromTable(table).getPosition();
      return table.getEntry(TAGS_KEY).value() == null
          ? position
          : position ^ computeTag(table, table.getRevision()).mask;
    }
  }

  /** Returns null if {@code base} is not of the table's recent history. */
  static @Nullable Long findRevision(ControlTable table, long base) {
    TermHistory history = TermHistory.fromTable(table);
    Long untaggedRevision = history.findRevision(base);
    if (untaggedRevision != null) {
      return untaggedRevision;
    }
    long lastRevision = history.revision();
    for (TermHistory.Term term : history.terms()) {
      long lastPosition = term.firstPosition() + lastRevision - term.firstRevision();
      long distance = Math.floorMod(lastPosition - base, 1L << TAG_SHIFT);
      long revision = lastRevision - distance;
      if (revision >= term.firstRevision()) {
        Tag tag = computeTag(table, revision);
        // An epoch skips 2^32 revisions, among which another term's base can fall by chance.
        boolean isLastEpoch =
            ControlTable.getEpoch(revision) == ControlTable.getEpoch(lastRevision);
        if ((base ^ tag.mask) == lastPosition - distance || (!tag.isCertain && isLastEpoch)) {
          return revision;
        }
      }
      lastRevision = term.previousRevision();
    }
    return null;
  }

  /** The last claim up to {@code revision} is in the last guard up to it, or in a later guard. */
  private static Tag computeTag(ControlTable table, long revision) {
    List<ControlTable.Entry> entries;
    synchronized (table) {
      entries = new ArrayList<>(table.readPage(revision, Long.MAX_VALUE).entries());
      table.findLastEntry(revision, WriteGuard::hasClaims).ifPresent(entries::add);
    }
    List<WriteGuard.PastWrite> writes =
        entries.stream()
            .filter(WriteGuard::hasClaims)
            .map(entry -> WriteGuard.findLastWrite(entry, revision))
            .toList();
    String description =
        writes.stream()
            .filter(write -> write.revision() <= revision)
            .max(Comparator.comparingLong(WriteGuard.PastWrite::revision))
            .filter(write -> write.revision() > 0)
            .map(write -> write.revision() + " " + write.requestId())
            .orElse("");
    return new Tag(
        (1 + TermHistory.hashText(description) % MAX_TAG) << TAG_SHIFT,
        writes.stream().allMatch(write -> write.revision() == 0 || write.requestId() != null));
  }
}
