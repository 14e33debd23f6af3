package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.util.Map;

/**
 * The titles at the start of the run. A title's id is its popularity rank, from 0.
 *
 * @param zipf the exponent of popularity
 * @param ranksPerTitle each title stands for this many consecutive ranks of a larger catalogue, and
 *     has their mean popularity
 */
public record Catalogue(
    @Range(min = 1) int titles,
    @Range(max = 10) double zipf,
    @Default("1") @Range(min = 1, max = 1_000) int ranksPerTitle,
    Map<String, TitleClass> classes) {
  public Catalogue {
    Shares.checkSum(classes.values().stream().mapToDouble(TitleClass::share));
  }

  /**
   * A kind of title.
   *
   * @param pieces the length, uniformly distributed
   */
  public record TitleClass(
      @Range(max = 1) double share,
      Bounds pieces,
      @Range(min = 10_000, max = 16_000_000) int pieceBytes,
      @Range(min = 0.1, max = 50) double bitrateMbit) {}
}
