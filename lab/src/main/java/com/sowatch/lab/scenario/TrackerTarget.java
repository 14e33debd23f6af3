package com.sowatch.lab.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The trackers that an event targets.
 *
 * @param text an index; {@code all}; {@code busiest}; {@code previous}, the targets of the previous
 *     tracker event; or {@code another}, the busiest of the others
 */
public record TrackerTarget(String text) {
  public TrackerTarget {
    if (!text.matches("all|busiest|previous|another|[0-9]{1,4}")) {
      throw new IllegalArgumentException(
          "tracker is '" + text + "'; expected an index, all, busiest, previous or another");
    }
  }

  boolean isIndex() {
    return Character.isDigit(text.charAt(0));
  }

  /**
   * Returns the targets' indexes.
   *
   * @param loads each tracker's recent exchange rate
   * @param previous the result for the previous tracker event
   */
  public List<Integer> findTrackers(
      int trackerCount, IntToDoubleFunction loads, List<Integer> previous) {
    IntStream indexes = IntStream.range(0, trackerCount);
    return switch (text) {
      case "all" -> indexes.boxed().toList();
      case "previous" -> previous;
      case "busiest", "another" ->
          indexes
              .filter(index -> text.equals("busiest") || !previous.contains(index))
              .boxed()
              .max(Comparator.comparingDouble(loads::applyAsDouble))
              .stream()
              .toList();
      default -> indexes.filter(index -> index == Integer.parseInt(text)).boxed().toList();
    };
  }
}
