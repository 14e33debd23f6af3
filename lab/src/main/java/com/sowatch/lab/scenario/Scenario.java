package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;
import java.util.List;

/**
 * One experiment. Run time is 0 at the start of the warm-up, and scoring follows the warm-up.
 *
 * @param scale multiplies viewers, event sizes and machines per cluster
 * @param protocolViewerShare the share of the viewers that only load and check the trackers
 * @param duration how long the run is scored
 */
public record Scenario(
    String name,
    @Default("1") @Range(min = 1e-6, max = 100) double scale,
    @Default("0") @Range(min = 0, max = 1) double protocolViewerShare,
    @Range(min = 10, max = 86_400) Duration warmUp,
    @Range(min = 1, max = 86_400) Duration duration,
    Network network,
    Catalogue catalogue,
    Servers servers,
    Viewers viewers,
    Trackers trackers,
    @Default("[]") List<TimelineEvent> timeline) {
  public Scenario {
    if (!(scale >= 1e-6 && scale <= 100)) {
      throw new IllegalArgumentException("scale is " + scale + "; expected 0.000001 to 100");
    }
    if (!(protocolViewerShare >= 0 && protocolViewerShare <= 1)) {
      throw new IllegalArgumentException(
          "the protocol viewer share is " + protocolViewerShare + "; expected 0 to 1");
    }
  }

  /** Returns this scenario with its scale multiplied by {@code factor}. */
  public Scenario withScale(double factor) {
    return createCopy(scale * factor, duration, trackers, timeline);
  }

  public Scenario withProtocolViewerShare(double share) {
    return new Scenario(
        name, scale, share, warmUp, duration, network, catalogue, servers, viewers, trackers,
        timeline);
  }

  public Scenario withDuration(Duration newDuration) {
    return createCopy(scale, newDuration, trackers, timeline);
  }

  public Scenario withTrackerCount(int trackerCount) {
    return createCopy(scale, duration, trackers.withCount(trackerCount), timeline);
  }

  public Scenario withTimeline(List<TimelineEvent> newTimeline) {
    return createCopy(scale, duration, trackers, newTimeline);
  }

  public long getWarmUpMs() {
    return warmUp.toMillis();
  }

  public long getEndMs() {
    return warmUp.plus(duration).toMillis();
  }

  /** Returns the length of the end of the warm-up over which the steady load is measured. */
  public long getSteadyLoadPeriodMs() {
    return getWarmUpMs() / 4;
  }

  /** Returns the run time at which {@code event} starts. */
  public long getStartMs(TimelineEvent event) {
    return Math.max(0, warmUp.plus(event.at()).toMillis());
  }

  /** Returns the mean number of viewers, after scaling and without events. */
  public double getViewerCount() {
    return viewers.count() * scale;
  }

  /** Like {@link #getViewerCount}, with the viewers of every {@code join} event. */
  public double getPeakViewerCount() {
    long joinCount =
        timeline.stream()
            .mapToLong(event -> event instanceof ArrivalEvent.Join join ? join.viewers() : 0)
            .sum();
    return getViewerCount() + joinCount * scale;
  }

  private Scenario createCopy(
      double newScale, Duration newDuration, Trackers newTrackers, List<TimelineEvent> events) {
    return new Scenario(
        name,
        newScale,
        protocolViewerShare,
        warmUp,
        newDuration,
        network,
        catalogue,
        servers,
        viewers,
        newTrackers,
        events);
  }
}
