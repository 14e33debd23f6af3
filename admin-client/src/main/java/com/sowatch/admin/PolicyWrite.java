package com.sowatch.admin;

import java.util.regex.Pattern;

/**
 * An operator's write to one lever of the policy, or to one element of its sets. Followers store it
 * with a tracker's MAC, so that they can report it to trackers that have lost it.
 *
 * @param subject the path of the field in the policy's JSON, and for a set "/" and the element
 * @param value the field's JSON, or whether the set has the element
 * @param version rises with each write of a history, and is at least its Unix time in ms
 * @param foundingTimeMs of the cluster that wrote it; 0 if release 0.4.0 or earlier founded that
 * @param firstFoundingTimeMs of the cluster whose backups that one descends from
 */
public record PolicyWrite(
    String subject,
    String value,
    long version,
    long foundingTimeMs,
    long firstFoundingTimeMs,
    String signature) {
  /** Keeps a report below the limit on request bodies. */
  public static final int MAX_REPORT_SIZE = 200;

  private static final Pattern VALUE = Pattern.compile("[\\w.\"-]{1,32}");

  public PolicyWrite {
    if (subject == null || value == null || signature == null || !VALUE.matcher(value).matches()) {
      throw new IllegalArgumentException("subject, signature and a scalar value are required");
    }
  }

  public PolicyWrite withSignature(String newSignature) {
    return new PolicyWrite(
        subject, value, version, foundingTimeMs, firstFoundingTimeMs, newSignature);
  }
}
