package com.sowatch.tracker.control;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a table's revisions and its positions. Revisions repeat in another founding, and
 * after a rollback of all disks. Positions do not: each control leader's term numbers them from a
 * random start. See journal/write-headers.md.
 */
final class TermHistory {
  /** Leaves room for any revision below 2^53, beyond which JSON has no exact numbers. */
  static final long MAX_FIRST_POSITION = 1L << 52;

  private static final String KEY_PREFIX = "control/terms/";
  private static final int RETAINED_TERM_COUNT = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Term(long firstPosition, long firstRevision) {}

  private TermHistory() {}

  /** Returns the write that begins a term. It replaces the oldest term. */
  static Map<String, String> planTerm(ControlTable table) {
    return Map.of(
        listEntries(table).getLast().key(), Long.toString(RANDOM.nextLong(MAX_FIRST_POSITION)));
  }

  /** Returns the position of the latest revision. */
  static long computePosition(ControlTable table) {
    synchronized (table) {
      Term term = listTerms(table).getFirst();
      return term.firstPosition + table.getRevision() - term.firstRevision;
    }
  }

  /** Returns the revision at {@code position}, or null if no retained term has reached it. */
  static @Nullable Long findRevision(ControlTable table, long position) {
    synchronized (table) {
      long lastRevision = table.getRevision();
      for (Term term : listTerms(table)) {
        long revision = term.firstRevision + position - term.firstPosition;
        if (revision >= term.firstRevision && revision <= lastRevision) {
          return revision;
        }
        lastRevision = term.firstRevision - 1;
      }
      return null;
    }
  }

  /** Returns a number below {@link #MAX_FIRST_POSITION} that identifies {@code text}. */
  static long hashText(String text) {
    return Math.floorMod(Hashing.sha256().hashUnencodedChars(text).asLong(), MAX_FIRST_POSITION);
  }

  /** Returns the newest first. A table that no term has numbered counts from its founding. */
  private static List<Term> listTerms(ControlTable table) {
    List<Term> terms =
        listEntries(table).stream()
            .filter(entry -> entry.value() != null)
            .map(entry -> new Term(Long.parseLong(entry.value()), entry.revision()))
            .toList();
    ControlTable.Entry founding = table.getEntry(TermOpening.FOUNDING_ID_KEY);
    return terms.isEmpty()
        ? List.of(new Term(hashText(Objects.toString(founding.value())), founding.revision()))
        : terms;
  }

  private static List<ControlTable.Entry> listEntries(ControlTable table) {
    return IntStream.range(0, RETAINED_TERM_COUNT)
        .mapToObj(index -> table.getEntry(KEY_PREFIX + index))
        .sorted(Comparator.comparingLong(ControlTable.Entry::revision).reversed())
        .toList();
  }
}
