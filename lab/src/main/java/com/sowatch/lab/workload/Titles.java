package com.sowatch.lab.workload;

import com.sowatch.lab.scenario.Catalogue;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ServerEvent;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Every title of a run: the catalogue in order of popularity, then those that events publish. */
public final class Titles {
  private final List<Title> titles = new ArrayList<>();
  private final Map<String, Integer> publishedIds = new HashMap<>();
  private final WeightedSampler popularity;

  Titles(Scenario scenario, Seeds seeds) {
    Catalogue catalogue = scenario.catalogue();
    List<Catalogue.TitleClass> classes = List.copyOf(catalogue.classes().values());
    var classSampler =
        new WeightedSampler(classes.stream().mapToDouble(Catalogue.TitleClass::share));
    RandomGenerator random = seeds.createRandom("titles", 0);
    double[] weights =
        IntStream.range(0, catalogue.titles())
            .mapToDouble(titleId -> computeWeight(catalogue, titleId))
            .toArray();
    double[] classWeights = new double[classes.size()];
    for (double weight : weights) {
      // A sample's first titles have so many viewers that random classes would distort the mix.
      int classIndex =
          catalogue.ranksPerTitle() == 1
              ? classSampler.sampleIndex(random)
              : findLeastViewedClass(classes, classWeights, weight);
      classWeights[classIndex] += weight;
      Catalogue.TitleClass kind = classes.get(classIndex);
      int pieceCount =
          random.nextInt(
              (int) Math.ceil(kind.pieces().min()), (int) Math.ceil(kind.pieces().max()) + 1);
      addTitle(pieceCount, kind.pieceBytes(), kind.bitrateMbit());
    }
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof ServerEvent.PublishTitle title) {
        publishedIds.put(title.name(), titles.size());
        addTitle(title.pieces(), title.pieceBytes(), title.bitrateMbit());
      }
    }
    popularity = new WeightedSampler(Arrays.stream(weights));
  }

  public Title getTitle(int titleId) {
    return titles.get(titleId);
  }

  /** Returns the title that a scenario names by its id or by its published name. */
  public Title findTitle(String reference) {
    Integer titleId = publishedIds.get(reference);
    return getTitle(titleId != null ? titleId : Integer.parseInt(reference));
  }

  /** Returns the share of views that a title of the catalogue has. */
  public double getViewShare(int titleId) {
    return popularity.getProbability(titleId);
  }

  Title sampleTitle(RandomGenerator random) {
    return getTitle(popularity.sampleIndex(random));
  }

  private static double computeWeight(Catalogue catalogue, int titleId) {
    long lastRank = (titleId + 1L) * catalogue.ranksPerTitle();
    return LongStream.rangeClosed(lastRank - catalogue.ranksPerTitle() + 1, lastRank)
        .mapToDouble(rank -> StrictMath.pow((double) rank, -catalogue.zipf()))
        .sum();
  }

  /** Returns the class whose weight, with {@code addedWeight}, is least for its share. */
  private static int findLeastViewedClass(
      List<Catalogue.TitleClass> classes, double[] classWeights, double addedWeight) {
    return IntStream.range(0, classes.size())
        .boxed()
        .min(
            Comparator.comparingDouble(
                index -> (classWeights[index] + addedWeight) / classes.get(index).share()))
        .orElseThrow();
  }

  private void addTitle(int pieceCount, int pieceBytes, double bitrateMbit) {
    int durationMs = (int) Math.round(pieceBytes * 8.0 / (bitrateMbit * 1_000));
    titles.add(new Title(titles.size(), (long) pieceCount * pieceBytes, pieceBytes, durationMs));
  }
}
