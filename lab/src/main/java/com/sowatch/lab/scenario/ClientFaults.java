package com.sowatch.lab.scenario;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** The faults of sources and viewers that the random schedules of all modes draw alike. */
public final class ClientFaults {
  private ClientFaults() {}

  /** Draws a pause, a change of address, a partition from {@code isp}, a trickle or a replay. */
  public static TimelineEvent drawEvent(
      Duration at, Duration duration, Selector select, int isp, RandomGenerator random) {
    Duration over = Duration.ofSeconds(2);
    return switch (random.nextInt(7)) {
      case 0 -> new ViewerEvent.PauseViewers(at, select, over, duration);
      case 1 -> new ViewerEvent.ChangeViewerAddresses(at, select, over);
      case 2 -> new ServerEvent.PauseServers(at, select, duration);
      case 3 -> new ServerEvent.ChangeServerAddresses(at, select);
      case 4 -> new ServerEvent.PartitionServersFromIsp(at, select, duration, isp);
      case 5 -> {
        var few = new Selector(select.isps(), select.regions(), null, null, select.share() / 10);
        yield new ViewerEvent.ChangeViewers(
            at, few, over, null, random.nextDouble(0.001, 0.1), null, null);
      }
      // The longest delays exceed the retention of holdings.
      default -> new ReplayDatagrams(at, duration, random.nextDouble(), Duration.ofMinutes(7));
    };
  }
}
