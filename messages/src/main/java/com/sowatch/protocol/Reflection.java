package com.sowatch.protocol;

/**
 * The answer to a {@link Probe}.
 *
 * @param observed the probe's origin
 * @param isUnsolicited whether it left from a port that no client sends to
 * @param alternatePort another port of this tracker that answers probes, or 0
 */
public record Reflection(long probeId, Endpoint observed, boolean isUnsolicited, int alternatePort)
    implements TrackerMessage {
  public Reflection {
    Arguments.checkRange("alternatePort", alternatePort, 0, 65_535);
  }
}
