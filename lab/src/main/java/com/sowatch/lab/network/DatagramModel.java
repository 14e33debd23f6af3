package com.sowatch.lab.network;

import com.sowatch.lab.scenario.DegradeDatagrams;
import com.sowatch.lab.scenario.Network;
import com.sowatch.lab.scenario.Scenario;
import java.util.List;
import java.util.random.RandomGenerator;

/** The delay, loss, duplication and reordering between clients and trackers. Not thread-safe. */
public final class DatagramModel {
  /** The delay of a datagram that never arrives. */
  public static final int LOST = -1;

  private record Period(long startMs, long endMs, Network.Datagrams faults) {}

  private final Network.Datagrams normalFaults;
  private final List<Period> periods;
  private final int oneWayMs;
  private final RandomGenerator random;

  public DatagramModel(Scenario scenario, RandomGenerator random) {
    this.random = random;
    normalFaults = scenario.network().datagrams();
    oneWayMs = (int) scenario.trackers().roundTrip().toMillis() / 2;
    periods =
        scenario.timeline().reversed().stream()
            .filter(DegradeDatagrams.class::isInstance)
            .map(DegradeDatagrams.class::cast)
            .map(event -> {
              long startMs = scenario.getStartMs(event);
              return new Period(startMs, startMs + event.duration().toMillis(), event.datagrams());
            })
            .toList();
  }

  /** Returns the one-way delay of a datagram that is sent now, or {@link #LOST}. */
  public int sampleDelayMs(long nowMs) {
    Network.Datagrams faults = findFaults(nowMs);
    if (random.nextDouble() < faults.loss()) {
      return LOST;
    }
    return random.nextDouble() < faults.reordering() ? sampleLongDelayMs(faults) : oneWayMs;
  }

  /** Returns the delay of a second copy of that datagram, or {@link #LOST} if there is none. */
  public int sampleDuplicateDelayMs(long nowMs) {
    Network.Datagrams faults = findFaults(nowMs);
    return random.nextDouble() < faults.duplication() ? sampleLongDelayMs(faults) : LOST;
  }

  private int sampleLongDelayMs(Network.Datagrams faults) {
    return oneWayMs + random.nextInt((int) faults.maxDelay().toMillis() + 1);
  }

  private Network.Datagrams findFaults(long nowMs) {
    for (Period period : periods) {
      if (period.startMs() <= nowMs && nowMs < period.endMs()) {
        return period.faults();
      }
    }
    return normalFaults;
  }
}
