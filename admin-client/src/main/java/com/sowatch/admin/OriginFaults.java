package com.sowatch.admin;

import com.sowatch.protocol.Arguments;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * The origins that one account service has found faulty. It replaces that service's earlier report.
 */
public record OriginFaults(String reporterId, List<Fault> faults) {
  /**
   * One faulty origin of one title.
   *
   * @param message names both
   * @param hasOtherSource whether a server or another origin still has the title
   */
  public record Fault(String message, boolean hasOtherSource) {
    public Fault {
      if (message == null) {
        throw new IllegalArgumentException("a fault needs a message");
      }
    }
  }

  public static final String PATH = "/v1/origin-faults";
  public static final int MAX_FAULT_COUNT = 100;

  /** Trackers forget a report after this time. */
  public static final Duration LIFETIME = Duration.ofSeconds(90);

  public OriginFaults {
    if (reporterId == null || faults == null || faults.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("reporter_id and an array of faults are required");
    }
    Arguments.checkRange("the size of faults", faults.size(), 0, MAX_FAULT_COUNT);
  }
}
