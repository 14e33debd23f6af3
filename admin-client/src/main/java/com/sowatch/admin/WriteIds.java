package com.sowatch.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The write ids of a title's record, oldest first. An id is {@code TERM.SEQUENCE.RANDOM}. A control
 * leader's term has one history, so an id also stands for the earlier ones of its term. The ids of
 * release 0.4.0 are only random.
 */
public final class WriteIds {
  private static final int RADIX = Character.MAX_RADIX;
  private static final Pattern ID = Pattern.compile("\\w+\\.([0-9a-z]{1,12})\\.\\w+");

  private WriteIds() {}

  /** {@code termId} is random, and {@code sequence} is that of the {@link CataloguePosition}. */
  public static String createId(long termId, long sequence) {
    return String.join(
        ".",
        Long.toString(termId, RADIX),
        Long.toString(sequence, RADIX),
        Integer.toUnsignedString(ThreadLocalRandom.current().nextInt(), RADIX));
  }

  /** A full list loses its oldest id that a later one stands for, or else its oldest. */
  public static List<String> appendId(List<String> writeIds, String writeId) {
    List<String> result = new ArrayList<>(writeIds);
    result.remove(writeId);
    result.add(writeId);
    while (result.size() > SignedTitleRecord.MAX_WRITE_ID_COUNT) {
      result.remove(
          IntStream.range(0, result.size())
              .filter(index -> hasLaterId(result, result.get(index)))
              .findFirst()
              .orElse(0));
    }
    return result;
  }

  /** Returns whether the history of {@code writeIds} provably has the last of {@code otherIds}. */
  public static boolean includesLast(List<String> writeIds, List<String> otherIds) {
    return !otherIds.isEmpty()
        && (writeIds.contains(otherIds.getLast())
            || (writeIds.size() == SignedTitleRecord.MAX_WRITE_ID_COUNT
                && hasLaterId(writeIds, otherIds.getLast())));
  }

  private static boolean hasLaterId(List<String> writeIds, String writeId) {
    String termPrefix = writeId.substring(0, writeId.indexOf('.') + 1);
    long sequence = parseSequence(writeId);
    return sequence > 0
        && writeIds.stream()
            .anyMatch(each -> each.startsWith(termPrefix) && parseSequence(each) > sequence);
  }

  /** Returns 0 for an id without a term. */
  private static long parseSequence(String writeId) {
    Matcher matcher = ID.matcher(writeId);
    return matcher.matches() ? Long.parseLong(matcher.group(1), RADIX) : 0;
  }
}
