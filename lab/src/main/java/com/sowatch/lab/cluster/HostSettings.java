package com.sowatch.lab.cluster;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This process's part in a run.
 *
 * @param threadCount generator threads; the same on every host
 * @param sharing null if this is the only host
 */
public record HostSettings(int threadCount, double auditShare, @Nullable Sharing sharing) {
  /**
   * What the hosts of one run agree on, and this host's index.
   *
   * @param addresses by index, where each host listens for the others
   * @param startTime when warm-up starts
   * @param clockToleranceMs how far the hosts' wall clocks may differ
   */
  public record Sharing(
      int hostIndex, List<Endpoint> addresses, Instant startTime, int clockToleranceMs) {
    public Sharing {
      Arguments.checkRange("the host index", hostIndex, 0, addresses.size() - 1);
      Arguments.checkRange("the clock tolerance", clockToleranceMs, 0, 1_000);
      if (Set.copyOf(addresses).size() < addresses.size()) {
        throw new IllegalArgumentException("two hosts have the same address");
      }
    }
  }

  /** Leaves a thread about half idle, for crowds and failovers. */
  private static final int VIEWERS_PER_THREAD = 25_000;

  /** Each thread wakes every millisecond. These carry as many viewers as 32 processors can. */
  private static final int MAX_DEFAULT_THREAD_COUNT = 20;

  public HostSettings {
    Arguments.checkRange("the number of threads", threadCount, 1, 256);
    if (!(auditShare >= 0 && auditShare <= 1)) {
      throw new IllegalArgumentException("the audit share is " + auditShare + "; expected 0 to 1");
    }
  }

  /** Depends on the scenario alone, so that all hosts choose the same number. */
  public static int chooseThreadCount(Scenario scenario, int hostCount) {
    return Math.clamp(
        (long) Math.ceil(scenario.getPeakViewerCount() / hostCount / VIEWERS_PER_THREAD),
        1,
        MAX_DEFAULT_THREAD_COUNT);
  }

  int getHostIndex() {
    return sharing == null ? 0 : sharing.hostIndex();
  }

  int getHostCount() {
    return sharing == null ? 1 : sharing.addresses().size();
  }
}
