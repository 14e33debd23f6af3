package com.sowatch.tracker.control;

import com.google.common.hash.Hashing;
import com.sowatch.protocol.io.Json;
import java.security.SecureRandom;
import java.util.ArrayList;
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
 *
 * @param terms the latest ones, newest first
 * @param revision the table's
 */
record TermHistory(List<Term> terms, long revision) {
  /** Leaves room for any revision below 2^53, beyond which JSON has no exact numbers. */
  private static final long MAX_FIRST_POSITION = 1L << 52;

  private static final String KEY_PREFIX = "control/terms/";

  /**
   * By its last revision, each term before the latest ones. Only a comparison of tables reads it.
   */
  private static final String PAST_KEY_PREFIX = "control/past-terms/";

  private static final int LATEST_TERM_COUNT = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** {@code previousRevision} is the last one of the earlier terms. */
  record Term(long firstPosition, long firstRevision, long previousRevision) {}

  /** The stored part of a term, whose first revision is that of the entry. */
  private record Opening(long firstPosition, long previousRevision) {}

  /** A table that an earlier release wrote has one term, from its founding. */
  static TermHistory fromTable(ControlTable table) {
    synchronized (table) {
      List<Term> terms =
          listEntries(table).stream()
              .filter(entry -> entry.value() != null)
              .map(TermHistory::parseTerm)
              .toList();
      if (terms.isEmpty()) {
        ControlTable.Entry id = table.getEntry(TermOpening.FOUNDING_ID_KEY);
        terms = List.of(new Term(hashText(Objects.toString(id.value())), id.revision(), 0));
      }
      return new TermHistory(terms, table.getRevision());
    }
  }

  /** Returns the history with every term since {@code oldestRevision}, if that is not 0. */
  static TermHistory fromTable(ControlTable table, long oldestRevision) {
    synchronized (table) {
      List<Term> terms = new ArrayList<>(fromTable(table).terms);
      while (oldestRevision > 0 && terms.getLast().previousRevision >= oldestRevision) {
        String text = table.getEntry(PAST_KEY_PREFIX + terms.getLast().previousRevision).value();
        if (text == null) {
          break;
        }
        terms.add(Json.MAPPER.readValue(text, Term.class));
      }
      return new TermHistory(terms, table.getRevision());
    }
  }

  /** Returns a random number that identifies the latest term, or null if none is recorded. */
  static @Nullable Long findTermId(ControlTable table) {
    ControlTable.Entry entry = listEntries(table).getFirst();
    return entry.value() == null ? null : parseTerm(entry).firstPosition;
  }

  /** Returns the writes that begin a term. The oldest of the latest terms becomes a past one. */
  static Map<String, String> planTerm(ControlTable table) {
    var opening = new Opening(RANDOM.nextLong(MAX_FIRST_POSITION), table.getLastWriteRevision());
    ControlTable.Entry oldest = listEntries(table).getLast();
    if (oldest.value() == null) {
      return Map.of(oldest.key(), Json.toText(opening));
    }
    List<Term> terms = fromTable(table).terms;
    long lastRevision =
        terms.size() > 1 ? terms.get(terms.size() - 2).previousRevision : opening.previousRevision;
    return Map.of(
        oldest.key(),
        Json.toText(opening),
        PAST_KEY_PREFIX + lastRevision,
        Json.toText(terms.getLast()));
  }

  /** Returns a number below {@link #MAX_FIRST_POSITION} that identifies {@code text}. */
  static long hashText(String text) {
    return Math.floorMod(Hashing.sha256().hashUnencodedChars(text).asLong(), MAX_FIRST_POSITION);
  }

  /** Returns the position of the latest revision. */
  long getPosition() {
    return terms.getFirst().firstPosition + revision - terms.getFirst().firstRevision;
  }

  /** Returns the revision at {@code position}, or null if no retained term has reached it. */
  @Nullable Long findRevision(long position) {
    long lastRevision = revision;
    for (Term term : terms) {
      long candidate = term.firstRevision + position - term.firstPosition;
      if (candidate >= term.firstRevision && candidate <= lastRevision) {
        return candidate;
      }
      lastRevision = term.previousRevision;
    }
    return null;
  }

  /**
   * Returns whether each of the tables is known to have a write that the other lacks. The longer
   * history must reach back to the other's revision.
   */
  boolean divergesFrom(TermHistory other) {
    if (other.revision > revision) {
      return other.divergesFrom(this);
    }
    Term oldest = terms.getLast();
    // In the first releases, writes precede the founding id.
    long untrackedRevision =
        oldest.previousRevision == 0 ? oldest.firstRevision - 1 : oldest.previousRevision;
    return other.revision > untrackedRevision && findRevision(other.getPosition()) == null;
  }

  private static Term parseTerm(ControlTable.Entry entry) {
    Opening opening = Json.MAPPER.readValue(entry.value(), Opening.class);
    return new Term(opening.firstPosition, entry.revision(), opening.previousRevision);
  }

  private static List<ControlTable.Entry> listEntries(ControlTable table) {
    return IntStream.range(0, LATEST_TERM_COUNT)
        .mapToObj(index -> table.getEntry(KEY_PREFIX + index))
        .sorted(Comparator.comparingLong(ControlTable.Entry::revision).reversed())
        .toList();
  }
}
